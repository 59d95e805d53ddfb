package io.causeline.agent.trace.tasks;

import io.causeline.agent.trace.Holder;
import io.causeline.agent.trace.core.Completion;
import io.causeline.agent.trace.core.Continuation;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.core.SetUp;
import io.causeline.agent.trace.core.Waits;
import io.causeline.recorder.BuiltIn;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * One subscriber of a {@code SubmissionPublisher}. Each call that it gets is a continuation of
 * whoever submitted the item, subscribed or closed. It also comes after the call before it, and an
 * item after the request that made room for it.
 */
public final class Subscription {
  private static final int REQUESTS_MAX = 1024;

  /** An item while it lies in the buffer. */
  private record Item(Object value, SetUp submitted) {}

  private static final class Request {
    long left;
    @Nullable Completion send;
  }

  private final ArrayDeque<Request> requests = new ArrayDeque<>(2);

  /** The subscribing, and the closing with or without an error, until the subscriber hears. */
  private final @Nullable SetUp[] signals = new SetUp[Signal.values().length];

  /** The thread that is giving the calls to the executor, which may make them there and then. */
  private final AtomicReference<@Nullable Thread> starter = new AtomicReference<>();

  // The publisher makes one call at a time.
  private @Nullable Completion lastCall;
  private @Nullable Frame call;

  public enum Signal {
    SUBSCRIBE,
    COMPLETE,
    ERROR
  }

  public static Subscription of(Holder buffer) {
    return (Subscription) Objects.requireNonNull(buffer.causelineHeld());
  }

  public static Object wrap(Object item) {
    return new Item(item, SetUp.callback());
  }

  /** Undoes {@link #wrap}. It cannot fail, or the wrapper would reach the application. */
  public static Object beginItem(Object buffer, Object taken) {
    if (!(taken instanceof Item item)) {
      return taken;
    }
    try {
      Subscription subscription = of((Holder) buffer);
      follow(subscription.begin(item.submitted), subscription.takeRequest());
    } catch (Throwable failure) {
      Frames.hookFailed(failure);
    }
    return item.value;
  }

  public void give(Signal signal) {
    SetUp setUp = SetUp.callback();
    synchronized (this) {
      if (signals[signal.ordinal()] == null) {
        signals[signal.ordinal()] = setUp;
      }
    }
  }

  public void beginSignal(Signal signal) {
    SetUp given;
    synchronized (this) {
      given = signals[signal.ordinal()];
      signals[signal.ordinal()] = null;
    }
    // An error that nobody gave is the one that the subscriber's last call threw.
    begin(given == null ? SetUp.callback() : given);
  }

  private Frame begin(SetUp setUp) {
    // The publisher reports a call's failure while that call is still under way.
    endCall();
    Frame frame = Continuation.begin(setUp);
    call = frame;
    follow(frame, lastCall);
    return frame;
  }

  public void endCall() {
    Frame ending = call;
    call = null;
    if (ending != null) {
      try {
        lastCall = ending.pastSoFar();
      } finally {
        Continuation.end(ending);
      }
      Frame caller = Frames.current().top();
      if (Thread.currentThread().equals(starter.get()) && caller.isRecorded()) {
        follow(caller, lastCall);
      }
    }
  }

  public void beginStart() {
    starter.set(Thread.currentThread());
  }

  public void endStart() {
    starter.compareAndSet(Thread.currentThread(), null);
  }

  public void request(long count) {
    Frame frame = Frames.current().top();
    Request request = new Request();
    request.left = count;
    request.send = frame == call ? null : frame.pastSoFar();
    synchronized (this) {
      Request last = requests.peekLast();
      if (last != null && last.left == Long.MAX_VALUE) {
        return;
      } else if (last != null && (request.send == null || requests.size() == REQUESTS_MAX)) {
        last.left = last.left + count < 0 ? Long.MAX_VALUE : last.left + count;
        last.send = request.send == null ? last.send : Completion.UNKNOWN;
      } else {
        requests.add(request);
      }
    }
  }

  /** The request that allows the next item, unless an earlier call has come after it already. */
  private synchronized @Nullable Completion takeRequest() {
    Request first = requests.peek();
    if (first == null) {
      return null;
    } else if (first.left != Long.MAX_VALUE && --first.left == 0) {
      requests.remove();
    }
    Completion send = first.send;
    first.send = null;
    return send;
  }

  static void follow(Frame frame, @Nullable Completion sends) {
    for (Completion send = sends; send != null; send = send.also) {
      if (send.hasPast()) {
        Waits.receive(frame, BuiltIn.COMPLETION, send.record, send.tick, "", false);
      }
    }
  }
}
