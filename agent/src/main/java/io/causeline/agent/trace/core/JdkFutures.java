package io.causeline.agent.trace.core;

import io.causeline.agent.trace.Noted;
import io.causeline.recorder.ActorState;
import io.causeline.recorder.base.Privileged;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How the JDK's futures come to be completed. A future names its sources only while the JDK is
 * firing it, so it keeps none of them alive, and nobody has to search them later.
 */
public final class JdkFutures {
  /** A subclass may override or refuse every public way to read it. */
  private static final VarHandle RESULT = Privileged.get(() -> handleOf("result"));

  private static final VarHandle WAITERS = Privileged.get(() -> handleOf("stack"));

  private static final @Nullable Object NULL = resultOf(CompletableFuture.completedFuture(null));

  /** What a dependent future will come after besides its sources, and whose future it is. */
  private record Basis(@Nullable Completion callback, @Nullable ActorState owner) {}

  /** If the future completes now, it does so from these sources. */
  private record Attempt(@Nullable Basis basis, Object first, @Nullable Object second, Thread by) {
    boolean isReady() {
      return isDone(first) && (second == null || isDone(second));
    }

    @Nullable Completion resolve() {
      Completion sends = received(first, second);
      return basis == null
          ? sends
          : Folds.shorten(Completion.both(basis.callback, sends), basis.owner);
    }
  }

  private JdkFutures() {}

  /** Notes that the running code is about to complete a future. */
  public static void complete(Object future, @Nullable Object result) {
    Frame frame = Frames.current().top();
    Noted noted = Outcomes.noted(future);
    frame.continuation.beforeCompleting(future);
    if (!OwnFutures.wouldSettle(frame, noted)
        || WAITERS.getVolatile(future) != null
        || !OwnFutures.completeLater(frame, noted)) {
      note(future, Completion.send(frame, result));
    }
  }

  /** Notes that the running code is about to set a future's result, whether it has one or not. */
  public static void overwrite(Object future, @Nullable Object result) {
    Frame frame = Frames.current().top();
    frame.continuation.beforeCompleting(future);
    Outcomes.noted(future).causelineNote(Completion.send(frame, result));
  }

  /** Notes that the JDK fires a dependent future, which lasts until {@link #fired}. */
  public static void fire(Object dependent, Object first, @Nullable Object second) {
    note(dependent, new Attempt(null, first, second, Thread.currentThread()));
  }

  /** The same for a callback on two sources, which the JDK passes by if either has failed. */
  public static void fireFor(
      @Nullable ActorState owner, Object dependent, Object first, Object second) {
    note(dependent, new Attempt(new Basis(null, owner), first, second, Thread.currentThread()));
  }

  /** Lets go of the sources of a future that this thread has fired. */
  public static void fired(Object dependent) {
    if (Outcomes.get(dependent) instanceof Attempt attempt
        && attempt.by == Thread.currentThread()) {
      Object lasting = isDone(dependent) ? Outcomes.noteFor(attempt.resolve()) : attempt.basis;
      Outcomes.noted(dependent).causelineSwap(attempt, lasting);
    }
  }

  /** Notes that a future's callback runs, so that its sources alone do not complete it. */
  public static void callBack(Object dependent) {
    if (Outcomes.get(dependent) instanceof Attempt attempt) {
      Outcomes.noted(dependent).causelineSwap(attempt, null);
    }
  }

  /** The note for a future that goes on to wait for the one that its callback has returned. */
  public static Object composed(Completion callback, @Nullable ActorState owner, Object returned) {
    return new Attempt(new Basis(callback, owner), returned, null, Thread.currentThread());
  }

  /** Notes the outcome of a callback that ran before its future was handed to anybody. */
  public static void lead(Object dependent, Object outcome) {
    Noted noted = Outcomes.noted(dependent);
    if (!noted.causelineSwap(null, outcome) && outcome instanceof Attempt attempt) {
      // The returned future has fired this one meanwhile.
      noted.causelineNote(Outcomes.noteFor(attempt.resolve()));
    }
    fired(dependent);
  }

  /** Notes the sources of a new future, if it was complete at once and so was never fired. */
  public static void derive(
      Object dependent, Object first, @Nullable Object second, @Nullable ActorState owner) {
    if (isUnexplained(dependent)) {
      explain(dependent, Folds.shorten(received(first, second), owner));
    }
  }

  /** The same for a future that stands for all of some of these. */
  public static void deriveFromAll(Object dependent, Object[] sources, int from, int through) {
    if (isUnexplained(dependent)) {
      Completion all = null;
      for (int at = from; at <= through; at++) {
        all = Completion.parts(completionOfSource(sources[at]), all);
      }
      explain(dependent, all);
    }
  }

  /**
   * The same for a future that stands for any of these. The JDK takes the first that is complete.
   *
   * @param earlier the first that was complete just before the JDK looked
   */
  public static void deriveFromAny(Object dependent, Object[] sources, @Nullable Object earlier) {
    if (isUnexplained(dependent)) {
      Object first = firstDone(sources);
      Object taken = first == earlier ? first : onlyPossible(dependent, sources);
      explain(dependent, completionOfSource(taken));
    }
  }

