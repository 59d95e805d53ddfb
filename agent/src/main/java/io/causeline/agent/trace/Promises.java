package io.causeline.agent.trace;

import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** How Scala's futures come to be completed. */
public final class Promises {
  /** More are joined into one send, or an endless loop of futures would fill the heap. */
  private static final int EARLIER_CALLBACKS_KEPT = 8;

  /** A future that {@code flatMap} has merged into another, which completes for both. */
  private record Merged(Noted into) {}

  /** A future that is not complete yet, but will come after these sends when it is. */
  private record After(Completion earlier) {}

  private Promises() {}

  /** Null if the future is incomplete, or was born complete. */
  public static @Nullable Completion completionOf(Noted future) {
    Object note = future.causelineOutcome();
    while (note instanceof Merged merged) {
      note = merged.into().causelineOutcome();
    }
    return note instanceof Completion completion ? completion : null;
  }

  /** The same for any implementation of Scala's {@code Future}. */
  static @Nullable Completion completionOf(Object future) {
    return future instanceof Noted promise ? completionOf(promise) : null;
  }

  /** Notes that the running code is about to complete a promise. */
  public static void complete(Noted promise, Object result) {
    Frame frame = Frames.current().top();
    Noted root = root(promise);
    Object from = frame.resultFrom();
    if (isComplete(root)) {
      return;
    } else if (from == null) {
      note(root, Completion.send(frame, result));
      return;
    }
    // After a merge, whoever completed the merged future has been noted here already.
    if (from instanceof Noted other && root(other) == root(root) && completionOf(root) != null) {
      return;
    }
    Completion earlier = Outcomes.of(from);
    if (earlier != null && frame.isFrameworks()) {
      note(root, earlier);
    } else {
      note(root, Objects.requireNonNull(Completion.both(earlier, Completion.send(frame, result))));
    }
  }

  /** Notes that {@code flatMap} merges the future that its callback returned into its result. */
  public static void merge(Noted returned, Noted result) {
    Frame frame = Frames.current().top();
    // Other threads may complete either future meanwhile, or run a merge of their own on it.
    while (true) {
      Noted inner = root(returned);
      Noted outer = root(result);
      if (inner == outer) {
        return;
      }
      if (isComplete(inner)) {
        frame.continuation.alsoReceive(completionOf(inner));
        return;
      }
      Object note = inner.causelineOutcome();
      if (note instanceof After after) {
        frame.continuation.alsoReceive(after.earlier());
      }
      precede(outer, frame, returned);
      if (note instanceof Completion completion) {
        // Another thread is completing it, and may complete the result without passing a hook.
        note(outer, completion);
      } else if (note instanceof Merged || !inner.causelineSwap(note, new Merged(outer))) {
        continue;
      }
      frame.takeResultFrom(outer);
      return;
    }
  }

  private static void note(Noted future, Completion completion) {
    while (true) {
      Noted root = root(future);
      Object old = root.causelineOutcome();
      Completion note =
          old instanceof After after
              ? Completion.both(after.earlier(), completion)
              : Outcomes.against(old, completion);
      if (!(old instanceof Merged) && root.causelineSwap(old, note)) {
        return;
      }
    }
  }

  /** Notes that a future can complete only after the frame's callback, which has ended. */
  private static void precede(Noted future, Frame frame, Object returned) {
    while (true) {
      Noted root = root(future);
      Object old = root.causelineOutcome();
      if (old instanceof Completion) {
        return;
      }
      Completion earlier = old instanceof After after ? after.earlier().withPast() : null;
      if (earlier != null && earlier.count() > EARLIER_CALLBACKS_KEPT) {
        frame.continuation.alsoReceive(earlier);
        earlier = null;
      }
      Completion callback = Completion.send(frame, returned);
      if (callback == earlier) {
        return;
      } else if (earlier != null && frame.continuation.isSetUpAfter(earlier)) {
        // In a loop, each callback was set up by the one before, and stands for it.
        earlier = earlier.also;
      }
      After note = new After(Objects.requireNonNull(Completion.both(callback, earlier)));
      if (!(old instanceof Merged) && root.causelineSwap(old, note)) {
        return;
      }
    }
  }

  /** The future that stands for this one and for all that were merged into it. */
  private static Noted root(Noted future) {
    Noted root = future;
    while (root.causelineOutcome() instanceof Merged merged) {
      root = merged.into();
    }
    return root;
  }

  /** An incomplete future mostly holds a callback or a link, and both are atomic references. */
  private static boolean isComplete(Noted future) {
    Object state = ((AtomicReference<?>) future).get();
    return !(state instanceof AtomicReference) && Messages.isTry(state);
  }
}
