package io.causeline.verifier;

import io.causeline.report.Event;
import io.causeline.report.Report;
import io.causeline.rules.Rule;
import io.causeline.rules.Term;
import io.causeline.truth.EventKind;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The causes that a report's chain must show. Those are all of them, but for a thread's waits for
 * other work before an event that is marked so.
 */
final class OwedCauses {
  /** A wait that carries one of the report's values is owed if it is this recent. */
  private static final int RECENT_WAITS = 100;

  private static final long RECENT_MICROS = 10_000_000;
  private static final int CAUSES_READ = 1_000;

  private final Desk desk;
  private final Run run;
  private final LongPredicate mayBeLost;
  private final int trigger;
  private final Candidates targets;
  private final @Nullable Object[] bindings;
  private final IntSet marked = new IntOpenHashSet();

  /** The report's values, by the fields in which its rule expects them. */
  private final Map<String, Set<@Nullable Object>> values = new HashMap<>();

  OwedCauses(Report report, Chain chain, Inquiry inquiry, Desk desk, LongPredicate mayBeLost) {
    this.desk = desk;
    this.mayBeLost = mayBeLost;
    run = desk.run();
    trigger = inquiry.trigger.event();
    targets = inquiry.plan.targets();
    bindings = inquiry.trigger.bindings();
    report.events().stream()
        .filter(Event::waitsLeftOut)
        .forEach(it -> marked.add(chain.event(it.id())));
    Rule rule = inquiry.plan.rule();
    rule.patterns().stream()
        .flatMap(pattern -> pattern.fields().stream())
        .forEach(
            field -> {
              if (field.term() instanceof Term.Variable it
                  && it.index() < rule.whenVariableCount()) {
                values
                    .computeIfAbsent(field.path(), path -> new HashSet<>())
                    .add(inquiry.trigger.bindings()[it.index()]);
              }
            });
  }

  /** Those of an event, as far as each passes a test, which gets a cause and its effect. */
  IntSet of(int anchor, BiPredicate<Integer, Integer> isShown) {
    var seen = new IntOpenHashSet();
    var behindWait = new IntOpenHashSet();
    var pending = IntArrayList.of(anchor);
    while (!pending.isEmpty()) {
      int effect = pending.popInt();
      var causes = new IntArrayList();
      run.forEachCause(effect, causes::add);
      // A report that grows by a match cannot mark the events that it had before.
      boolean mayLeaveOut = marked.contains(effect) || run.time(anchor) > run.time(trigger);
      for (int at = 0; at < causes.size(); at++) {
        int cause = causes.getInt(at);
        if (run.isPersists(cause) && !run.opens(effect) && !isTarget(cause)) {
          // It is an event only where a rule names it, and its own causes are the effect's too.
          continue;
        }
        boolean isWait = isWait(cause);
        if ((!isWait || !mayLeaveOut || isOwed(cause, at, effect, behindWait.contains(effect)))
            && isShown.test(cause, effect)
            && seen.add(cause)) {
          pending.push(cause);
          if (isWait || behindWait.contains(effect)) {
            behindWait.add(cause);
          }
        }
      }
    }
    return seen;
  }

  private boolean isTarget(int event) {
    return targets.matcher.mayMatch(event) && targets.matcher.test(event, bindings) == Answer.YES;
  }

  /** The results that a callback is run for are no waits. */
  private boolean isWait(int event) {
    if (run.kind(event) != EventKind.JOIN || !run.onStrand(event)) {
      return false;
    }
    int first = run.laneFirst[run.lane(event)];
    boolean isInput = run.kind(first) == EventKind.STRAND;
    for (int read = first + 1; read <= event && isInput; read++) {
      isInput =
          run.kind(read) == EventKind.JOIN
              && (run.link[read] == Run.NONE || run.time(run.link[read]) <= run.time(first));
    }
    return !isInput;
  }

  private boolean isOwed(int wait, int laterWaits, int effect, boolean behindWait) {
    return (laterWaits == 0 && !behindWait && !mayBeOtherWork(wait))
        || (laterWaits < RECENT_WAITS
            && run.time(wait) > run.time(effect) - RECENT_MICROS + desk.tolerance()
            && !mayBeLost.test(run.time(wait))
            && carries(wait, (field, isOwn) -> isOwn && desk.shown().contains(field)));
  }

  private boolean mayBeOtherWork(int wait) {
    var causes = IntArrayList.of(wait);
    for (int at = 0; at < causes.size(); at++) {
      if (causes.size() > CAUSES_READ || carries(causes.getInt(at), (field, isOwn) -> !isOwn)) {
        return true;
      }
      run.forEachCause(causes.getInt(at), causes::add);
    }
    return false;
  }

  /** The test gets each field that the rule expects a value in, and whether it has that value. */
  private boolean carries(int event, BiPredicate<String, Boolean> test) {
    int send = run.message(event);
    Map<String, Object> fields = send == Run.NONE ? Map.of() : desk.fields().all(send);
    return values.entrySet().stream()
        .filter(
            own -> fields.containsKey(own.getKey()) && !(fields.get(own.getKey()) instanceof List))
        .anyMatch(
            own -> test.test(own.getKey(), own.getValue().contains(fields.get(own.getKey()))));
  }
}
