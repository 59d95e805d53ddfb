package io.causeline.engine.order;

import io.causeline.engine.protocol.CrossingRecord;
import io.causeline.engine.protocol.Vertex;
import io.causeline.engine.protocol.Walk;
import io.causeline.wire.RecordKind;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The threads' records that an event is, or that cause it by way of actors alone. It does not look
 * behind a crossing, or behind a stream's step that hides its causes.
 */
final class CausingThreads {
  private static final int RECORDS_MAX = 1_000;

  final List<Vertex> records = new ArrayList<>();
  boolean whole = true;

  private final Graph graph;
  private final long since;
  private final LongSet seen = new LongOpenHashSet();
  private final ArrayDeque<Vertex> ofActors = new ArrayDeque<>();

  /** It throws while it waits. */
  CausingThreads(Graph graph, Vertex event, long since) {
    this.graph = graph;
    this.since = since;
    if (event.clock >= since) {
      follow(event.id, null);
    }
    while (!ofActors.isEmpty() && seen.size() < RECORDS_MAX) {
      Vertex record = ofActors.remove();
      if (record.kind() != RecordKind.WAIT && !CrossingRecord.isAnyRead(record.type)) {
        follow(record.cause, record);
      }
      if (record.type.readsResult() && record.id != event.id) {
        follow(record.previous, record);
      }
    }
    whole &= ofActors.isEmpty();
  }

  private void follow(long id, @Nullable Vertex effect) {
    Vertex record = graph.find(id, Walk.CAUSES, since);
    if (record == null) {
      whole &= !graph.isLost(id, since);
    } else if (record.clock >= since
        && (effect == null || !record.hidesCausesFrom(effect))
        && seen.add(id)) {
      (Passage.isThreads(record) && !record.type.isTransport() ? records : ofActors).add(record);
    }
  }
}
