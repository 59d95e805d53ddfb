package io.causeline.engine.order;

import io.causeline.engine.loss.Loss;
import io.causeline.engine.protocol.Question;
import io.causeline.engine.protocol.Vertex;
import io.causeline.engine.protocol.Walk;
import io.causeline.wire.RecordKind;
import java.util.ArrayList;
import java.util.List;

/**
 * No record names one that a killed JVM still owed. So an order can leave that record only for the
 * next incarnation of an actor that was alive there.
 */
final class KilledHosts {
  private static final int QUESTIONS_MAX = 64;

  private record Asked(long start, int node) {}

  private KilledHosts() {}

  /**
   * Whether all these records are starts of actors that lived on none of the killed nodes. It
   * throws while it waits.
   */
  static boolean hadNoneOf(Graph graph, List<Loss> killed, List<Vertex> takingOver) {
    if (killed.size() * takingOver.size() > QUESTIONS_MAX
        || !killed.stream()
            .allMatch(loss -> takingOver.stream().allMatch(it -> wouldOverlap(graph, it, loss)))) {
      return false;
    }
    List<Lookup> lookups = new ArrayList<>();
    for (Loss loss : killed) {
      takingOver.forEach(start -> lookups.add(ask(graph, start, loss)));
    }
    return lookups.stream().noneMatch(lookup -> lookup.await().partial);
  }

  /** Only a start that comes before the killed node is known to have ended counts as a twin's. */
  private static boolean wouldOverlap(Graph graph, Vertex start, Loss loss) {
    long ended = Math.min(loss.to(), graph.roster.endedAt(loss.node()));
    return start.kind() == RecordKind.START
        && graph.roster.get(loss.node()) != null
        && start.clock + graph.skewSince(loss.from()) < ended;
  }

  private static Lookup ask(Graph graph, Vertex start, Loss loss) {
    var question =
        new Question(
            Question.Kind.OVERLAP,
            Walk.OWN,
            new long[0],
            new long[] {start.namesakes(), Question.SEEN_START, loss.node()},
            loss.from(),
            graph.moment.frontier(),
            0);
    return graph.resume(new Asked(start.id, loss.node()), () -> graph.ask(question));
  }
}
