package io.causeline.verifier;

import io.causeline.report.Event;
import io.causeline.report.Report;
import io.causeline.report.Standing;
import io.causeline.verifier.ReportAudit.Fault;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;

/** Checks what a report says beside its links: who received a send, a match's order, its fork. */
final class Explanations {
  private final Report report;
  private final Chain chain;
  private final Descriptions descriptions;
  private final OwedCauses owed;
  private final Run run;
  private final Order order;
  private final int trigger;
  private final List<Fault> faults = new ArrayList<>();

  /** An unknown id is never taken to equal another, but how an id is hashed makes no difference. */
  private final IntSet nameless = new IntOpenHashSet();

  Explanations(Report report, Chain chain, OwedCauses owed, Descriptions descriptions) {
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
      checkFork(match, standing, cutShort);
    }
  }

  /** Of two possible forks that are in no order, either may be called the latest. */
  private void checkFork(int match, Standing standing, boolean cutShort) {
    int fork = standing.fork() == null ? Run.NONE : chain.event(standing.fork());
    if (standing.fork() != null && fork == Run.NONE) {
      // It is a pool's, a server's or a stream's event, which no log holds.
      return;
    } else if (fork != Run.NONE
        && !(leadsTo(fork, match) && (fork == trigger || order.before(fork, trigger)))) {
      untrue("its fork is not before both events", fork);
      return;
    } else if (fork != Run.NONE && !leadsTo(fork, trigger)) {
      lack("the link to the trigger's chain from its fork", fork);
    }
    if (!report.complete() || cutShort) {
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
