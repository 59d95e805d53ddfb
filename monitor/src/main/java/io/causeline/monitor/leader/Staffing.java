package io.causeline.monitor.leader;

import io.causeline.engine.host.Timing;
import io.causeline.ledger.Ledger;
import io.causeline.ledger.View;
import io.causeline.monitor.peer.Standing;
import io.causeline.monitor.peer.Surroundings;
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
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which monitors share the checking. Every verdict waits for every worker, so one that is
 * dead, cut off or much slower than the rest is taken out at once. One that returns is put back
 * only after it has been fit for a while, since each change moves partitions.
 */
public final class Staffing {
  private static final Logger LOG = LoggerFactory.getLogger(Staffing.class);

  private static final long CALM_MICROS = 3_000_000;

  /** A monitor that was too slow stays out for this long, and twice as long each further time. */
  private static final long REST_MICROS = 5_000_000;

  private static final long REST_MICROS_MAX = 600_000_000;

  private static final long STUMBLE_MICROS = Timing.NODE_SILENT;
  private static final long LATE_MICROS = 2_000_000;

  /** A worker that is this busy is too slow, if the median worker is at most a third as busy. */
  private static final int SATURATED_PERCENT = 90;

  private final Map<String, Long> fitSince = new HashMap<>();
  private final Map<String, Long> unfitSince = new HashMap<>();
  private final Map<String, Long> slowSince = new HashMap<>();
  private final Map<String, Rest> rests = new HashMap<>();
  private CompletableFuture<Void> write = CompletableFuture.completedFuture(null);

  /** How the cluster's checking stands. */
  enum Strain {
    IDLE,
    /** A monitor that is busy holds nobody up: it may be checking late what was put aside. */
    CURRENT,
    LATE,
    /** Busy and idle monitors change places by the second, and every one of them is needed. */
    OVERLOADED
  }

  private record Rest(long micros, long until) {}

  /**
   * Every monitor calls it, so that a new leader knows who has been fit.
   *
   * @param live the members that are live, this one among them
   * @param now on the monotonic clock
   */
  public void tick(Ledger ledger, Map<String, Standing> live, boolean leads, long now) {
    View view = ledger.view();
    List<String> workers = choose(view.workers(), live, strain(view, live), now);
    if (leads && !workers.isEmpty() && !workers.equals(view.workers()) && write.isDone()) {
      write = ledger.assign(workers);
      for (String name : view.workers()) {
        if (!workers.contains(name)) {
          LOG.info("{} no longer shares the checking: {}", name, whyOut(name, live.get(name)));
        }
      }
    }
  }

  private String whyOut(String name, @Nullable Standing standing) {
    if (standing == null) {
      return "it is not heard";
    } else if (!standing.able()) {
      return "it is starting, or out of touch with the ledger or most monitors";
    } else if (standing.diskFails()) {
      return "its disk fails";
    }
    return slowSince.containsKey(name)
        ? "it is much slower than the others"
        : "it and another monitor do not hear each other";
  }

  private static Strain strain(View view, Map<String, Standing> live) {
    long time = view.rosterTime();
    if (Surroundings.isIdle(view)) {
      return Strain.IDLE;
    } else if (time - view.overallCheckedThrough() < LATE_MICROS) {
      return Strain.CURRENT;
    }
    boolean skipped =
        live.values().stream().anyMatch(it -> time - it.judging().skippedAt() < 3 * Timing.PROMISE);
    return skipped ? Strain.OVERLOADED : Strain.LATE;
  }

  List<String> choose(List<String> workers, Map<String, Standing> live, Strain strain, long now) {
    Map<String, Standing> fit = new TreeMap<>(live);
    fit.values().removeIf(standing -> !standing.able());
    if (2 * fit.values().stream().filter(Standing::diskFails).count() < fit.size()) {
      fit.values().removeIf(Standing::diskFails);
    }
    restSlowOnes(workers, fit, strain, now);
    removeBadlyLinked(workers, fit);
    unfitSince.keySet().removeIf(name -> fit.containsKey(name) || !live.containsKey(name));
    live.keySet().stream()
        .filter(name -> !fit.containsKey(name))
        .forEach(name -> unfitSince.putIfAbsent(name, now));
    fitSince.keySet().retainAll(fit.keySet());
    fit.keySet().forEach(name -> fitSince.putIfAbsent(name, now));
    List<String> chosen = new ArrayList<>(fit.keySet());
    chosen.removeIf(
        name -> !workers.contains(name) && strain != Strain.IDLE && !hasBeenCalm(name, now));
    // With most of the workers gone, as after a restart of all, waiting would cost more.
    List<String> best = 2 * chosen.size() > fit.size() ? chosen : List.copyOf(fit.keySet());
    return best.size() >= Standing.COPIES ? best : withStumblingWorkers(best, workers, live, now);
  }

  /**
   * The last few workers are busy, so one of them is easily late with a heartbeat or a write. The
   * others could not carry its work, and moving it costs more than waiting for a moment.
   */
  private List<String> withStumblingWorkers(
      List<String> best, List<String> workers, Map<String, Standing> live, long now) {
    Set<String> kept = new TreeSet<>(best);
    for (String name : workers) {
      if (live.containsKey(name) && now - unfitSince.getOrDefault(name, now) < STUMBLE_MICROS) {
        kept.add(name);
      }
    }
    return List.copyOf(kept);
  }

  private boolean hasBeenCalm(String name, long now) {
    Rest rest = rests.get(name);
    return now - fitSince.getOrDefault(name, now) >= CALM_MICROS
        && (rest == null || now >= rest.until);
  }

  private void restSlowOnes(
      List<String> workers, Map<String, Standing> fit, Strain strain, long now) {
    rests.values().removeIf(rest -> now - rest.until > Math.max(60_000_000, rest.micros));
    slowSince.keySet().retainAll(workers);
    int[] loads =
        workers.stream()
            .map(fit::get)
            .filter(Objects::nonNull)
            .mapToInt(Standing::loadPercent)
            .sorted()
            .toArray();
    boolean othersHaveRoom =
        loads.length >= Standing.COPIES && 3 * loads[loads.length / 2] <= SATURATED_PERCENT;
    boolean late = strain == Strain.LATE || strain == Strain.OVERLOADED;
    long patience = strain == Strain.OVERLOADED ? Timing.NODE_SILENT : 0;
    for (String name : workers) {
      Standing standing = fit.get(name);
      if (standing == null || standing.loadPercent() < SATURATED_PERCENT || !othersHaveRoom) {
        slowSince.remove(name);
      } else if (now - slowSince.computeIfAbsent(name, unused -> now) >= patience && late) {
        fit.remove(name);
        Rest last = rests.get(name);
        if (last == null || now >= last.until) {
          long micros = last == null ? REST_MICROS : Math.min(REST_MICROS_MAX, 2 * last.micros);
          rests.put(name, new Rest(micros, now + micros));
        }
      }
    }
  }

  /** Workers ask each other questions, so each must reach all the others. */
  private static void removeBadlyLinked(List<String> workers, Map<String, Standing> fit) {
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
