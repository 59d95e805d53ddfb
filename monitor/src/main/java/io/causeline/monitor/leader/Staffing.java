package io.causeline.monitor.leader;

import io.causeline.engine.host.Timing;
import io.causeline.ledger.Ledger;
import io.causeline.ledger.View;
import io.causeline.monitor.peer.Load;
import io.causeline.monitor.peer.MonitorState;
import io.causeline.monitor.peer.Overload;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which monitors share the checking. Every verdict waits for every worker, so one that is
 * dead or cut off is taken out at once. One that returns is put back only after it has been fit for
 * a while, since each change moves partitions. One that is merely slow lowers its own share.
 */
public final class Staffing {
  private static final Logger LOG = LoggerFactory.getLogger(Staffing.class);

  private static final long CALM_MICROS = 3_000_000;

  /** Busy monitors are easily late with a heartbeat or a write, so they get this long. */
  private static final long STUMBLE_MICROS = Timing.NODE_SILENT;

  /** While heartbeats are prompt, one that is not heard in an overload gets only this long. */
  private static final long PAUSE_MICROS = Timing.RETRY / 2;

  /** The longest that one is waited for, however long the backlog is. */
  private static final long SPARE_MICROS_MAX = Timing.PROMISE;

  /** After an outage the monitors do not all find the ledger at the same moment. */
  private static final long REGROUPING_MICROS = 2 * Timing.RETRY;

  private final Map<String, Long> fitSince = new HashMap<>();
  private final Map<String, Absence> absences = new HashMap<>();

  /** The oldest is from before a monitor that is missed now fell silent. */
  private final ArrayDeque<Backlog> backlogs = new ArrayDeque<>();

  private @Nullable String leader;

  /** When no monitor was last fit, or the leader changed. */
  private long disruptedAt = Long.MIN_VALUE / 2;

  private CompletableFuture<Void> write = CompletableFuture.completedFuture(null);

  /** How far behind an overloaded cluster was; 0 if it was not overloaded. */
  private record Backlog(long at, long micros) {}

  /** {@code spareMicros} is how long the cluster loses little by waiting for that worker. */
  private record Absence(long since, long spareMicros) {}

  /**
   * What else is known of the cluster.
   *
   * @param isIdle whether no node runs
   * @param isStarved whether this monitor lacks processor time, which shows an overload seconds
   *     before its backlog does
   * @param hasStopped whether a monitor's process is known to have ended
   */
  public record Signs(boolean isIdle, boolean isStarved, Predicate<String> hasStopped) {}

  /**
   * Every monitor calls it, so that a new leader knows who has been fit.
   *
   * @param live the members that are live, this one among them
   * @param now on the monotonic clock
   */
  public void tick(
      Ledger ledger, Map<String, MonitorState> live, boolean leads, Signs signs, long now) {
    View view = ledger.view();
    noteLeader(view.health().leader(), now);
    List<String> workers = choose(view.workers(), live, signs, now);
    if (leads && !workers.isEmpty() && !workers.equals(view.workers()) && write.isDone()) {
      write = ledger.assign(workers);
      for (String name : view.workers()) {
        if (!workers.contains(name)) {
          LOG.info("{} no longer shares the checking: {}", name, whyOut(live.get(name)));
        }
      }
    }
  }

  /** Just after an election, sound monitors' heartbeats still say that they have no ledger. */
  void noteLeader(@Nullable String name, long now) {
    disruptedAt = Objects.equals(name, leader) ? disruptedAt : now;
    leader = name;
  }

  private static String whyOut(@Nullable MonitorState standing) {
    if (standing == null) {
      return "it is not heard";
    } else if (!standing.able()) {
      return "it is starting, or out of touch with the ledger or most monitors";
    } else if (standing.diskFails()) {
      return "its disk fails";
    }
    return "it and another monitor do not hear each other";
  }

