package io.causeline.monitor.net;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.Channel;
import io.netty.handler.timeout.ReadTimeoutException;
import io.netty.util.concurrent.Ticker;
import java.util.concurrent.Future;

/** Fails a connection that brings nothing. Netty's handlers for that add work to every frame. */
final class Patience {
  private static final long SILENCE_NANOS = SECONDS.toNanos(20);

  /** Enough for the largest frame at 14 kB a second. It ends a trickle that is never silent. */
  private static final long FRAME_NANOS = SECONDS.toNanos(300);

  private final Channel channel;
  private final Ticker clock;
  private long bytesCameAt;
  private long frameCameAt;
  private Future<?> nextCheck;

  /** Only the channel's own thread may use it. */
  Patience(Channel channel) {
    this.channel = channel;
    clock = channel.eventLoop().ticker();
    bytesCameAt = clock.nanoTime();
    frameCameAt = bytesCameAt;
    nextCheck = checkAfter(SILENCE_NANOS);
    channel.closeFuture().addListener(closed -> nextCheck.cancel(false));
  }

  void bytesCame() {
    bytesCameAt = clock.nanoTime();
  }

  void frameCame() {
    frameCameAt = bytesCameAt;
  }

  private Future<?> checkAfter(long nanos) {
    return channel.eventLoop().schedule(this::check, nanos, NANOSECONDS);
  }

  private void check() {
    long now = clock.nanoTime();
    long left = Math.min(bytesCameAt + SILENCE_NANOS - now, frameCameAt + FRAME_NANOS - now);
    if (left > 0) {
      nextCheck = checkAfter(left);
    } else {
      channel.pipeline().fireExceptionCaught(ReadTimeoutException.INSTANCE);
    }
  }
}
