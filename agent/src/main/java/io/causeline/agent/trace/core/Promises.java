package io.causeline.agent.trace.core;

import io.causeline.agent.trace.Carrier;
import io.causeline.agent.trace.MessageClasses;
import io.causeline.agent.trace.Noted;
import io.causeline.recorder.base.ThreadNames;
import io.causeline.recorder.jit.ForceInline;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** How Scala's futures come to be completed. */
public final class Promises {
  // Scala's numbers for the kinds of callback, as bits.
  /** {@code map}, {@code flatMap}, {@code foreach}, {@code filter} and {@code collect}. */
  private static final int ON_SUCCESS = 1 << 1 | 1 << 2 | 1 << 5 | 1 << 9 | 1 << 10;

  /** {@code recover} and {@code recoverWith}. */
  private static final int ON_FAILURE = 1 << 7 | 1 << 8;

  private Promises() {}

  /** Whether Scala passes this result by a callback of this kind, and does not apply it. */
  public static boolean skips(int kind, Object result) {
    return ((MessageClasses.isFailure(result) ? ON_SUCCESS : ON_FAILURE) & 1 << kind) != 0;
  }

  /** Every send that a complete future's result came from. Null if it was born complete. */
  public static @Nullable Completion completionOf(Noted future) {
    Object note = OwnFutures.lastingNote(future);
    if (note instanceof MergedFuture merge) {
      Completion found = merge.completion();
      future.causelineSwap(merge, Outcomes.noteFor(found));
      return found;
    }
    return Outcomes.meaningOf(future, note);
  }

  /** The same for any implementation of Scala's {@code Future}; null too if it is incomplete. */
  public static @Nullable Completion completionOf(Object future) {
    return future instanceof Noted promise && isComplete(promise) ? completionOf(promise) : null;
  }

  public static boolean isPending(Object future) {
    return future instanceof Noted && !isComplete(future);
  }

  /** For a future that only the framework reads, and whose result then has no past. */
  @ForceInline
  public static void leaveUnnoted(Noted future) {
    future.causelineMadeBy(Outcomes.BY_A_LIBRARY);
  }

  @ForceInline
  public static boolean isUnnoted(Noted future) {
    return future.causelineMaker() == Outcomes.BY_A_LIBRARY;
  }

  /** Notes that the running code is about to complete a promise. */
  public static void complete(Noted promise, Object result) {
    if ((promise.causelineOutcome() instanceof MergedFuture merge && merge.waits())
        || isComplete(promise)) {
      return;
    } else if (Lane.isInSilentRelay()) {
      Carrier request = Lane.storesRequest();
      note(
          promise,
          request == null
              ? Frames.withLane().pastlessCompletion(ThreadNames.current())
              : Completion.by(request));
    } else {
      completeInFrame(promise, result);
    }
  }

  private static void completeInFrame(Noted promise, Object result) {
    Frame frame = Frames.current().top();
    frame.continuation.beforeCompleting(promise);
    Object from = frame.resultFrom();
    if (from == null
        && OwnFutures.wouldSettle(frame, promise)
        && !hasCallbacks(promise)
        && OwnFutures.completeLater(frame, promise)) {
      return;
    }
    Completion sends = from == null ? null : Outcomes.of(from);
    if (sends == null || !frame.isFrameworks()) {
      sends = Folds.shorten(Completion.both(Completion.send(frame, result), sends), frame.owner());
    }
    note(promise, Objects.requireNonNull(sends));
  }

  /** Notes that {@code flatMap} merges the future that its callback returned into its result. */
  public static void merge(Noted returned, Noted result) {
    Frame frame = Frames.current().top();
    if (isComplete(returned)) {
      Completion sends = completionOf(returned);
      Completion callback =
          frame.continuation.returnsInput(sends) ? null : Completion.send(frame, returned);
      mergeOf(result).waitFor(frame, Completion.both(callback, sends), null);
    } else {
      mergeOf(result).waitFor(frame, Completion.send(frame, returned), mergeOf(returned));
    }
  }

  private static MergedFuture mergeOf(Noted future) {
    while (true) {
      Object note = future.causelineOutcome();
      MergedFuture merge = note instanceof MergedFuture known ? known : new MergedFuture(note);
      if (merge == note || future.causelineSwap(note, merge)) {
        return merge;
      }
    }
  }

  private static void note(Noted future, Completion completion) {
    while (true) {
      Object own = future.causelineOutcome();
      MergedFuture merge = own instanceof MergedFuture merged ? merged : null;
      Object old = merge == null ? own : merge.state.get();
      boolean raced = old instanceof Completion;
      if (raced && Outcomes.awaitRival(future, Promises::isComplete)) {
        return;
      }
      Object note = raced ? Outcomes.against(old, completion) : completion;
      if (merge == null ? future.causelineSwap(old, note) : merge.state.compareAndSet(old, note)) {
        return;
      }
    }
  }

  /** An incomplete promise with none holds a callback that nobody has set up. */
  private static boolean hasCallbacks(Noted promise) {
    return !(((AtomicReference<?>) promise).get() instanceof Callback held
        && held.causelineSetUp() == null
        && held.causelineSource() == null);
  }

  private static boolean isComplete(Object future) {
    return MessageClasses.isTry(stateOf(future));
  }

  public static boolean hasFailed(Object future) {
    Object state = stateOf(future);
    return state != null && MessageClasses.isFailure(state);
  }

  /** A merged future holds a link to the next. A callback is an atomic reference too. */
  private static @Nullable Object stateOf(Object future) {
    Object state = ((AtomicReference<?>) future).get();
    while (state instanceof AtomicReference<?> link && !(state instanceof Noted)) {
      state = ((AtomicReference<?>) Objects.requireNonNull(link.get())).get();
    }
    return state instanceof AtomicReference ? null : state;
  }
}
