package io.causeline.agent.effects;

import io.causeline.agent.trace.code.Callers;
import io.causeline.agent.trace.code.Whose;
import io.causeline.agent.trace.core.Completion;
import io.causeline.agent.trace.core.Continuation;
import io.causeline.agent.trace.core.Folds;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.trace.core.Frames;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The part of a fiber's past that the end of its parent, scope or supervisor is sure to follow.
 * Such an end interrupts the fiber. So a wait that can be interrupted is left out, and so is what
 * the fiber does only if that wait has ended by itself.
 */
final class Deeds implements Continuation.Witness {
  /** Who records the next wait. */
  enum Waiter {
    /** The application's code, or the library's, which reads a future that is complete already. */
    ANYBODY,
    FIBER,
    /** An end of its own takes the deeds of its members. */
    GROUP
  }

  private final BooleanSupplier isInterruptible;
  private volatile @Nullable Completion past;

  /** Whether the fiber's past as it is now has yet to take the place of that. */
  private boolean isDue;

  /** Whether it has had a wait that could have been interrupted. */
  private boolean hasWaited;

  private Waiter waiter = Waiter.ANYBODY;

  /** A new fiber has its maker's, since it may end a scope in that one's place. */
  Deeds(BooleanSupplier isInterruptible) {
    this.isInterruptible = isInterruptible;
    Deeds makers = in(Frames.current().top());
    past = makers == null ? null : makers.soFar();
  }

  /** Those of the fiber whose run this frame is, if it has any. */
  static @Nullable Deeds in(Frame frame) {
    return frame.continuation.witness instanceof Deeds deeds ? deeds : null;
  }

  @Override
  public void beforeAct() {
    isDue |= !hasWaited || !isInterruptible.getAsBoolean();
  }

  @Override
  public void beforeWait() {
    if (waiter == Waiter.GROUP) {
      return;
    } else if (isInterruptible.getAsBoolean() && (waiter == Waiter.FIBER || isLibraryReading())) {
      var unused = soFar();
      hasWaited = true;
    } else {
      isDue = true;
    }
  }

  /** Notes that a new run has begun with a wait's result. */
  void afterWait() {
    boolean mayHaveBeenCut = isInterruptible.getAsBoolean();
    hasWaited |= mayHaveBeenCut;
    isDue |= !mayHaveBeenCut;
  }

  /** The application's own blocking call cannot be interrupted. */
  private static boolean isLibraryReading() {
    return Callers.first(
            type ->
                Whose.of(type) != Whose.LISTED
                    || type.getName().startsWith("zio.")
                    || type.getName().startsWith("cats."))
        .filter(type -> Whose.of(type) == Whose.LISTED)
        .isPresent();
  }

  /** Runs something that records waits of this kind, for the fiber of this frame if it has one. */
  static void waitAs(Waiter waiter, Frame frame, Runnable waits) {
    Deeds deeds = in(frame);
    if (deeds == null) {
      waits.run();
      return;
    }
    Waiter outer = deeds.waiter;
    deeds.waiter = waiter;
    try {
      waits.run();
    } finally {
      deeds.waiter = outer;
    }
  }

  /** Call it from the fiber's own run. */
  @Nullable Completion soFar() {
    if (isDue) {
      isDue = false;
      past = Results.ownPast();
    }
    return past;
  }

  /** As of the end of its latest run. */
  @Nullable Completion saved() {
    return past;
  }

  /** Adds those of fibers that have ended under it. After a wait, they would bring that along. */
  void add(@Nullable Completion others) {
    if (!hasWaited) {
      past = Folds.shorten(Completion.both(others, past), null);
    }
  }
}
