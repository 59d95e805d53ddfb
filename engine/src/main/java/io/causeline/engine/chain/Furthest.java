package io.causeline.engine.chain;

import io.causeline.engine.order.Effect;
import io.causeline.engine.order.Effects;
import io.causeline.engine.order.Graph;
import io.causeline.engine.order.NotYet;
import io.causeline.engine.order.OwnEffects;
import io.causeline.engine.protocol.CrossingRecord;
import io.causeline.engine.protocol.Vertex;
import io.causeline.report.Event;
import io.causeline.report.NodeState;
import io.causeline.report.Remark;
import io.causeline.report.Times;
import io.causeline.wire.EventKind;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Role;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Says why a later event is missing: how far the trigger's request got, and who had stopped. */
public final class Furthest {
  /** One request of Ditto's has about 300. */
  private static final int EFFECTS_MAX = 600;

  private static final int BRANCHES_SHOWN = 3;

  /** An actor that took more steps than these was not kept from its work by its stop. */
  private static final int STEPS_BEFORE_A_STOP = 11;

  private final Graph graph;
  private final ChainBuilder chain;
  private final Event trigger;
  private final long until;

  /** The places from which the missing event should have come. */
  private final List<Vertex> stuck = new ArrayList<>();

  /** For each effect, the most of the application's events on a way to it. */
  private final Map<Effect, Integer> depths = new HashMap<>();

  /** {@code until} is when the window closed. */
  public Furthest(Graph graph, ChainBuilder chain, Event trigger, long until) {
    this.graph = graph;
    this.chain = chain;
    this.trigger = trigger;
    this.until = until;
  }

  /** Names a record of the actor that owes the event, which the chain shows already. */
  public void owedBy(Vertex record) {
    stuck.add(record);
  }

  /**
   * Adds the ways to where the request's branches end: first those that end badly, and then the
   * longest. If it has reached an actor that {@code owes} the event, only those from there count.
   */
  public void addBranches(Vertex first, Predicate<Vertex> owes) {
    OwnEffects effects = Effects.causedBy(graph, first, until, EFFECTS_MAX);
    Set<Effect> fromOwing = new HashSet<>();
    List<Effect> own = new ArrayList<>();
    for (Effect effect : effects.all()) {
      boolean isOwn = !effect.from.isEmpty() && isApplications(effect.record);
      depths.put(effect, depthOf(deepestBefore(effect)) + (isOwn ? 1 : 0));
      if (effect.from.stream().anyMatch(fromOwing::contains)
          || (isOwn && owes.test(effect.record))) {
        fromOwing.add(effect);
      }
      if (isOwn) {
        own.add(effect);
      }
    }
    Set<Effect> leadingOn = leadingTo(own);
    Comparator<Effect> furthestFirst =
        Comparator.comparing(this::depthOf)
            .thenComparing(it -> it.record, Vertex.BY_CLOCK)
            .reversed();
    List<Effect> leaves =
        own.stream()
            .filter(it -> !leadingOn.contains(it) && !isTrouble(it.record))
            .filter(it -> fromOwing.isEmpty() || fromOwing.contains(it))
            .sorted(furthestFirst)
            .toList();
    List<Effect> troubles = own.stream().filter(it -> isTrouble(it.record)).toList();
    List<Effect> ends =
        Stream.concat(troubles.stream().limit(BRANCHES_SHOWN - 1), leaves.stream())
            .limit(BRANCHES_SHOWN)
            .toList();
    for (Effect end : ends) {
      addBranch(end, !effects.isCutShort());
    }
    int more = troubles.size() + leaves.size() - ends.size();
    if (more > 0) {
      say(
          "Other branches are not shown: %s%d."
              .formatted(effects.isCutShort() ? "at least " : "", more));
    } else if (ends.isEmpty() && !effects.isCutShort()) {
      String name = Summary.name(trigger);
      boolean isUnreceived = first.type.event() == EventKind.SEND && effects.all().size() == 1;
      say(
          isUnreceived
              ? "No receive of %s was recorded in the window. It may have been stashed, or lost on its way."
                  .formatted(name)
              : "No message that came of %s was received in the window.".formatted(name));
    }
  }

  private void say(String sentence) {
    chain.remark(trigger.id(), Remark.Kind.NOTE, sentence);
  }

  private int depthOf(@Nullable Effect effect) {
    return depths.getOrDefault(effect, 0);
  }

