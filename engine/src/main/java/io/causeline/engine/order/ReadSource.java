package io.causeline.engine.order;

import io.causeline.engine.host.Timing;
import io.causeline.engine.protocol.CrossingRecord;
import io.causeline.engine.protocol.OpenWrite;
import io.causeline.engine.protocol.Vertex;
import io.causeline.wire.EventKind;
import io.causeline.wire.Stamp;
import io.causeline.wire.Transport;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Finds a read's write for a chain, however old that write is. */
public final class ReadSource {
  private ReadSource() {}

  /**
   * The write, or its {@code persists} if that was recorded; {@link Stamp#NONE} if no monitored
   * node wrote to that position, or {@link Stamp#UNKNOWN}. It throws while it waits.
   */
  public static long of(Graph graph, Vertex record) {
    CrossingRecord read = new CrossingRecord(record);
    long begun = graph.roster.firstJoin();
    long[] stages = {
      record.clock - Timing.RETRY, record.clock - Timing.PROMISE, graph.moment.horizon() + 1, begun
    };
    PositionJoin.Sources sources = PositionJoin.Sources.NONE;
    long since = Long.MAX_VALUE;
    for (long stage : stages) {
      since = Math.min(since, Math.max(stage, begun));
      PositionJoin positions = new PositionJoin(graph, since, record.clock);
      sources = positions.sourcesOf(read);
      if (sources.sure()) {
        long write = sources.writes().get(0).id();
        // An earlier question may have brought a write that is older than this stage.
        long written = Math.min(since, sources.writes().get(0).clock());
        return new PositionJoin(graph, written, record.clock)
            .confirmationsOf(read)
            .filter(it -> it.proof == read.proof)
            .flatMap(it -> Stream.ofNullable(graph.findForChain(it.record.previous, record.clock)))
            .filter(event -> event.type.event() == EventKind.PERSIST)
            .mapToLong(event -> event.id)
            .findFirst()
            .orElseGet(
                () -> {
                  awaitOpenWrites(
                      graph,
                      read,
                      open -> read.transport == Transport.JOURNAL && open.record() == write);
                  return write;
                });
      } else if (!sources.writes().isEmpty()) {
        break;
      }
    }
    awaitOpenWrites(graph, read, open -> read.transport == Transport.KAFKA);
    return sources.partial()
            || !sources.writes().isEmpty()
            || (read.position != 0 && graph.coverage.mayLackWrite(begun, record.clock))
        ? Stamp.UNKNOWN
        : Stamp.NONE;
  }

  /** A stored chain never changes, so its report waits a little for these. */
  private static void awaitOpenWrites(Graph graph, CrossingRecord read, Predicate<OpenWrite> fits) {
    long by = read.record.clock + graph.skewSince(read.record.clock);
    graph.coverage.crossings().openWrites(read.channel(), 0, by, graph.moment.frontier()).stream()
        .filter(fits)
        .filter(it -> !it.isGivenUp())
        .filter(it -> graph.coverage.awaitsWrite(it.record(), it.clock(), graph.moment.frontier()))
        .forEach(open -> graph.noteUndecidedInChain(open.clock()));
  }
}
