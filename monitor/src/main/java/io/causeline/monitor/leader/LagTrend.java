package io.causeline.monitor.leader;

import io.causeline.engine.host.Timing;
import io.causeline.monitor.peer.MonitorState;
import java.util.ArrayDeque;
import java.util.List;

/** Tells from the workers' heartbeats whether the slowest of them gains on the present. */
final class LagTrend {
  private static final long MEASURED_OVER = 2 * Timing.RETRY;

  private final ArrayDeque<Sample> samples = new ArrayDeque<>();

  private record Sample(long at, long lag) {}

  /** Call it often. Workers that are restoring partitions get the benefit of the doubt. */
  boolean gains(long present, List<MonitorState.Judging> workers) {
    return lagGrowth(present, workers) < -0.25
        || workers.stream().anyMatch(worker -> worker.awaited() != 0);
  }

  /** The seconds by which the lag has lately grown in each second. */
  private double lagGrowth(long present, List<MonitorState.Judging> workers) {
    long frontier =
        workers.stream()
            .mapToLong(MonitorState.Judging::frontier)
            .filter(time -> time > 0)
            .min()
            .orElse(present);
    if (samples.isEmpty() || samples.getLast().at < present) {
      samples.add(new Sample(present, present - frontier));
    }
    while (present - samples.element().at > MEASURED_OVER) {
      samples.remove();
    }
    return (double) (present - frontier - samples.element().lag) / MEASURED_OVER;
  }
}
