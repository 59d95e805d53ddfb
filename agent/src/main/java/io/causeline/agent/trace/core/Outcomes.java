package io.causeline.agent.trace.core;

import io.causeline.agent.trace.IdentityTable;
import io.causeline.agent.trace.Noted;
import io.causeline.recorder.jit.ForceInline;
import java.lang.invoke.CallSite;
import java.lang.invoke.ConstantCallSite;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.invoke.VarHandle;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What the agent has noted about each future: its {@link Completion}, or where to find that. */
public final class Outcomes {
  public static final String FIELD = "causelineOutcome";

  /** In place of a maker. It spares a mailbox a look-up each time that it is scheduled. */
  public static final long BY_A_LIBRARY = -1;

  /** The note of a future that was seen to get a result with no past, such as a constant's. */
  public static final Object NO_PAST = new Object();

  /** Some tens of microseconds. A rival needs a few instructions, unless it has lost its core. */
  private static final int SPINS_MAX = 1000;

  /** For the JDK's futures, when their class was loaded too early to be given the fields. */
  private static final IdentityTable<Beside> TABLE = new IdentityTable<>();

  /** Who has cancelled a task. Its own note still holds its set-up. */
  private static final IdentityTable<Completion> CANCELLERS = new IdentityTable<>();

  /** The fields that such a future lacks. */
  private static final class Beside implements Noted {
    private final AtomicReference<@Nullable Object> outcome = new AtomicReference<>();
    private long maker;

    @Override
    public @Nullable Object causelineOutcome() {
      return outcome.get();
    }

    @Override
    public boolean causelineSwap(@Nullable Object expected, @Nullable Object note) {
      return outcome.compareAndSet(expected, note);
    }

    @Override
    public void causelineNote(@Nullable Object note) {
      outcome.set(note);
    }

    @Override
    public long causelineMaker() {
      return maker;
    }

    @Override
    public void causelineMadeBy(long turn) {
      maker = turn;
    }
  }

  private Outcomes() {}

  /** Links a woven class's access to its field. The call's name is that of the access mode. */
  public static CallSite link(MethodHandles.Lookup woven, String mode, MethodType type)
      throws ReflectiveOperationException {
    VarHandle field = woven.findVarHandle(woven.lookupClass(), FIELD, Object.class);
    return new ConstantCallSite(
        field.toMethodHandle(VarHandle.AccessMode.valueFromMethodName(mode)).asType(type));
  }

  @ForceInline
  public static @Nullable Object get(Object future) {
    return future instanceof Noted own ? own.causelineOutcome() : getBeside(future);
  }

  @ForceInline
  public static Noted noted(Object future) {
    return future instanceof Noted own ? own : beside(future);
  }

  /** Lets a thread that is about to complete the future go first, and says whether it has. */
  static boolean awaitRival(Object future, Predicate<Object> isComplete) {
    for (int left = SPINS_MAX; left > 0 && !isComplete.test(future); left--) {
      Thread.onSpinWait();
    }
    return isComplete.test(future);
  }

  /** What to note of a future for which two threads race, when no hook can see which will win. */
  public static Completion against(@Nullable Object rival, Object own) {
    return rival instanceof Completion one
            && own instanceof Completion other
            && (one == other || (one.pastless && other.pastless))
        ? one
        : Completion.UNKNOWN;
  }

  static Object noteFor(@Nullable Completion sends) {
    return sends == null ? NO_PAST : sends;
  }

  /** What a complete future's note says. One that is missing means unknown. */
  public static @Nullable Completion meaningOf(Object future, @Nullable Object note) {
    if (note instanceof Completion sends) {
      return sends.undated ? dateNote(future, sends) : sends;
    }
    return note != NO_PAST && needsNote(future) ? Completion.UNKNOWN : null;
  }

  /** The future may be kept and read for ever, but its past grows no more. */
  private static Completion dateNote(Object future, Completion note) {
    Completion dated = note.dated();
    noted(future).causelineSwap(note, dated);
    return dated;
  }

  /** Notes a future that is made of a constant. */
  public static void bornComplete(Object future) {
    if (future instanceof Noted own) {
      own.causelineNote(NO_PAST);
    }
  }

  /** Whether a hook should have noted how this future came by its result. */
  public static boolean needsNote(Object future) {
    if (future instanceof CompletableFuture && future instanceof Noted) {
      return true;
    }
    Noted noted = future instanceof Noted own ? own : TABLE.isEmpty() ? null : TABLE.get(future);
    long maker = noted == null ? 0 : noted.causelineMaker();
    return maker > 0;
  }

  /** The agent's own look, which is no wait. */
  public static boolean isDone(Future<?> future) {
    return ask(future, Future::isDone);
  }

  private static boolean ask(Future<?> future, Predicate<Future<?>> question) {
    Frames stack = Frames.withLane();
    boolean wasLooking = stack.isLooking;
    stack.isLooking = true;
    try {
      return question.test(future);
    } finally {
      stack.isLooking = wasLooking;
    }
  }

  /** Null if the result of the future, which is complete, has no past. */
  public static @Nullable Completion of(Object future) {
    return future instanceof CompletableFuture
        ? JdkFutures.completionOf(future)
        : future instanceof AtomicReference ? Promises.completionOf(future) : ofTask(future);
  }

  /** Notes a call that is about to cancel a task, unless that ends first. */
  public static void cancel(Object task, Completion own) {
    CANCELLERS.update(task, rival -> rival == null ? own : against(rival, own));
  }

  public static boolean hasCanceller(Object task) {
    return !CANCELLERS.isEmpty() && CANCELLERS.get(task) != null;
  }

  /** A task that was cancelled has no result, and its end is that call. */
  private static @Nullable Completion ofTask(Object task) {
    Object note = get(task);
    if (hasCanceller(task) && ask((Future<?>) task, Future::isCancelled)) {
      return CANCELLERS.get(task);
    }
    return note instanceof Completion
            || (task instanceof Future<?> done && isDone(done) && !ask(done, Future::isCancelled))
        ? meaningOf(task, note)
        : null;
  }

  private static @Nullable Object getBeside(Object future) {
    Noted noted = TABLE.isEmpty() ? null : TABLE.get(future);
    return noted == null ? null : noted.causelineOutcome();
  }

  private static Noted beside(Object future) {
    return Objects.requireNonNull(TABLE.update(future, old -> old == null ? new Beside() : old));
  }
}
