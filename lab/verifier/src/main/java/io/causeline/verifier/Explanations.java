package io.causeline.verifier;

import io.causeline.report.Event;
import io.causeline.report.Link;
import io.causeline.report.Remark;
import io.causeline.report.Report;
import io.causeline.report.Standing;
import io.causeline.truth.EventKind;
import io.causeline.verifier.ReportAudit.Fault;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Checks what a report says beside its links: recipients, orders, forks and remarks. */
final class Explanations {
  private final Report report;
  private final Chain chain;
  private final Inquiry inquiry;
  private final Descriptions descriptions;
  private final OwedCauses owed;
  private final Run run;
  private final Order order;
  private final int trigger;
  private final List<Fault> faults = new ArrayList<>();

  /** An unknown id is never taken to equal another, but how an id is hashed makes no difference. */
  private final IntSet nameless = new IntOpenHashSet();

  Explanations(
      Report report, Chain chain, Inquiry inquiry, OwedCauses owed, Descriptions descriptions) {
    this.inquiry = inquiry;
    this.owed = owed;
    this.report = report;
    this.chain = chain;
    this.descriptions = descriptions;
    run = descriptions.desk().run();
    order = descriptions.desk().order();
    trigger = chain.event(report.trigger());
  }

  List<Fault> faults() {
    for (Event described : report.events()) {
      String actor = described.actor();
      if (actor != null && descriptions.hasUnknownId(actor)) {
        nameless.add(chain.event(described.id()));
      }
    }
    for (Event described : report.events()) {
      int event = chain.event(described.id());
      if (event == Run.NONE || trigger == Run.NONE) {
        continue;
      }
      described.to().stream()
          .filter(actor -> !descriptions.wasReceivedBy(actor, event))
          .forEach(actor -> untrue(actor + " did not receive", event));
      if (described.standing() != null) {
        checkStanding(event, described.standing(), described.causesCutShort());
      }
      described.remarks().forEach(remark -> checkRemark(event, remark));
    }
    return faults;
  }

  private void checkStanding(int match, Standing standing, boolean cutShort) {
    boolean isTrue =
        switch (standing.order()) {
          case BEFORE -> order.before(match, trigger);
          case AFTER -> order.before(trigger, match);
          case CONCURRENT -> !order.before(match, trigger) && !order.before(trigger, match);
          case EARLIER, LATER -> true;
        };
    if (!isTrue) {
      untrue("its match is not " + standing.order() + ", as it says", match);
    } else if (standing.order() != Standing.Order.BEFORE
        && standing.order() != Standing.Order.AFTER) {
      checkParting(match, standing, !cutShort);
    } else if (standing.partsAt() != null) {
      // Only the allowed paths count here, so a later event may be common to both chains.
      checkParting(match, standing, false);
    }
    checkFork(match, standing);
    checkLeaving(match, placed(standing.leaves()));
  }

  /** {@link Run#NONE} also for a pool's, a server's or a stream's event, which no log holds. */
  private int placed(@Nullable String id) {
    return id == null ? Run.NONE : chain.event(id);
  }

  /** Where no log holds the parting, the report's own links must place it. */
  private void checkFork(int match, Standing standing) {
    String forkId = standing.fork();
    String partingId = standing.parting();
    int fork = placed(forkId);
    if (forkId == null || partingId == null || fork == Run.NONE) {
      return;
    }
    int parting = placed(partingId);
    boolean isByParting =
        parting == Run.NONE
            ? (isLinked(partingId, forkId) || isLinked(forkId, partingId))
                && isLinked(partingId, report.trigger())
            : leadsTo(parting, fork) || leadsTo(fork, parting);
    if (!(run.isSend(fork) && leadsTo(fork, match) && isByParting)) {
      untrue("its fork is no send on the way to its match", fork);
    }
  }

  private boolean isLinked(String from, String to) {
    return Link.reached(report.links(), List.of(from), Link::from, Link::to).contains(to);
  }

  private void checkLeaving(int match, int leaving) {
    if (leaving == Run.NONE) {
      return;
    }
    boolean backward = inquiry.plan.clause().relation().backward();
    if (!leadsTo(backward ? match : trigger, leaving)
        || !leadsTo(leaving, backward ? trigger : match)) {
      untrue("no path between its trigger and its match passes", leaving);
    } else if (inquiry.matches(match).stream()
        .anyMatch(
            values ->
                inquiry.related(match, values)
                    || inquiry.passable(match, values.bindings()).test(run.lane(leaving)))) {
      untrue("`through` does not refuse the way by", leaving);
    }
  }

  private void checkRemark(int event, Remark remark) {
    if (remark.kind() == Remark.Kind.END && run.kind(event) != EventKind.STOP) {
      untrue("no actor ends at", event);
    } else if (remark.kind() == Remark.Kind.FURTHEST && !leadsTo(trigger, event)) {
      untrue("its trigger does not lead to", event);
    } else if (remark.kind() == Remark.Kind.CUT && report.complete() && !hasGrown()) {
      untrue("it is complete, and yet cut at", event);
    }
  }

  private boolean hasGrown() {
    return report.events().stream().anyMatch(event -> event.time().isAfter(report.settledAt()));
  }

  /** Of two common events that are in no order, either may be called the latest. */
  private void checkParting(int match, Standing standing, boolean isLatest) {
    int fork = placed(standing.partsAt());
    if (standing.partsAt() != null && fork == Run.NONE) {
      return;
    } else if (fork != Run.NONE
        && !(leadsTo(fork, match) && (fork == trigger || order.before(fork, trigger)))) {
      untrue("its fork is not before both events", fork);
      return;
    } else if (fork != Run.NONE && !leadsTo(fork, trigger)) {
      lack("the link to the trigger's chain from its fork", fork);
    }
    if (!report.complete() || !isLatest) {
      return;
    }
    IntSet ofTrigger = withCauses(trigger);
    ofTrigger.removeIf((int event) -> !chain.holds(event));
    withCauses(match)
        .intStream()
        .filter(event -> chain.holds(event) && event != trigger)
        .filter(
            event ->
                ofTrigger.intStream().anyMatch(own -> event == own || isEarlierInActor(event, own)))
        .filter(event -> fork == Run.NONE || (order.before(fork, event) && !inOneStep(fork, event)))
        .findFirst()
        .ifPresent(event -> lack("the fork, which is no earlier than", event));
  }

  private boolean leadsTo(int event, int later) {
    return event == later || chain.leadingTo(later).contains(event);
  }

  private boolean isEarlierInActor(int event, int other) {
    return run.lane(event) == run.lane(other)
        && !run.onStrand(event)
        && event < other
        && !nameless.contains(event)
        && !nameless.contains(other);
  }

  /** The contract calls a step the fork, so any event of that step may stand for it. */
  private boolean inOneStep(int event, int other) {
    return run.lane(event) == run.lane(other) && run.step(event) == run.step(other);
  }

  private IntSet withCauses(int anchor) {
    IntSet events = owed.of(anchor, (cause, effect) -> !run.isExit(cause));
    events.add(anchor);
    return events;
  }

  private void untrue(String what, int event) {
    faults.add(
        new Fault(Failure.FALSE_LINK, what + ": " + descriptions.desk().fields().describe(event)));
  }

  private void lack(String what, int event) {
    faults.add(
        new Fault(
            Failure.SHORT_CHAIN,
            "it lacks " + what + ": " + descriptions.desk().fields().describe(event)));
  }
}
