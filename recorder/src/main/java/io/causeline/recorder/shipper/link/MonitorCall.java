package io.causeline.recorder.shipper.link;

import io.causeline.wire.protocol.AgentMessage;
import java.io.IOException;
import java.security.cert.Certificate;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One attempt to use one monitor, from the look-up of its name until either side hangs up. */
final class MonitorCall {
  /** When the monitor last said something, or the call began. */
  long heardAt;

  final String monitor;

  private final Dialer dialer;
  private final Uplink owner;
  private final Future<Dialer.Target> lookUp;
  private @Nullable FrameSocket connection;

  MonitorCall(Dialer dialer, Uplink owner, String monitor, long now) {
    this.dialer = dialer;
    this.owner = owner;
    this.monitor = monitor;
    heardAt = now;
    lookUp = dialer.lookUp(monitor);
  }

  /** Connects and says hello once the name is known. Returns null until then. */
  @Nullable FrameSocket connection(Supplier<AgentMessage.Hello> hello) throws IOException {
    if (connection == null && lookUp.isDone()) {
      connection = dialer.connect(lookUp, owner);
      connection.send(hello.get());
    }
    return connection;
  }

  /** The one that this call has shown, if any. */
  @Nullable Certificate certificate() {
    return connection == null ? null : connection.certificate;
  }

  /** Stops the socket from waking the sender. */
  void mute() {
    if (connection != null) {
      connection.wakeOn(false, false);
    }
  }

  void hangUp() {
    lookUp.cancel(false);
    if (connection != null) {
      connection.close();
    }
  }
}
