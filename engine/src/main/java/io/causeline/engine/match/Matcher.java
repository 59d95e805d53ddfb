package io.causeline.engine.match;

import io.causeline.engine.EndedRule;
import io.causeline.engine.EngineConfig;
import io.causeline.engine.InstalledRule;
import io.causeline.engine.Team;
import io.causeline.engine.log.ActorIndex;
import io.causeline.engine.log.StepLog;
import io.causeline.engine.loss.Coverage;
import io.causeline.engine.loss.FleetGaps;
import io.causeline.engine.state.Arena;
import io.causeline.engine.state.KeyedCells;
import io.causeline.report.Findings;
import io.causeline.report.Gap;
import io.causeline.report.OpenSince;
import io.causeline.report.RuleCounts;
import io.causeline.wire.Keys;
import io.causeline.wire.WireException;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The partitions that this monitor holds, and what each is to do. */
public final class Matcher {
  /** How much later than it was settled a violation can be found, clock error aside. */
  private static final long SLACK = Prosecutor.STEP_POLL_MICROS + 2 * KeyedCells.TICK_MICROS;

  private static final int USUAL_SHARE = Keys.PARTITIONS / 5;
  private static final int HOLES_REMEMBERED = 64;

  private final Plan plan;
  private final Partition[] partitions = new Partition[Keys.PARTITIONS];
  private final Watches watches = new Watches();
  private final ArrayDeque<Blanket> holes = new ArrayDeque<>();
  private final Worker[] workers;
  private final Team team;
  private final StepLog log;
  private final Coverage coverage;
  private final FleetGaps fleetGaps;
  private final Snapshots snapshots;
  private final Adoptions adoptions;
  private final GapBook gapBook;
  private final Collector collector;
  private final Census census;
  private final Endings endings;

  public Matcher(
      EngineConfig config,
      Team team,
      StepLog log,
      ActorIndex index,
      Coverage coverage,
      FleetGaps fleetGaps) {
    plan = new Plan(config.chainEventsPerSecond);
    census = new Census(plan);
    endings = new Endings(plan, log, coverage);
    this.team = team;
    this.log = log;
    this.coverage = coverage;
    this.fleetGaps = fleetGaps;
    Arrays.setAll(partitions, number -> new Partition(number, new Arena(config.stateMemory)));
    workers = new Worker[team.size()];
    Arrays.setAll(
        workers, unused -> new Worker(plan, log, index, coverage, partitions, config.searchBudget));
    snapshots = new Snapshots(plan, log, coverage);
    adoptions = new Adoptions(log, plan);
    gapBook = new GapBook(plan, coverage, fleetGaps);
    collector = new Collector(plan, coverage, gapBook, watches);
  }

  public void install(List<InstalledRule> rules, List<EndedRule> ended) {
    endings.set(ended);
    boolean someWent = plan.install(rules);
    Stream.of(workers).forEach(worker -> worker.routes.planChanged());
    Stream.of(partitions).forEach(partition -> partition.oweSweep(someWent, 0));
  }

  public Set<String> steppedKinds() {
    return plan.steppedKinds();
  }

  public Router router(int thread) {
    return workers[thread].router;
  }

  /** Call this before the step log grows or shrinks. */
  public void finishAdoptions() {
    adoptions.catchUp(router(0));
  }

  /** Files what the routers have sorted. */
  public void insertRouted() {
    team.forEach(
        partitions.length,
        (thread, number) -> {
          for (Worker worker : workers) {
            partitions[number].insert(worker.router.routed[number], plan);
          }
        });
  }

  /** Takes pairs whose first is the address of an actor that has taken a step. */
  public void stepped(LongArrayList pairs) {
    for (int at = 0; at < pairs.size(); at += 2) {
      watches.wake(pairs.getLong(at), partitions);
    }
  }

  /** Notes records that this monitor lacks, though another may have them. */
  public void hole(long from, long to, String node, String reason) {
    coverage.loseEvents(from, to);
    fleetGaps.noteReason(from, reason);
    Blanket hole = new Blanket(from, to, List.of(), node, reason);
    holes.add(hole);
    if (holes.size() > HOLES_REMEMBERED) {
      holes.push(holes.remove().spanning(holes.remove()));
    }
    Stream.of(partitions)
        .filter(partition -> partition.held)
        .forEach(partition -> partition.cover(hole));
  }

  public void hurryUntil(long time) {
    plan.checks().forEach(check -> check.hurriedUntil = Math.max(check.hurriedUntil, time));
  }