  /** Notes that the running code has made this future of many others. */
  public static void gather(Object all) {
    Basis basis = new Basis(null, Frames.current().top().owner());
    Noted noted = Outcomes.noted(all);
    Object old;
    Object note;
    do {
      old = noted.causelineOutcome();
      note =
          old instanceof Completion sends
              ? Folds.shorten(sends, basis.owner)
              : old instanceof Attempt attempt
                  ? new Attempt(basis, attempt.first, attempt.second, attempt.by)
                  : old == Outcomes.NO_PAST ? old : basis;
    } while (!noted.causelineSwap(old, note));
  }

  public static @Nullable Object firstDone(@Nullable Object[] futures) {
    for (Object future : futures) {
      if (isDone(future)) {
        return future;
      }
    }
    return null;
  }

  /** Every send that a complete future's result came from. Null if it was born complete. */
  static @Nullable Completion completionOf(Object done) {
    Object note = OwnFutures.lastingNote(done);
    if (note instanceof Attempt attempt) {
      Completion found = attempt.resolve();
      Outcomes.noted(done).causelineSwap(attempt, Outcomes.noteFor(found));
      return found;
    }
    return Outcomes.meaningOf(done, note);
  }

  /** Every send that the results of one or two sources came from. */
  private static @Nullable Completion received(Object first, @Nullable Object second) {
    Completion sends = completionOfSource(first);
    return second == null ? sends : Completion.parts(sends, completionOfSource(second));
  }

  /** The same for a callback, which may be given their values. */
  public static @Nullable Completion inputsOf(
      Object first, @Nullable Object second, boolean given) {
    Completion one = completionOfSource(first);
    Completion other = second == null ? null : completionOfSource(second);
    if (!given) {
      return Completion.withoutValues(one, other);
    }
    return second == null ? one : Completion.arguments(one, other);
  }

  public static boolean isDone(@Nullable Object stage) {
    return resultOf(stage) != null;
  }

  public static boolean holds(@Nullable Object stage, @Nullable Object value) {
    return resultOf(stage) == (value == null ? NULL : value);
  }

  /** The value of a future that has one which is not null; otherwise the JDK's own stand-in. */
  private static @Nullable Object resultOf(@Nullable Object stage) {
    return stage instanceof CompletableFuture<?> future ? RESULT.getVolatile(future) : null;
  }

  /** Notes a completion or an attempt, unless another thread is ahead. */
  public static void note(Object future, Object outcome) {
    Noted noted = Outcomes.noted(future);
    Object old;
    Object note;
    do {
      old = noted.causelineOutcome();
      boolean raced = isRival(old, outcome);
      if (raced ? Outcomes.awaitRival(future, JdkFutures::isDone) : isDone(future)) {
        return;
      }
      note = raced ? Outcomes.against(old, outcome) : withBasisOf(old, outcome);
    } while (!noted.causelineSwap(old, note));
  }

  private static boolean isRival(@Nullable Object old, Object outcome) {
    if (outcome instanceof Attempt mine
        && (!mine.isReady() || (old instanceof Attempt other && other.first == mine.first))) {
      return false;
    }
    return old instanceof Completion || (old instanceof Attempt attempt && attempt.isReady());
  }

  private static Object withBasisOf(@Nullable Object old, Object outcome) {
    if (!(outcome instanceof Attempt mine)) {
      return outcome;
    } else if (old instanceof Completion) {
      return old;
    }
    Object basis = old instanceof Attempt other ? other.basis : old;
    return basis instanceof Basis kept
        ? new Attempt(kept, mine.first, mine.second, mine.by)
        : outcome;
  }

  private static void explain(Object future, @Nullable Completion sends) {
    Outcomes.noted(future).causelineSwap(null, Outcomes.noteFor(sends));
  }

  private static boolean isUnexplained(Object future) {
    return isDone(future) && Outcomes.get(future) == null;
  }

  /** The JDK waits for another kind of stage by way of a future that the agent does not see. */
  private static @Nullable Completion completionOfSource(@Nullable Object source) {
    return source != null && isDone(source) ? completionOf(source) : Completion.UNKNOWN;
  }

  /** Null unless all sources but one are incomplete, or have another value than the dependent. */
  private static @Nullable Object onlyPossible(Object dependent, Object[] sources) {
    Object value = resultOf(dependent);
    List<Object> done = Stream.of(sources).filter(JdkFutures::isDone).toList();
    if (done.size() > 1 && !((CompletableFuture<?>) dependent).isCompletedExceptionally()) {
      done = done.stream().filter(source -> resultOf(source) == value).toList();
    }
    return done.size() == 1 ? done.get(0) : null;
  }

  private static VarHandle handleOf(String field) {
    try {
      return MethodHandles.privateLookupIn(CompletableFuture.class, MethodHandles.lookup())
          .unreflectVarHandle(CompletableFuture.class.getDeclaredField(field));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(field, e);
    }
  }
}
