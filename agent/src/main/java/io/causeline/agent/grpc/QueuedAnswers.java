package io.causeline.agent.grpc;

import io.causeline.agent.trace.Holder;
import io.causeline.agent.trace.core.Completion;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.core.Waits;
import io.causeline.recorder.BuiltIn;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** Mirrors the queue by which a blocking gRPC stub's callbacks pass messages to whoever reads. */
public final class QueuedAnswers {
  private final Queue<Completion> messages = new ConcurrentLinkedQueue<>();
  private volatile @Nullable Completion end;

  public static QueuedAnswers of(Holder reader) {
    return (QueuedAnswers) Objects.requireNonNull(reader.causelineHeld());
  }

  /** Notes that the running callback is about to queue a message, or else the call's end. */
  public void add(boolean isMessage) {
    Completion send = Completion.send(Frames.current().top(), null);
    if (isMessage) {
      messages.add(send);
    } else {
      end = send;
    }
  }

  /** Notes that the running code has the next message, or the end if none is left. */
  public void take() {
    receive(messages.poll());
  }

  /** The same where the message stays in the queue. */
  public void peek() {
    receive(messages.peek());
  }

  /** Notes that the running code has found the call ended. */
  public void seeEnd() {
    receive(null);
  }

  private void receive(@Nullable Completion message) {
    Frame frame = Frames.current().top();
    Completion send = message == null ? end : message;
    if (send != null && frame.isRecorded() && Waits.isNews(frame, send.record, send.tick, true)) {
      Waits.receive(frame, BuiltIn.COMPLETION, send.record, send.tick, send.thread, true);
    }
  }
}