  public Findings advance() {
    int acting = (int) Stream.of(partitions).filter(partition -> partition.acting).count();
    for (Check check : plan.checks()) {
      check.blindThrough = fleetGaps.blindThrough(check.installed.since());
      check.shares = Math.max(1, acting / USUAL_SHARE);
    }
    Stream.of(workers).forEach(collector::beforeRound);
    LongArrayList newLosses = coverage.takeNewLosses();
    long agedThrough =
        Math.min(
            coverage.complete(),
            Math.max(coverage.frontier(), log.latestClock()) - log.retentionMicros() * 2 / 3);
    team.forEach(
        partitions.length,
        (thread, number) -> {
          if (partitions[number].held) {
            newLosses.forEach((long from) -> partitions[number].oweSweep(true, from));
            workers[thread].advance(partitions[number], agedThrough);
          }
        });
    Stream.of(workers).forEach(collector::afterRound);
    Map<Integer, Long> checkedThrough = new HashMap<>();
    OpenSince openSince = OpenSince.UNKNOWN;
    for (Partition partition : partitions) {
      if (partition.acting) {
        endings.cover(partition);
        stateBlankets(partition);
        partition.covered =
            Math.max(
                partition.covered,
                Math.min(progress(), Math.min(partition.sweepOwedFrom, partition.waitingFrom) - 1));
        checkedThrough.put(partition.number, partition.covered);
        openSince =
            openSince.mergedWith(census.take(partition, Math.min(partition.covered, progress())));
      }
    }
    List<Gap> gaps = new ArrayList<>(gapBook.take());
    gaps.addAll(endings.take());
    if (checkedThrough.isEmpty()) {
      fleetGaps.forgetBefore(
          Stream.of(partitions)
              .filter(partition -> partition.held)
              .mapToLong(partition -> partition.covered)
              .min()
              .orElse(0));
    } else {
      gaps.addAll(fleetGaps.take());
    }
    return collector.take(gaps, checkedThrough, openSince);
  }

  private void stateBlankets(Partition partition) {
    for (Blanket blanket : partition.blankets) {
      if (blanket.mattersUntil() > partition.covered) {
        gapBook.add(blanket, partition, null);
        partition.recentGaps.note(blanket, coverage.frontier());
      }
    }
    partition.blankets.clear();
  }

  public long progress() {
    return Math.max(
        0, coverage.complete() - SLACK - coverage.clocks.skewSince(coverage.complete()));
  }

  public boolean adopt(int number, byte @Nullable [] snapshot, long checkedThrough) {
    release(number);
    Partition partition = partitions[number];
    Int2LongMap watermarks;
    try {
      watermarks =
          snapshot == null ? new Int2LongOpenHashMap() : snapshots.read(snapshot, partition);
    } catch (WireException unreadable) {
      adopt(number, null, checkedThrough);
      return false;
    }
    adoptions.add(partition, watermarks);
    partition.held = true;
    partition.oweSweepsForKnownLosses(coverage.latestLossStart());
    // Of earlier triggers the snapshot has each one, or its maker has answered for it.
    // Past the time that the maker had complete, there may be nodes that it had not heard of.
    long takenThrough =
        Math.min(watermarks.values().longStream().min().orElse(0), partition.retiredThrough);
    holes.stream().filter(hole -> hole.to() > takenThrough).forEach(partition::cover);
    standBy(number, checkedThrough);
    return true;
  }

  public void release(int number) {
    adoptions.cancel(partitions[number]);
    partitions[number].cells.clear();
    partitions[number] = new Partition(number, partitions[number].cells.arena());
  }

  public byte[] export(int number) {
    return snapshots.write(partitions[number]);
  }

  public void standBy(int number, long checkedThrough) {
    Partition partition = partitions[number];
    partition.acting = false;
    partition.judgedRules = List.of();
    partition.covered = Math.max(partition.covered, checkedThrough);
    if (!partition.blankets.isEmpty()) {
      long reach =
          plan.rules().stream().mapToLong(rule -> rule.rule().reachMicros()).max().orElse(0)
              + coverage.clocks.skewSince(0);
      partition.blankets.removeIf(
          blanket -> Math.min(blanket.mattersUntil(), blanket.to() + reach) <= partition.covered);
    }
  }

  public void stored(OpenSince openSince) {
    plan.openSince = openSince;
  }

  public void stored(Map<String, RuleCounts> counts) {
    for (Check check : plan.checks()) {
      Slot target = check.target;
      List<String> matched = counts.getOrDefault(check.rule.name(), RuleCounts.NONE).matched();
      target.hasMatched =
          target.hasMatched
              || target.selector.alternatives().stream()
                  .anyMatch(pattern -> matched.contains(pattern.text()));
    }
  }

  public boolean ready(int number) {
    return partitions[number].held
        && partitions[number].covered >= partitions[number].judgedThrough;
  }

  public boolean forgot(int number) {
    return partitions[number].forgot;
  }

  public void act(int number) {
    Partition partition = partitions[number];
    if (partition.held && !partition.acting) {
      partition.acting = true;
      partition.coveredByOthers = partition.covered;
      partition.oweSweep(true, 0);
    }
  }

  public void shed(int number, boolean shed) {
    partitions[number].setShed(shed);
  }

  public long stateBytes() {
    return Stream.of(partitions).mapToLong(partition -> partition.cells.arena().bytesHeld()).sum();
  }
}
