package io.causeline.recorder.shipper.link;

import io.causeline.wire.protocol.AgentMessage;
import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A call beside a node's own, which takes that one's place if it is welcomed. */
final class SideCall {
  /** A call that was welcomed, and the messages that it has received, the welcome first. */
  record Arrival(MonitorCall call, List<AgentMessage> messages) {}

  private final long silenceMax;
  private @Nullable MonitorCall call;

  SideCall(long silenceMax) {
    this.silenceMax = silenceMax;
  }

  boolean isOpen() {
    return call != null;
  }

  void begin(MonitorCall next) {
    call = next;
  }

  /** Takes it further, and returns it once it is welcomed. If it fails, it just ends. */
  @Nullable Arrival work(long now, Supplier<AgentMessage.Hello> hello) {
    try {
      return call == null ? null : listen(call, now, hello);
    } catch (IOException | IllegalArgumentException unreachable) {
      cancel();
      return null;
    }
  }

  private @Nullable Arrival listen(
      MonitorCall calling, long now, Supplier<AgentMessage.Hello> hello) throws IOException {
    FrameSocket connection = calling.connection(hello);
    List<AgentMessage> messages = connection == null ? List.of() : connection.receive();
    if (!messages.isEmpty() && messages.get(0) instanceof AgentMessage.Welcome) {
      call = null;
      return new Arrival(calling, messages);
    }
    if (!messages.isEmpty() || now - calling.heardAt > silenceMax) {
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
