package io.causeline.recorder.shipper.link;

import io.causeline.wire.protocol.AgentMessage;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Shows a renewed certificate to the monitor, which otherwise goes on warning of the old one's end.
 * The old connection stays until the new one is welcomed, so a bad renewal costs nothing.
 */
final class RenewalCall {
  private static final long EVERY = TimeUnit.SECONDS.toNanos(10);

  private final Dialer dialer;
  private final SideCall side;
  private long dueAt = System.nanoTime() + EVERY;

  RenewalCall(Dialer dialer, long silenceMax) {
    this.dialer = dialer;
    side = new SideCall(silenceMax);
  }

  /** Returns a call with the new certificate once that has been welcomed. */
  SideCall.@Nullable Arrival work(
      long now, MonitorCall open, Supplier<MonitorCall> next, Supplier<AgentMessage.Hello> hello) {
    CredentialsFolder folder = dialer.credentials();
    if (folder != null && !side.isOpen() && now - dueAt >= 0) {
      dueAt = now + EVERY;
      if (Objects.equals(folder.lastCertificate(), open.certificate())) {
        dialer.lookUps().execute(folder::reread);
      } else {
        side.begin(next.get());
      }
    }
    return side.work(now, hello);
  }

  void cancel() {
    side.cancel();
  }
}