  List<String> choose(List<String> workers, Map<String, MonitorState> live, Signs signs, long now) {
    Map<String, MonitorState> fit = new TreeMap<>(live);
    fit.values().removeIf(standing -> !standing.able());
    if (2 * fit.values().stream().filter(MonitorState::diskFails).count() < fit.size()) {
      fit.values().removeIf(MonitorState::diskFails);
    }
    int load = medianLoad(workers, fit);
    removeBadlyLinked(workers, fit);
    noteFitness(workers, fit.keySet(), spareMicros(live, now), now);

    List<String> chosen = new ArrayList<>(fit.keySet());
    chosen.removeIf(name -> !workers.contains(name) && !signs.isIdle && !isCalm(name, now));
    boolean regrouping = now - disruptedAt < REGROUPING_MICROS;
    // With most of the workers gone, waiting would cost more, unless the rest are under way.
    boolean underWay =
        chosen.stream().map(fit::get).filter(it -> it != null && it.judging().held() != 0).count()
            >= 2;
    boolean enough = 2 * chosen.size() > fit.size() || underWay;
    Set<String> best = new TreeSet<>(enough ? chosen : fit.keySet());
    boolean overloaded =
        signs.isStarved
            || load >= Load.SATURATED_PERCENT
            || live.values().stream().anyMatch(it -> it.judging().isFarBehind());
    // Moving a worker's share costs more than a short wait if the others could not carry it.
    boolean patient =
        best.size() < MonitorState.COPIES || load >= Load.BUSY_PERCENT || overloaded || regrouping;
    absences.forEach(
        (name, absence) -> {
          // One that is not heard may only be starved too, or be collecting the garbage of a burst.
          MonitorState standing = live.get(name);
          long away = now - absence.since;
          boolean isSpared = away < absence.spareMicros;
          boolean mayBeSlow = signs.isStarved || isSpared || (overloaded && away < PAUSE_MICROS);
          boolean alive = standing != null || (mayBeSlow && !signs.hasStopped.test(name));
          // One that has restarted is cold, and would hold up those that are under way.
          boolean cold =
              standing != null && standing.judging().held() == 0 && underWay && !regrouping;
          if (alive && !cold && (isSpared || (patient && away < STUMBLE_MICROS))) {
            best.add(name);
          }
        });
    return fit.isEmpty() ? List.of() : List.copyOf(best);
  }

  /**
   * Overloaded monitors have no time for another's partitions, and a takeover replays more the
   * further they are behind. So they wait as long as they were behind. That is taken from before
   * the absence, which makes even a healthy cluster late, and an overloaded one idle.
   */
  private long spareMicros(Map<String, MonitorState> live, long now) {
    boolean isOverloaded = Overload.holds(live.values());
    backlogs.add(new Backlog(now, isOverloaded ? Overload.leastBacklog(live.values()) : 0));
    Backlog before = backlogs.remove();
    while (!backlogs.isEmpty() && now - backlogs.element().at > Timing.MONITOR_SILENT) {
      before = backlogs.remove();
    }
    backlogs.addFirst(before);
    return Math.min(before.micros, SPARE_MICROS_MAX);
  }

  private void noteFitness(List<String> workers, Set<String> fit, long spareMicros, long now) {
    disruptedAt = fit.isEmpty() ? now : disruptedAt;
    absences
        .keySet()
        .removeIf(name -> fit.isEmpty() || fit.contains(name) || !workers.contains(name));
    workers.stream()
        .filter(name -> !fit.contains(name))
        .forEach(name -> absences.putIfAbsent(name, new Absence(now, spareMicros)));
    fitSince.keySet().retainAll(fit);
    fit.forEach(name -> fitSince.putIfAbsent(name, now));
  }

  private boolean isCalm(String name, long now) {
    return now - fitSince.getOrDefault(name, now) >= CALM_MICROS;
  }

  private static int medianLoad(List<String> workers, Map<String, MonitorState> fit) {
    int[] loads =
        workers.stream()
            .map(fit::get)
            .filter(Objects::nonNull)
            .mapToInt(it -> it.load().percent())
            .sorted()
            .toArray();
    return loads.length == 0 ? 0 : loads[loads.length / 2];
  }

  /** Workers ask each other questions, so each must reach all the others. */
  private static void removeBadlyLinked(List<String> workers, Map<String, MonitorState> fit) {
    while (true) {
      Map<String, Integer> badLinks = new TreeMap<>();
      fit.forEach(
          (name, standing) -> {
            for (String other : standing.unheard()) {
              if (fit.containsKey(other)) {
                badLinks.merge(name, 1, Integer::sum);
                badLinks.merge(other, 1, Integer::sum);
              }
            }
          });
      if (badLinks.isEmpty()) {
        return;
      }
      fit.remove(
          Collections.max(
              badLinks.keySet(),
              Comparator.<String, Boolean>comparing(name -> !workers.contains(name))
                  .thenComparing(name -> badLinks.getOrDefault(name, 0))));
    }
  }
}
