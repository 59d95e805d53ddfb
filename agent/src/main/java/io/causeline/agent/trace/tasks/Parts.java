package io.causeline.agent.trace.tasks;

import io.causeline.agent.trace.IdentityTable;
import io.causeline.agent.trace.core.Completion;
import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.core.Outcomes;
import io.causeline.agent.trace.core.Waits;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;

/**
 * Tasks that count their parts down, and do not join them: a {@code CountedCompleter}, as in a
 * parallel stream, and an {@code invokeAny} whose tasks fail. Whoever finds the count at zero comes
 * after all who lowered it.
 */
public final class Parts {
  private static final IdentityTable<Completion> ENDS = new IdentityTable<>();

  private Parts() {}

  /** Notes that the running code is about to lower a task's count. */
  public static void end(Object whole) {
    Completion past = Frames.isThreadIdle() ? null : Frames.current().top().pastSoFar();
    if (past != null) {
      ENDS.update(whole, earlier -> Completion.both(past, earlier));
    }
  }

  /** Notes that the running code has read a task's count, and returns that. It cannot fail. */
  public static int counted(Object whole, int pending) {
    try {
      Completion ends = pending == 0 ? endsOf(whole) : null;
      if (ends != null) {
        Waits.follow(Frames.current().top(), ends);
      }
    } catch (Throwable failure) {
      Frames.hookFailed(failure);
    }
    return pending;
  }

  /** The same work, whose failure is the {@link #end} of a part. */
  public static Callable<?> endingOnFailure(Object whole, Callable<?> work) {
    return () -> {
      try {
        return work.call();
      } catch (Throwable thrown) {
        try {
          end(whole);
        } catch (Throwable failure) {
          Frames.hookFailed(failure);
        }
        throw thrown;
      }
    };
  }

  /** Notes that a task fails because all of its parts have. */
  public static void failAll(Object whole) {
    Completion ends = endsOf(whole);
    if (ends != null) {
      Outcomes.noted(whole).causelineNote(ends);
    }
  }

  /** Notes that a task is to run again, so that a wait for it is none for its earlier parts. */
  public static void forgetRun(Object whole) {
    if (Outcomes.get(whole) instanceof Completion earlier) {
      Outcomes.noted(whole).causelineSwap(earlier, null);
    }
    if (endsOf(whole) != null) {
      ENDS.update(whole, earlier -> null);
    }
  }

  private static @Nullable Completion endsOf(Object whole) {
    return ENDS.isEmpty() ? null : ENDS.get(whole);
  }
}
