package io.causeline.engine.slice.link;

import io.causeline.wire.RecordKind;
import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * The words of an entity's start or stop: its namesakes, its record, and its clock with its kind.
 */
final class Edges {
  static final int WORDS = 3;

  private Edges() {}

  /** With a state for its key, a journal's write counts as a stop, and a recovery as a start. */
  static void add(LongArrayList edges, long key, Records records, int position) {
    RecordKind kind = records.type(position).takesOver() ? RecordKind.START : RecordKind.STOP;
    edges.add(key);
    edges.add(records.id(position));
    edges.add(Stamp.tick(records.clock(position), kind.ordinal()));
  }

  static long clock(long[] edges, int edge) {
    return Stamp.clock(edges[edge + 2]);
  }

  static boolean isStop(long[] edges, int edge) {
    return Stamp.index(edges[edge + 2]) == RecordKind.STOP.ordinal();
  }

  /** Whether a start may follow a stop of the same entity, although its clock is lower. */
  static boolean falls(long[] stops, int stop, long[] starts, int start) {
    return stops[stop] == starts[start]
        && isStop(stops, stop)
        && Stamp.index(starts[start + 2]) == RecordKind.START.ordinal()
        && clock(starts, start) < clock(stops, stop)
        && (Stamp.node(stops[stop + 1]) != Stamp.node(starts[start + 1])
            || stops[stop + 1] < starts[start + 1]);
  }
}
