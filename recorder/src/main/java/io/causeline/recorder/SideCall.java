package io.causeline.recorder;

import io.causeline.wire.protocol.Frame;
import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A call beside a node's own, which takes that one's place if it is welcomed. */
final class SideCall {
  /** A call that was welcomed, and the frames that it has received, the welcome first. */
  record Arrival(Call call, List<Frame> frames) {}

  private final long silenceMax;
  private @Nullable Call call;

  SideCall(long silenceMax) {
    this.silenceMax = silenceMax;
  }

  boolean isOpen() {
    return call != null;
  }

  void begin(Call next) {
    call = next;
  }

  /** Takes it further, and returns it once it is welcomed. If it fails, it just ends. */
  @Nullable Arrival work(long now, Supplier<Frame.Hello> hello) {
    try {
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
    if (!frames.isEmpty() || now - calling.heardAt > silenceMax) {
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
