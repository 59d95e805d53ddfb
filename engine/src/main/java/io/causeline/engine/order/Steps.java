package io.causeline.engine.order;

import io.causeline.engine.loss.Doubt;
import io.causeline.engine.plan.Answer;
import io.causeline.engine.plan.RecordType;
import io.causeline.engine.protocol.Question;
import io.causeline.engine.protocol.Reply;
import io.causeline.engine.protocol.Vertex;
import io.causeline.engine.protocol.Walk;
import io.causeline.rules.Services;
import io.causeline.wire.Keys;
import io.causeline.wire.Mark;
import io.causeline.wire.Slices;
import io.causeline.wire.Stamp;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the steps of the actor that a step window names. */
public final class Steps {
  private static final int FIRST_LIMIT = 32;

  private record Key(long address, long from, long until, int limit) {}

  /**
   * Some steps, earliest first.
   *
   * @param doubt why they may not be all, or not in order
   */
  public record Found(List<Vertex> steps, @Nullable Doubt doubt) {}

  /** The actor whose steps are asked for. A namesake in another service is not it. */
  public record Stepper(String kind, @Nullable Object id, Services services) {
    /** It finds the actor's steps, and those of any whose id was made to have the same code. */
    public long address() {
      return RecordType.address(kind, Keys.code(id));
    }

    /** A slice goes by all the kinds that a provisional role might have had. */
    boolean took(Vertex step) {
      return step.type.role.kinds().contains(kind)
          && Keys.areAlike(step.actorId(), id)
          && services.include(step.type.role.service());
    }
  }

  private Steps() {}

  /**
   * The first steps, up to a time, that began after a trigger. Once one step is after the trigger
   * all later ones are, so a binary search finds the first. Some may be undecided.
   *
   * @param trigger null if every step from {@code from} on is known to be after it
   * @param listedFrom no step before this time is after it
   */
  public static Found firstAfter(
      Graph graph,
      Stepper actor,
      @Nullable Vertex trigger,
      long from,
      long listedFrom,
      long until,
      int wanted) {
    for (int limit = Math.max(FIRST_LIMIT, 2 * wanted); ; limit *= 8) {
      Reply reply = list(graph, actor, listedFrom, until, limit);
      List<Vertex> steps = inOrder(reply, actor);
      graph.spend(2L * reply.records.size());
      int first = 0;
      // Mostly all are after the trigger, or else none is, since its message is still on its way.
      for (int after = steps.size(), probe = 0;
          trigger != null && first < after;
          probe = probe == 0 ? after - 1 : (first + after) / 2) {
        Order order = Search.before(graph, trigger, steps.get(probe).id, null);
        if (order.answer() == Answer.UNKNOWN) {
          return new Found(List.of(), order.doubt());
        }
        after = order.answer() == Answer.YES ? probe : after;
        first = order.answer() == Answer.YES ? first : probe + 1;
      }
      if (steps.size() - first >= wanted || reply.cutAt == Long.MAX_VALUE || limit > graph.budget) {
        int end = Math.min(steps.size(), first + wanted);
        long through = end - first == wanted ? steps.get(end - 1).clock : until;
        Doubt doubt =
            reply.partial
                ? Doubt.LOSS
                : end - first < wanted && reply.cutAt != Long.MAX_VALUE
                    ? Doubt.SEARCH
                    : disorder(graph, steps, from, through);
        return new Found(steps.subList(first, end), doubt);
      }
    }
  }

  /**
   * Whether an actor's steps from {@code at} on show that none of its earlier ones follows a
   * trigger. The outlines must have shown that no namesake took any of those.
   *
   * @param earliest nothing with a lower clock follows the trigger
   */
  public static boolean hadNotHeard(
      Graph graph, Stepper actor, Vertex trigger, long earliest, long at, long until) {
    List<Vertex> steps = inOrder(list(graph, actor, at, until, FIRST_LIMIT), actor);
    return steps.stream().allMatch(step -> step.actor == steps.get(0).actor)
        && steps.stream().anyMatch(step -> step.hadNotHeardOf(trigger, earliest));
  }

  /**
   * For the chain of a count that is in doubt: the earliest steps in this time, of any namesake.
   */
  public static List<Vertex> earliest(Graph graph, Stepper actor, long from, long until) {
    // A busy actor has steps in every old slice.
    long recent = Math.max(from, graph.moment.horizon() + 1);
    return inOrder(list(graph, actor, recent, until, FIRST_LIMIT), actor).stream()
        .filter(step -> !step.type.isUndecided())
        .toList();
  }

  /**
   * For a count that is in doubt: the clock of the nth step that was seen in this time, whatever
   * its order with the trigger, or 0.
   */
  public static long timeOfSeen(
      Graph graph, Stepper actor, long from, long until, int nth, long trigger) {
    long recent = Math.max(from, graph.moment.horizon() + 1);
    return inOrder(list(graph, actor, recent, until, FIRST_LIMIT + nth), actor).stream()
        .filter(step -> step.id != trigger)
        .skip(nth - 1L)
        .mapToLong(step -> step.clock)
        .findFirst()
        .orElse(0);
  }

