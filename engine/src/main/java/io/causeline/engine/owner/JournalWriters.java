package io.causeline.engine.owner;

import io.causeline.engine.gap.Budget;
import io.causeline.engine.host.EngineConfig;
import io.causeline.engine.host.NodesById;
import io.causeline.engine.host.Situation;
import io.causeline.engine.host.Timing;
import io.causeline.engine.loss.RecentStates;
import io.causeline.engine.loss.UnmonitoredWrites;
import io.causeline.engine.plan.Plan;
import io.causeline.engine.protocol.Question;
import io.causeline.engine.protocol.Recovered;
import io.causeline.engine.protocol.Reply;
import io.causeline.engine.protocol.Walk;
import io.causeline.wire.Slices;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Finds out whether a slice's recoveries show a writer with no agent, before any pass takes it.
 * What this monitor has missed it borrows from the others. What none remembers it asks of the
 * archives, while that costs little time. An event whose time is known counts as such a writer's
 * unless they show its write. With no time, only a whole answer proves one, or a busy monitored
 * system would have lasting gaps.
 */
final class JournalWriters {
  private static final int STATES_ASKED_MAX = 64;
  private static final long WAIT_MICROS_MAX = Timing.RETRY / 2;

  /** The archives' time belongs to the searches, so all monitors together leave them most of it. */
  private static final long WAIT_MICROS_PER_SECOND = 50_000;

  private static final int SECONDS_SAVED = 10;

  private final EngineConfig config;
  private final Plan plan;
  private final NodesById roster;
  private final Questions questions;
  private final RecentStates states;
  private final StateLoans loans;
  private final Budget waiting = new Budget(WAIT_MICROS_PER_SECOND, SECONDS_SAVED);

  /** What the archives have shown of such writers. */
  private final UnmonitoredWrites shown = new UnmonitoredWrites();

  /** One question is open at a time, and slices wait for it no longer than this. */
  private long awaitedUntil;

  JournalWriters(
      EngineConfig config,
      Plan plan,
      NodesById roster,
      Questions questions,
      RecentStates states,
      StateLoans loans) {
    this.config = config;
    this.plan = plan;
    this.roster = roster;
    this.questions = questions;
    this.states = states;
    this.loans = loans;
  }

  /** Returns false while the slice must wait. Otherwise it has its {@code unmonitored}. */
  boolean settle(Delivery slice, Situation situation) {
    RecentStates.Finding found = explain(slice, situation);
    slice.unmonitored.addAll(found.unmonitored());
    slice.unmonitored.addAll(shown);
    if (found.forgotten().isEmpty()) {
      return true;
    }
    if (loans.isAwaited(situation.now()) && thatCount(slice, found).findAny().isPresent()) {
      return false;
    }
    slice.unmonitored.addAll(found.likely());
    if (!slice.writersAreAsked && situation.now() >= awaitedUntil) {
      slice.writersAreAsked = true;
      ask(slice, worthAsking(slice, found), found.forgottenThrough(), situation);
    }
    if (situation.now() < awaitedUntil) {
      return false;
    }
    forArchives(slice, found)
        .filter(state -> state.writtenSince() != 0 && !slice.writesFound.contains(state.state()))
        .toList()
        .forEach(state -> slice.unmonitored.add(state.node(), state.writtenBy()));
    return true;
  }

  private RecentStates.Finding explain(Delivery slice, Situation situation) {
    RecentStates.Finding found = slice.recoveries;
    if (found == null) {
      found = states.take(slice.outline, roster.firstJoin());
      loans.review(situation);
    } else if (slice.loansHeeded != loans.loans) {
      found = states.explain(slice.slice(), found.forgotten());
    }
    slice.recoveries = found;
    slice.loansHeeded = loans.loans;
    return found;
  }

  /** Only a node's latest counts, and only if some window can reach back to it. */
  private Stream<Recovered> thatCount(Delivery slice, RecentStates.Finding found) {
    long start = Slices.firstMicro(slice.slice());
    long after = start - Math.min(start, plan.reachMicros());
    return found.forgotten().stream()
        .filter(state -> state.writtenBy() > after)
        .filter(state -> state.writtenBy() > slice.unmonitored.latestOf(it -> it == state.node()));
  }

  private Stream<Recovered> forArchives(Delivery slice, RecentStates.Finding found) {
    return plan.needsArchives(Math.min(config.searchMicros, slice.outline.retentionMicros()))
        ? thatCount(slice, found)
        : Stream.empty();
  }

  private List<Recovered> worthAsking(Delivery slice, RecentStates.Finding found) {
    return forArchives(slice, found)
        .sorted(Comparator.comparingLong(state -> -state.writtenBy()))
        .limit(STATES_ASKED_MAX)
        .toList();
  }

  private void ask(Delivery slice, List<Recovered> asked, long through, Situation situation) {
    long now = situation.now();
    if (asked.isEmpty() || waiting.isSpent(now)) {
      return;
    }
    long last = Slices.of(through);
    long[] subjects = asked.stream().mapToLong(Recovered::state).toArray();
    long deadline = now + WAIT_MICROS_MAX;
    awaitedUntil = deadline;
    // No answer may come, so the longest wait is paid first.
    waiting.spend(WAIT_MICROS_MAX, now);
    questions.askArchives(
        new Question(
            Question.Kind.INCARNATIONS, Walk.OWN, new long[] {0, last}, subjects, 0, through, 0),
        situation,
        (reply, at) -> {
          waiting.spend(at - deadline, at);
          reply.records.stream()
              .filter(mark -> mark.type.mark().hasJournalState() && mark.type.handsOver())
              .forEach(mark -> slice.writesFound.add(mark.state()));
          unwritten(asked, slice.writesFound, reply, last)
              .forEach(state -> shown.add(state.node(), state.writtenBy()));
          awaitedUntil = awaitedUntil == deadline ? 0 : awaitedUntil;
        });
  }

  /** Those that no slice has a write of, though all that could are archived. */
  private Stream<Recovered> unwritten(
      List<Recovered> asked, LongSet written, Reply reply, long lastSlice) {
    return asked.stream()
        .filter(state -> !reply.partial && !written.contains(state.state()))
        .filter(
            state ->
                reply.holdings.cover(
                    Slices.of(Math.max(state.writtenSince(), roster.firstJoin())),
                    Math.min(lastSlice, Slices.of(state.writtenBy())),
                    node -> false));
  }
}
