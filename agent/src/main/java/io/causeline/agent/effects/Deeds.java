package io.causeline.agent.effects;

import io.causeline.agent.trace.code.Callers;
import io.causeline.agent.trace.code.Whose;
import io.causeline.agent.trace.core.Completion;
import io.causeline.agent.trace.core.Continuation;
import io.causeline.agent.trace.core.Folds;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.trace.core.Frames;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What a fiber of ZIO has done, as against what it has only waited for. A parent's or a scope's end
 * would have interrupted such a wait. So it promises that the fiber does nothing more, and not that
 * the answer has come.
 */
final class Deeds implements BooleanSupplier {
  /** The bit of a fiber's flags that says that it can be interrupted. */
  private static final int INTERRUPTIBLE = 1;

  private final IntSupplier flags;

  /** Its past after its latest send, or its latest wait that could not be interrupted. */
  private volatile @Nullable Completion past;

  /** A new fiber has its maker's, since it may end a scope in that one's place. */
  Deeds(IntSupplier flags) {
    this.flags = flags;
    Deeds makers = in(Frames.current().top());
    past = makers == null ? null : makers.soFar();
  }

  /** Those of the running fiber, if it has any and this frame is its own. */
  static @Nullable Deeds in(Frame frame) {
    return frame.continuation.isWaitInterruptible instanceof Deeds deeds ? deeds : null;
  }

  boolean isInterruptible() {
    return (flags.getAsInt() & INTERRUPTIBLE) != 0;
  }

  /**
   * Whether ZIO itself reads a future that was quick, where it would otherwise have suspended the
   * fiber. The application's own blocking call cannot be interrupted.
   */
  @Override
  public boolean getAsBoolean() {
    return isInterruptible()
        && Callers.first(
                type -> Whose.of(type) != Whose.LISTED || type.getName().startsWith("zio."))
            .filter(type -> Whose.of(type) == Whose.LISTED)
            .isPresent();
  }

  /** Call it from the fiber's own run. */
  @Nullable Completion soFar() {
    Continuation run = Frames.current().top().continuation;
    if (run.hasActed) {
      past = Results.ownPast();
      run.hasActed = false;
    }
    return past;
  }

  /** As of the end of its latest run. */
  @Nullable Completion saved() {
    return past;
  }

  /** Adds those of fibers that have ended under it. */
  void add(@Nullable Completion others) {
    past = Folds.shorten(Completion.both(others, past), null);
  }
}