  private static Reply list(Graph graph, Stepper actor, long from, long until, int limit) {
    long address = actor.address();
    var question =
        new Question(
            Question.Kind.STEPS, Walk.OWN, new long[0], new long[] {address}, from, until, limit);
    return graph
        .resume(
            new Key(address, from, until, limit),
            () -> graph.ask(question, graph.firstReaching(from), Slices.of(until)))
        .await();
  }

  private static List<Vertex> inOrder(Reply reply, Stepper actor) {
    return reply.records.stream()
        .filter(step -> step.clock < reply.cutAt && actor.took(step))
        .sorted(Vertex.BY_CLOCK)
        .toList();
  }

  /**
   * Why a step may not go on from one that was counted earlier, as a twin's does not; or null.
   *
   * @param notBefore a time at which the counted step had not begun
   */
  public static @Nullable Doubt breakBetween(
      Graph graph, long counted, long actor, long notBefore, Vertex next) {
    Vertex earlier = new Vertex(counted, notBefore, next.type, false, actor);
    return graph.handOffs.inOrder(earlier, next) == Answer.YES ? null : Doubt.HAND_OFF;
  }

  /** A count goes by the clock, so it needs one actor whose incarnations are surely in order. */
  private static @Nullable Doubt disorder(
      Graph graph, List<Vertex> steps, long from, long through) {
    if (steps.isEmpty()) {
      return null;
    }
    Vertex first = steps.get(0);
    long skew = graph.skewSince(from);
    if (first.type.role.outlivesIncarnations()
        && graph.handOffs.mayHaveMovedUnordered(first, from - skew, through + skew)) {
      return Doubt.HAND_OFF;
    }
    for (int at = 1; at < steps.size() && steps.get(at - 1).clock <= through + skew; at++) {
      if (steps.get(at).namesakes() != first.namesakes()) {
        return Doubt.ORDER;
      } else if (graph.handOffs.inOrder(steps.get(at - 1), steps.get(at)) != Answer.YES) {
        return Doubt.HAND_OFF;
      }
    }
    return null;
  }

  /** The last steps of an actor from a time up to one of its records, across its incarnations. */
  public static Found upTo(Graph graph, long record, Services services, long from, int limit) {
    List<Vertex> steps = new ArrayList<>();
    Doubt doubt = null;
    long reached = graph.moment.frontier();
    long until = 0;
    for (long id = record; id != Stamp.NONE && steps.size() < limit; ) {
      Vertex at = graph.find(id, Walk.OWN, from);
      if (at == null || at.clock < from) {
        // A record that is missing lies in some loss. If there was none since, it is from before.
        boolean mayMatter =
            id == Stamp.UNKNOWN || id == record || graph.coverage.lacksRecords(from, reached);
        doubt =
            at == null && graph.isLost(id, from) && (mayMatter || graph.isAnswerMissing(id))
                ? Doubt.LOSS
                : doubt;
        break;
      }
      reached = at.clock;
      until = id == record ? at.clock + graph.skewSince(from) : until;
      if (at.type.mayBeStep() && services.include(at.type.role.service())) {
        steps.add(at);
      }
      id = graph.previousSince(at, from);
      if (at.type.boundsIncarnation() && at.type.takesOver()) {
        HandOffs.Crossing crossing = graph.handOffs.across(at, from, until);
        Vertex stop = crossing.others().stream().findAny().orElse(null);
        id = stop == null ? Stamp.NONE : stop.id;
        if (crossing.unsure()) {
          doubt = Doubt.HAND_OFF;
        } else if (crossing.partial()
            || graph.coverage.lacksLinks(stop == null ? from : stop.clock, at.clock)) {
          // Whole incarnations may be lost before this start.
          doubt = Doubt.LOSS;
        } else if (graph.handOffs.mayMissPredecessor(List.of(at), from, until)) {
          doubt = Doubt.HAND_OFF;
        }
      } else if (at.type.mark() == Mark.RECOVERED && goesOnUnderOtherName(graph, at, from, until)) {
        doubt = Doubt.HAND_OFF;
      } else if (at.type.mark() == Mark.RECOVERED
          && graph.coverage.ignoresLossSince(from)
          && Recoveries.isUnexplained(graph, at, from, from, until)) {
        doubt = Doubt.LOSS;
      }
    }
    Collections.reverse(steps);
    return new Found(steps, doubt);
  }

  /** Whether a recovery may continue an actor whose steps no hand-off leads to. */
  private static boolean goesOnUnderOtherName(Graph graph, Vertex recovery, long from, long until) {
    HandOffs.Crossing crossing = graph.handOffs.across(recovery, from, until);
    return crossing.unsure()
        || crossing.others().stream()
            .anyMatch(writer -> writer.namesakes() != recovery.namesakes());
  }
}
