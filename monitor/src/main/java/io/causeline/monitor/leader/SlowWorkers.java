package io.causeline.monitor.leader;

import static io.causeline.monitor.peer.MonitorState.SATURATED_PERCENT;

import io.causeline.engine.host.Timing;
import io.causeline.monitor.leader.Staffing.Strain;
import io.causeline.monitor.peer.MonitorState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds the workers that are much slower than the rest, and says how long each stays out. */
final class SlowWorkers {
  /** The others must be at most this busy once they have a slow worker's share too. */
  private static final int ROOM_PERCENT = 60;

  /**
   * If the others have lately been no busier than this, a saturated worker surely has a fault.
   * Under load, a collection or a compilation can saturate a healthy one for two seconds.
   */
  private static final int IDLE_PERCENT = 10;

  /** Workers that wait for a slow one are about this idle, whatever the load. */
  private static final int WAITING_PERCENT = SATURATED_PERCENT / 3;

  /** A slow monitor stays out for this long, and after a few times twice as long each time. */
  private static final long REST_MICROS = 4_000_000;

  private static final int SHORT_RESTS = 4;

  /** Under load it is more likely a weaker machine, and each new try costs the others a replay. */
  private static final long REST_UNDER_LOAD_MICROS = 120_000_000;

  private static final long REST_MICROS_MAX = 600_000_000;

  private final Map<String, Long> slowSince = new HashMap<>();
  private final Map<String, Rest> rests = new HashMap<>();

  private long loadedAt = Long.MIN_VALUE / 2;

  private record Rest(int times, long micros, long until) {
    /**
     * Workers that pass through a fault of their own look loaded for a moment. So a long rest ends
     * like a short one if the others turn out to carry its share with ease.
     */
    Rest amongIdleOthers(long now) {
      long rested = now - (until - micros);
      boolean ends =
          now < until && times <= SHORT_RESTS && rested >= REST_MICROS && rested < Timing.PROMISE;
      return ends ? new Rest(times, rested, now) : this;
    }
  }

  /** Takes the slow workers out of {@code fit}. {@code load} is the median worker's. */
  void remove(
      List<String> workers, Map<String, MonitorState> fit, int load, Strain strain, long now) {
    rests.values().removeIf(rest -> now - rest.until > Math.max(60_000_000, rest.micros));
    slowSince.keySet().retainAll(workers);
    long count = fit.size();
    long loaded =
        workers.stream()
            .map(fit::get)
            .filter(
                it ->
                    it != null
                        && it.loadPercent() > IDLE_PERCENT
                        && it.loadPercent() < SATURATED_PERCENT)
            .count();
    loadedAt = loaded >= MonitorState.COPIES ? now : loadedAt;
    boolean idle = now - loadedAt > Timing.NODE_SILENT;
    // Workers that wait for a slow one look idle, so two are not trusted to carry all the work.
    boolean othersHaveRoom =
        count >= (strain == Strain.OVERLOADED ? MonitorState.COPIES : MonitorState.COPIES + 1)
            && (load <= WAITING_PERCENT
                || (strain != Strain.OVERLOADED && load * count <= ROOM_PERCENT * (count - 1)));
    boolean late = strain != Strain.IDLE && strain != Strain.CURRENT;
    long patience =
        strain == Strain.OVERLOADED ? Timing.NODE_SILENT : idle ? 0 : Timing.AGENT_RESENDS;
    if (idle && load <= IDLE_PERCENT && !late) {
      rests.replaceAll((name, rest) -> rest.amongIdleOthers(now));
    }
    // One that is saturated with no share at all has not got over its fault.
    rests.replaceAll(
        (name, rest) ->
            now >= rest.until && !workers.contains(name) && isSaturated(fit.get(name))
                ? new Rest(rest.times, rest.micros, now + 1)
                : rest);
    for (String name : workers) {
      if (!isSaturated(fit.get(name)) || !othersHaveRoom) {
        slowSince.remove(name);
      } else if (now - slowSince.computeIfAbsent(name, unused -> now) >= patience && late) {
        fit.remove(name);
        rest(name, idle ? REST_MICROS : REST_UNDER_LOAD_MICROS, now);
      }
    }
  }

  /** A rest ends early if the others have no room left, since then even a slow one helps. */
  boolean isResting(String name, int load, long now) {
    Rest rest = rests.get(name);
    return rest != null
        && now < rest.until
        && (load < SATURATED_PERCENT || now < rest.until - rest.micros + 3 * Timing.PROMISE);
  }

  boolean isSlow(String name) {
    return slowSince.containsKey(name);
  }

  private static boolean isSaturated(@Nullable MonitorState standing) {
    return standing != null && standing.isSaturated();
  }

  private void rest(String name, long least, long now) {
    Rest last = rests.get(name);
    if (last == null || now >= last.until || now - (last.until - last.micros) > REST_MICROS) {
      int times = last == null ? 1 : last.times + 1;
      long grown = last == null || times <= SHORT_RESTS ? 0 : 2 * last.micros;
      long micros = Math.min(REST_MICROS_MAX, Math.max(least, grown));
      rests.put(name, new Rest(times, micros, now + micros));
    }
  }
}
