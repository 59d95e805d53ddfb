package io.causeline.recorder.shipper.link;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.causeline.wire.protocol.AgentMessage;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Now and then calls a node's own monitor, while the node goes on using another. Behind NAT or a
 * load balancer that call never succeeds, and so it must cost nothing.
 */
final class FirstMonitorRetry {
  private static final long DELAY_MIN = SECONDS.toNanos(20);
  private static final long DELAY_MAX = SECONDS.toNanos(320);
  private static final long SILENCE_MAX = SECONDS.toNanos(5);

  private final SideCall call = new SideCall(SILENCE_MAX);
  private long callAt = System.nanoTime();
  private long delay = DELAY_MIN;

  /** Notes that the node's own monitor works. */
  void atHome() {
    delay = DELAY_MIN;
  }

  /** Notes that the node's own monitor has just failed. */
  void leftHome(long now) {
    callAt = now + delay;
  }

  /** Begins a call if one is due, or takes it further. Returns it once it is welcomed. */
  SideCall.@Nullable Arrival work(
      long now, Supplier<MonitorCall> dial, Supplier<AgentMessage.Hello> hello) {
    if (!call.isOpen() && now - callAt >= 0) {
      callAt = now + delay;
      delay = Math.min(DELAY_MAX, 2 * delay);
      call.begin(dial.get());
    }
    return call.work(now, hello);
  }

  void cancel() {
    call.cancel();
  }
}