  private @Nullable Effect deepestBefore(Effect effect) {
    return effect.from.stream().max(Comparator.comparing(this::depthOf)).orElse(null);
  }

  /** The effects from which another leads to one of these. */
  private static Set<Effect> leadingTo(List<Effect> ends) {
    Set<Effect> leading = new HashSet<>();
    for (Deque<Effect> open = new ArrayDeque<>(ends); !open.isEmpty(); ) {
      open.pop().from.stream().filter(leading::add).forEach(open::push);
    }
    return leading;
  }

  /** The longest way is taken, since a callback's set-up is a short cut past every hop. */
  private void addBranch(Effect end, boolean isWhole) {
    LongArrayList path = new LongArrayList();
    for (Effect at = end; at != null; at = deepestBefore(at)) {
      path.add(at.record.id);
    }
    LongArrays.reverse(path.elements(), 0, path.size());
    chain.addPath(path);
    Event shown = chain.event(end.record.id);
    if (shown == null) {
      return;
    }
    // A send that nobody has received has no record, so only receives can be ruled out.
    String rest =
        isWhole
            ? " No later message of that branch was received in the window."
            : " What came of that could not all be followed.";
    boolean isTrouble = isTrouble(end.record);
    chain.remark(
        shown.id(),
        Remark.Kind.FURTHEST,
        "%s got %s as this: %s.%s"
            .formatted(
                Summary.capitalized(Summary.name(trigger)),
                isWhole || isTrouble ? "as far" : "at least as far",
                Summary.sentence(shown),
                isTrouble ? "" : rest));
    stuck.add(end.record);
  }

  /** Whether a record is an event that the application would know by name. */
  private static boolean isApplications(Vertex record) {
    EventKind kind = record.type.event();
    boolean isMessage = kind == EventKind.SEND || kind == EventKind.RECEIVE;
    return CrossingRecord.isWrite(record.type)
        || (record.type.isShown()
            && kind != EventKind.START
            && kind != EventKind.STOP
            && !record.type.role.isFrameworks()
            && (!isMessage
                || CrossingRecord.isAnyRead(record.type)
                || (record.type.shape != null && !record.type.shape.name().startsWith("("))));
  }

  private static boolean isTrouble(Vertex record) {
    EventKind kind = record.type.event();
    return kind == EventKind.FAIL || kind == EventKind.DEAD_LETTER || kind == EventKind.UNHANDLED;
  }

  /** Adds the stops of those actors, or else says that their nodes had stopped. */
  public void addStops() {
    NotYet.afterAll(stuck, this::addStop);
  }

  private void addStop(Vertex record) {
    Vertex step = record.type.role.isFrameworks() ? null : stepOf(record);
    Vertex stop = step == null ? null : Effects.stopAfter(graph, step, until, STEPS_BEFORE_A_STOP);
    Event shown = stop == null || stop.type.isUndecided() ? null : chain.event(stop.id);
    if (step != null && stop != null && shown != null) {
      chain.addSteps(List.of(step, stop), true);
      chain.addNearestCauses(stop.id);
      chain.remark(
          shown.id(),
          Remark.Kind.END,
          "%s %s after %s, before the window closed."
              .formatted(Summary.sentence(shown), since(stop.clock), Summary.name(trigger)));
    }
    NodeState node = graph.node(record.node());
    if (node != null
        && node.hasEnded()
        && node.since() <= until
        && record.kind() != RecordKind.DEAD_LETTER) {
      say(
          "The node %s had stopped by %s after %s, before the window closed."
              .formatted(node.name(), since(node.since()), Summary.name(trigger)));
    }
  }

  /** A callback is in no actor's order, so its actor's stop follows the step that set it up. */
  private @Nullable Vertex stepOf(Vertex record) {
    if (!record.onStrand) {
      return record;
    }
    Vertex at = record.type.role.nature() == Role.Nature.THREAD ? null : record;
    for (int left = EFFECTS_MAX; left > 0 && at != null && at.actor == record.actor; left--) {
      if (at.kind() == RecordKind.STEP) {
        return chain.holds(ChainBuilder.idOf(at.id, 0)) ? at : null;
      }
      at = graph.findForChain(at.type.readsResult() ? at.previous : at.cause, record.clock);
    }
    return null;
  }

  private String since(long clock) {
    return Summary.distance(Math.max(0, clock - Times.micros(trigger.time())));
  }
}
