package io.causeline.engine.order;

import io.causeline.engine.loss.Doubt;
import io.causeline.engine.plan.Answer;
import io.causeline.engine.protocol.CrossingRecord;
import io.causeline.engine.protocol.Vertex;
import io.causeline.rules.Relation;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Stamp;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Says at which {@linkplain CrossingRecord#isRepeatedRead repeated reads} one search may cross.
 *
 * <p>Whoever looks into a Kafka record comes after its write, so plain order crosses at all of
 * them. But under a {@code through} that would skip the actors that have passed the record on. So
 * there a repeated read counts only if the application's own queue has brought the record.
 */
final class RepeatedReads {
  private static final RepeatedReads ALL = new RepeatedReads(Set.of());
  private static final int SEARCHES_MAX = 8;

  private record Key(long from, long to, Through through, @Nullable Set<Long> refused) {}

  /** Null stands for all. */
  private final @Nullable Set<Long> refused;

  private boolean hasRefused;

  private RepeatedReads(@Nullable Set<Long> refused) {
    this.refused = refused;
  }

  /** True also for any record that is no repeated read. */
  boolean letsCrossAt(Vertex record) {
    if (CrossingRecord.isRepeatedRead(record.type)
        && (refused == null || refused.contains(record.id))) {
      hasRefused = true;
      return false;
    }
    return true;
  }

  /** It throws while it waits. */
  static Order decide(
      Graph graph,
      Vertex from,
      Vertex to,
      @Nullable Through through,
      Function<RepeatedReads, Order> search) {
    if (through == null) {
      return search.apply(ALL);
    }
    RepeatedReads none = refusing(graph, new Key(from.id, to.id, through, null));
    Order without = search.apply(none);
    if (without.answer() != Answer.NO || !none.hasRefused) {
      return without;
    }
    Set<Long> refused = new HashSet<>();
    for (int left = SEARCHES_MAX; left > 0; left--) {
      Order order =
          search.apply(refusing(graph, new Key(from.id, to.id, through, Set.copyOf(refused))));
      if (order.answer() != Answer.YES) {
        return order;
      }
      Answer counts = checkPath(graph, OwnActors.recordsOf(graph, from, order), refused);
      if (counts != Answer.NO) {
        return counts == Answer.YES ? order : Order.unknown(Doubt.CROSSING);
      }
    }
    return Order.unknown(Doubt.CROSSING);
  }

  private static RepeatedReads refusing(Graph graph, Key key) {
    return graph.resume(key, () -> new RepeatedReads(key.refused));
  }

  /** Whether all of a path's crossings count. It adds the reads of those that surely do not. */
  private static Answer checkPath(Graph graph, List<Vertex> path, Set<Long> refused) {
    Answer all = Answer.YES;
    for (int at = 1; at < path.size(); at++) {
      Vertex write = path.get(at - 1);
      Vertex read = path.get(at);
      if (CrossingRecord.isRepeatedRead(read.type) && CrossingRecord.crosses(write, read)) {
        Answer counts = hasComeByQueue(graph, write, read);
        if (counts == Answer.NO) {
          refused.add(read.id);
        }
        all = all.and(counts);
      }
    }
    return all;
  }

  /** No if the first read is among the causes. Yes if it is not even in the past. */
  private static Answer hasComeByQueue(Graph graph, Vertex write, Vertex read) {
    long since = write.clock - graph.skewSince(write.clock);
    if (hasComeByMessages(graph, read, since)) {
      return Answer.NO;
    }
    return Related.mayReach(graph, read.id, Relation.PRECEDED_BY, since, read.clock, firstOf(read))
        ? Answer.UNKNOWN
        : Answer.YES;
  }

  /**
   * Whether one may lie between an event of a step or a strand and the cause that it names. A wait
   * is never named as a cause, so only the event's own order leads there.
   */
  static boolean mayLieBefore(Graph graph, Vertex event, long since) {
    return (event.kind() == RecordKind.SEND || event.kind() == RecordKind.FAIL)
        && event.previous != event.cause
        && Stamp.isRecord(event.cause)
        && graph.coverage.crossings().hasRepeatedRead(since, event.clock);
  }

  /** Whether the first read is among the causes of a repeated one. It throws while it waits. */
  static boolean hasComeByMessages(Graph graph, Vertex read, long since) {
    Predicate<Vertex> isFirst = firstOf(read);
    boolean[] isCause = {false};
    Related.offer(
        graph,
        read.id,
        Relation.CAUSED_BY,
        since,
        read.clock,
        record -> isCause[0] |= isFirst.test(record));
    return isCause[0];
  }

  private static Predicate<Vertex> firstOf(Vertex repeated) {
    CrossingRecord again = new CrossingRecord(repeated);
    return record ->
        CrossingRecord.isRead(record.type) && isSameElement(new CrossingRecord(record), again);
  }

  private static boolean isSameElement(CrossingRecord one, CrossingRecord other) {
    return one.record.node() == other.record.node() && one.position == other.position;
  }
}
