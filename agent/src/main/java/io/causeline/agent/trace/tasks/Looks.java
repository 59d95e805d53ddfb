package io.causeline.agent.trace.tasks;

import io.causeline.agent.trace.Framework;
import io.causeline.agent.trace.Noted;
import io.causeline.agent.trace.code.Callers;
import io.causeline.agent.trace.code.TryAnswers;
import io.causeline.agent.trace.code.TryAnswers.Use;
import io.causeline.agent.trace.code.Whose;
import io.causeline.agent.trace.core.Completion;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.core.Outcomes;
import io.causeline.agent.trace.core.OwnFutures;
import io.causeline.agent.trace.core.SetUp;
import io.causeline.agent.trace.core.Waits;
import io.causeline.recorder.BuiltIn;
import io.causeline.recorder.jit.DontInline;
import java.lang.StackWalker.StackFrame;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * A look that finds a future done, or a thread ended, orders as a wait does. It reads no result, so
 * it receives no reply. The listed libraries look for their own ends, such as whether to call a
 * listener at once, and let nobody know: that orders nothing.
 */
public final class Looks {
  /** What a wrapper calls the methods by which it passes a look on. */
  private static final Set<String> METHODS =
      Set.of(
          "isDone",
          "isCompleted",
          "isCompletedNormally",
          "isCompletedAbnormally",
          "isCompletedExceptionally",
          "isCancelled",
          "state",
          "isAlive",
          "getState");

  private static final List<String> REFLECTION =
      List.of("java.lang.invoke.", "java.lang.reflect.", "jdk.internal.reflect.");

  private Looks() {}

  /** Notes that the running code has found a future done. */
  @DontInline
  public static void foundDone(Object future) {
    if (counts(future)) {
      follow(future);
    }
  }

  /** The same, if its completion has not been noted yet. */
  public static void foundEnding() {
    Frame frame = Frames.current().top();
    if (frame.isRecorded() && !isLibrarys()) {
      Waits.join(frame, Completion.UNKNOWN);
    }
  }

  /** Whether the running code's look at a complete future may add to its past. */
  public static boolean counts(Object future) {
    return mayAddToPast(future) && !isLibrarys();
  }

  /** Only woven code calls this. A try to complete a future has found it done if it has failed. */
  public static boolean afterTry(Object future, @Nullable Object unused, boolean succeeded) {
    return succeeded || lost(future, false);
  }

  /** The same for a try to cancel it. */
  public static boolean afterTry(Object future, boolean unused, boolean succeeded) {
    return succeeded || lost(future, false);
  }

  /** The same as {@link #afterTry} where the answer is left to the method's caller. */
  public static boolean beforeReturningTry(
      Object future, @Nullable Object unused, boolean succeeded) {
    return succeeded || lost(future, true);
  }

  public static boolean beforeReturningTry(Object future, boolean unused, boolean succeeded) {
    return succeeded || lost(future, true);
  }

  /** Returns false, as the try has. */
  private static boolean lost(Object future, boolean isReturned) {
    try {
      boolean isJdks =
          future instanceof CompletableFuture
              || future instanceof FutureTask
              || future instanceof ForkJoinTask;
      boolean isGuavas = !isJdks && future instanceof Future && future instanceof Noted;
      boolean isScalas = future instanceof AtomicReference && future instanceof Noted;
      // One of Guava's refuses a result while it waits for another future's.
      if ((isJdks || isScalas || (isGuavas && Outcomes.isDone((Future<?>) future)))
          && mayAddToPast(future)) {
        Use use = isReturned ? TryAnswers.ofCallers() : Use.HEEDED;
        if (use == Use.UNKNOWN) {
          Waits.follow(Frames.current().top(), Completion.unknownNow());
        } else if (use == Use.HEEDED && isGuavas) {
          GuavaFutures.follow((Noted) future);
        } else if (use == Use.HEEDED) {
          follow(future);
        }
      }
    } catch (Throwable failure) {
      Frames.hookFailed(failure);
    }
    return false;
  }

  private static boolean mayAddToPast(Object future) {
    Object note = Outcomes.get(future);
    if (note == null
        ? !Outcomes.needsNote(future)
        : note == Outcomes.NO_PAST
            || (note instanceof SetUp && !Outcomes.hasCanceller(future))
            || (note instanceof Completion sends && sends.pastless)) {
      return false;
    }
    Frame frame = Frames.current().top();
    return !frame.stack.isLooking
        && frame.isRecorded()
        && !OwnFutures.isPutOffHere(note)
        && !(note instanceof Completion sends && Waits.hasTaken(frame, sends));
  }

  /** Call it if the look {@link #counts}. */
  public static void follow(Object future) {
    Frame frame = Frames.current().top();
    boolean made = Waits.isMadeIn(frame, future);
    for (Completion send = Outcomes.of(future); send != null; send = send.also) {
      if (send.hasPast()
          && !Waits.follows(frame, send)
          && Waits.isNews(frame, send.record, send.tick, made)) {
        Waits.receive(frame, BuiltIn.COMPLETION, send.record, send.tick, "", made);
      }
    }
  }

  private static boolean isLibrarys() {
    return Callers.walk(
        frames ->
            frames
                .dropWhile(frame -> !METHODS.contains(frame.getMethodName()))
                .dropWhile(Looks::passesOn)
                .findFirst()
                .map(frame -> Whose.of(frame.getDeclaringClass()) == Whose.LISTED)
                .orElse(true));
  }

  private static boolean passesOn(StackFrame frame) {
    return Whose.of(frame.getDeclaringClass()) == Whose.LISTED
        && (METHODS.contains(frame.getMethodName())
            || Framework.startsWithAny(frame.getClassName(), REFLECTION));
  }
}
