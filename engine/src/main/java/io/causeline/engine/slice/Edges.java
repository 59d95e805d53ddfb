package io.causeline.engine.slice;

import io.causeline.wire.RecordKind;
import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** The words of an entity's start or stop: its actor, its record, and its clock with its kind. */
final class Edges {
  static final int WORDS = 3;

  private Edges() {}

  static void add(LongArrayList edges, Records records, int position) {
    edges.add(records.actor(position));
    edges.add(records.id(position));
    edges.add(Stamp.tick(records.clock(position), records.kind(position).ordinal()));
  }

  static long clock(long[] edges, int edge) {
    return Stamp.clock(edges[edge + 2]);
  }

  /** Whether a start may follow a stop of the same entity, although its clock is lower. */
  static boolean falls(long[] stops, int stop, long[] starts, int start) {
    return stops[stop] == starts[start]
        && Stamp.index(stops[stop + 2]) == RecordKind.STOP.ordinal()
        && Stamp.index(starts[start + 2]) == RecordKind.START.ordinal()
        && clock(starts, start) < clock(stops, stop)
        && (Stamp.node(stops[stop + 1]) != Stamp.node(starts[start + 1])
            || stops[stop + 1] < starts[start + 1]);
  }
}
