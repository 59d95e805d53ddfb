package io.causeline.recorder;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.causeline.wire.protocol.Frame;
import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Now and then calls a node's own monitor, while the node goes on using another. Behind NAT or a
 * load balancer that call never succeeds, and so it must cost nothing.
 */
final class Homecoming {
  private static final long DELAY_MIN = SECONDS.toNanos(20);
  private static final long DELAY_MAX = SECONDS.toNanos(320);
  private static final long SILENCE_MAX = SECONDS.toNanos(5);

  /** A call that was welcomed, and the frames that it has received, the welcome first. */
  record Arrival(Call call, List<Frame> frames) {}

  private @Nullable Call call;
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
  @Nullable Arrival work(long now, Supplier<Call> dial, Supplier<Frame.Hello> hello) {
    try {
      if (call == null && now - callAt >= 0) {
        callAt = now + delay;
        delay = Math.min(DELAY_MAX, 2 * delay);
        call = dial.get();
      }
      return call == null ? null : listen(call, now, hello);
    } catch (IOException | IllegalArgumentException unreachable) {
      cancel();
      return null;
    }
  }

  private @Nullable Arrival listen(Call calling, long now, Supplier<Frame.Hello> hello)
      throws IOException {
    Connection connection = calling.connection(hello);
    List<Frame> frames = connection == null ? List.of() : connection.receive();
    if (!frames.isEmpty() && frames.get(0) instanceof Frame.Welcome) {
      call = null;
      return new Arrival(calling, frames);
    }
    if (!frames.isEmpty() || now - calling.heardAt > SILENCE_MAX) {
      cancel();
    } else if (connection != null) {
      connection.flush();
      connection.wakeOn(true, true);
    }
    return null;
  }

  void cancel() {
    if (call != null) {
      call.hangUp();
      call = null;
    }
  }
}
