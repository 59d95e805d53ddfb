package io.causeline.engine.order;

import io.causeline.engine.loss.Loss;
import io.causeline.engine.protocol.Question;
import io.causeline.engine.protocol.Vertex;
import io.causeline.engine.protocol.Walk;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Finds out whether an entity lived on a sound node all through other nodes' losses. */
public final class Stays {
  /** An incarnation's timers and callbacks are taken to end within this time after it. */
  public static final long LINGER = 60_000_000;

  private record Key(long actor, List<Loss> losses, long from, long to) {}

  private Stays() {}

  /**
   * Whether one incarnation lived elsewhere from the start of the first loss until the end of the
   * last, or until {@code until} if that is sooner.
   */
  public static boolean livedElsewhere(Graph graph, long actor, List<Loss> losses, long until) {
    long first = losses.stream().mapToLong(Loss::from).min().orElseThrow();
    long from = first - graph.skewSince(first);
    // What an earlier incarnation set up on a lost node may have sent in the entity's name.
    return hasStayed(graph, actor, losses, from, until)
        && recentEdges(graph, actor, from - LINGER, from)
            .noneMatch(edge -> losses.stream().anyMatch(loss -> loss.node() == edge.node()));
  }

  /** The same for the entity's shard, and one loss. */
  public static boolean shardLivedElsewhere(
      Graph graph, String kind, Object id, Loss loss, long until) {
    long skew = graph.skewSince(loss.from());
    long to = Math.min(loss.to(), until) + skew;
    return graph.roster.shards.livedElsewhere(
        kind, id, loss.from() - skew, to, LINGER, loss.node());
  }

  /** Whether the incarnation that made a record went on living, away from the losses. */
  public static boolean livedOn(Graph graph, Vertex record, List<Loss> losses, long until) {
    long from = record.clock + Question.STAY_GRAIN;
    return hasStayed(graph, record.actor, losses, from, until)
        && recentEdges(graph, record.actor, record.clock, from)
            .allMatch(edge -> edge.node() == record.node() && edge.id <= record.id);
  }

  /** After a loss this is asked for very many keys, which the archives would have no time for. */
  private static Stream<Vertex> recentEdges(Graph graph, long actor, long from, long to) {
    return graph.isOld(to)
        ? Stream.of()
        : graph.handOffs.of(actor, Math.max(from, graph.moment.horizon() + 1), to).stream();
  }

  private static boolean hasStayed(
      Graph graph, long actor, List<Loss> losses, long from, long until) {
    long last = Math.min(until, losses.stream().mapToLong(Loss::to).max().orElseThrow());
    long to = Math.max(from, last + graph.skewSince(from));
    long[] subjects =
        LongStream.concat(LongStream.of(actor), losses.stream().mapToLong(Loss::node).distinct())
            .toArray();
    var question = new Question(Question.Kind.STAY, Walk.OWN, new long[0], subjects, from, to, 0);
    return !graph
        .resume(new Key(actor, losses, from, to), () -> graph.ask(question))
        .await()
        .partial;
  }
}
