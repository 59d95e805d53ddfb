package io.causeline.engine.chain;

import io.causeline.engine.order.Graph;
import io.causeline.engine.protocol.Vertex;
import io.causeline.report.Event;
import io.causeline.report.Link;
import io.causeline.report.Remark;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Undelivered;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Says whom a chain's dead letters were meant for, and adds those actors' ends. */
public final class DeadLetters {
  private static final int LETTERS_MAX = 3;

  /** A pool's dead letter finds all its routees gone. */
  private static final int ENDS_MAX = 3;

  private final Graph graph;
  private final ChainBuilder chain;

  private DeadLetters(Graph graph, ChainBuilder chain) {
    this.graph = graph;
    this.chain = chain;
  }

  /** The trigger goes first, and then the latest. */
  public static void explain(Graph graph, ChainBuilder chain, long trigger) {
    chain.inAnyOrder().stream()
        .filter(placed -> placed.event().kind() == Event.Kind.DEAD_LETTER)
        .sorted(
            Comparator.comparing((Placed placed) -> placed.record().id != trigger)
                .thenComparing(Placed.BY_TIME.reversed()))
        .limit(LETTERS_MAX)
        .forEach(new DeadLetters(graph, chain)::explain);
  }

  private void explain(Placed letter) {
    List<Vertex> stops = new ArrayList<>();
    int found = 0;
    Vertex finding = before(letter.record().previous, letter);
    for (; finding != null && finding.type.followsEnd() && found < ENDS_MAX; found++) {
      Vertex end = before(finding.cause, letter);
      if (end != null && isActorsStop(end)) {
        stops.add(end);
      }
      finding = before(finding.previous, letter);
    }
    for (Vertex stop : stops) {
      addEnd(letter, stop, found == 1);
    }
    if (stops.isEmpty()) {
      chain.remark(letter.id(), Remark.Kind.MEANT_FOR, withoutEnd(letter.event(), found > 0));
    }
  }

  private static String withoutEnd(Event letter, boolean mayHaveEnded) {
    Undelivered to = Undelivered.named(letter.thread());
    if (to == null) {
      return mayHaveEnded
          ? "meant for an actor that was gone, whose end is not known"
          : "no actor's stop explains it";
    }
    return switch (to) {
      case ASK -> "meant for an ask that had timed out or been answered";
      case NOBODY -> "sent to no actor, as is a reply to a message with no sender";
      case FREE_PATH -> "meant for a path at which there was no actor";
      case DROPPED -> "dropped on its way, as by a full stash or queue";
    };
  }

  private @Nullable Vertex before(long record, Placed letter) {
    return graph.findForChain(record, letter.record().clock);
  }

  private static boolean isActorsStop(Vertex record) {
    return record.kind() == RecordKind.STOP && record.type.isShown() && !record.type.isUndecided();
  }

  private void addEnd(Placed letter, Vertex stop, boolean isRecipient) {
    Event end = chain.event(stop.id);
    if (end == null) {
      return;
    }
    chain.link(end, letter.event(), Link.Kind.FOUND_GONE);
    chain.addNearestCauses(stop.id);
    String name = Summary.capitalized(Summary.name(letter.event()));
    String ago = Summary.distance(Math.max(0, letter.record().clock - stop.clock));
    chain.remark(
        end.id(),
        Remark.Kind.END,
        (isRecipient
                ? "%s was meant for %s, which had stopped %s before."
                : "%s found %s gone, which had stopped %s before.")
            .formatted(name, Summary.subject(end), ago));
    if (isRecipient) {
      chain.remark(letter.id(), Remark.Kind.MEANT_FOR, "meant for " + end.who());
    }
  }
}
