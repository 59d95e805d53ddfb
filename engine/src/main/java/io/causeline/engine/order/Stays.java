package io.causeline.engine.order;

import io.causeline.engine.loss.Loss;
import io.causeline.engine.protocol.Question;
import io.causeline.engine.protocol.Walk;
import java.util.List;
import java.util.stream.LongStream;

/** Finds out whether an entity lived on a sound node all through other nodes' losses. */
public final class Stays {
  /** An incarnation's timers and callbacks are taken to end within this time after it. */
  public static final long LINGER = 60_000_000;

  private record Key(long actor, List<Loss> losses, long to) {}

  private Stays() {}

  /**
   * Whether one incarnation lived elsewhere from the start of the first loss until the end of the
   * last, or until {@code until} if that is sooner.
   */
  public static boolean livedElsewhere(Graph graph, long actor, List<Loss> losses, long until) {
    long first = losses.stream().mapToLong(Loss::from).min().orElseThrow();
    long last = losses.stream().mapToLong(Loss::to).max().orElseThrow();
    long skew = graph.skewSince(first);
    long from = first - skew;
    long to = Math.min(last, until) + skew;
    long[] subjects =
        LongStream.concat(LongStream.of(actor), losses.stream().mapToLong(Loss::node).distinct())
            .toArray();
    var question = new Question(Question.Kind.STAY, Walk.OWN, new long[0], subjects, from, to, 0);
    if (graph.resume(new Key(actor, losses, to), () -> graph.ask(question)).await().partial) {
      return false;
    }
    // What an earlier incarnation set up on a lost node may have sent in the entity's name.
    return from <= graph.moment.horizon()
        || graph.handOffs.of(actor, from - LINGER, from).stream()
            .noneMatch(edge -> losses.stream().anyMatch(loss -> loss.node() == edge.node()));
  }
}
