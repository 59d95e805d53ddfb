package io.causeline.agent.trace.tasks;

import io.causeline.agent.trace.code.Whose;
import io.causeline.agent.trace.core.Continuation;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.core.SetUp;
import java.nio.channels.CompletionHandler;
import org.jspecify.annotations.Nullable;

/** The application's handler for an operation on one of the JDK's channels. It is a callback. */
public final class ChannelCallback<V, A> implements CompletionHandler<V, A> {
  private final SetUp setUp;
  private final CompletionHandler<V, A> handler;

  private ChannelCallback(SetUp setUp, CompletionHandler<V, A> handler) {
    this.setUp = setUp;
    this.handler = handler;
  }

  /** Null if it is a library's, whose operations may be anybody's. */
  public static <V, A> @Nullable CompletionHandler<V, A> of(
      @Nullable CompletionHandler<V, A> handler) {
    return handler != null && Whose.of(handler.getClass()) == Whose.OWN
        ? new ChannelCallback<>(SetUp.callback(), handler)
        : null;
  }

  @Override
  public void completed(V result, A attachment) {
    run(() -> handler.completed(result, attachment));
  }

  @Override
  public void failed(Throwable failure, A attachment) {
    run(() -> handler.failed(failure, attachment));
  }

  private void run(Runnable call) {
    Frame frame = null;
    try {
      frame = Continuation.begin(setUp, null, null, null);
    } catch (Throwable failure) {
      Frames.hookFailed(failure);
    }
    try {
      call.run();
    } finally {
      end(frame);
    }
  }

  private static void end(@Nullable Frame frame) {
    try {
      Continuation.endCallback(frame);
    } catch (Throwable failure) {
      Frames.hookFailed(failure);
    }
  }
}
