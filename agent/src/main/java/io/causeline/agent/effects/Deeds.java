package io.causeline.agent.effects;

import io.causeline.agent.trace.code.Callers;
import io.causeline.agent.trace.code.Whose;
import io.causeline.agent.trace.core.Completion;
import io.causeline.agent.trace.core.Continuation;
import io.causeline.agent.trace.core.Folds;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.core.Pools;
import io.causeline.agent.trace.core.Waits;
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
    /** The application, which blocks until another effect has run. Nothing interrupts that. */
    BLOCKED,
    /** An end of its own takes the deeds of its members. */
    GROUP
  }

  private final BooleanSupplier isInterruptible;
  private volatile @Nullable Completion past;

  /** Whether the fiber's past as it is now has yet to take the place of that. */
  private boolean isDue;

  /** Whether it has had a wait that could have been interrupted. */
  private boolean hasWaited;

  /** Those of the children that it started before such a wait, and would interrupt in turn. */
  private Pools.@Nullable Work ofChildren;

  /** Its parent's {@link #ofChildren}, if it is one of those. */
  private volatile Pools.@Nullable Work ofSiblings;

  /** Whether its maker had had no such wait when it was made. */
  private final boolean isEarly;

  /** Whether it could have been interrupted at any of its sends or waits. */
  private volatile boolean wasInterruptible;

  private boolean wasLastWaitSure;

  /** Whether it has been interrupted, so that it is only running what nothing will cut short. */
  boolean isFinalizing;

  private Waiter waiter = Waiter.ANYBODY;

  /** A new fiber has its maker's, since it may end a scope in that one's place. */
  Deeds(BooleanSupplier isInterruptible) {
    this.isInterruptible = isInterruptible;
    Deeds makers = in(Frames.current().top());
    past = makers == null ? null : makers.soFar();
    isEarly = makers != null && !makers.hasWaited;
  }

  /** Those of the fiber whose run this frame is, if it has any. */
  static @Nullable Deeds in(Frame frame) {
    return frame.continuation.witness instanceof Deeds deeds ? deeds : null;
  }

  @Override
  public void beforeAct() {
    boolean mayBeCut = isInterruptible.getAsBoolean();
    isDue |= !hasWaited || !mayBeCut;
    if (mayBeCut && !wasInterruptible) {
      wasInterruptible = true;
    }
  }

  @Override
  public void beforeWait() {
    if (waiter == Waiter.GROUP) {
      return;
    } else if (waiter != Waiter.BLOCKED
        && isInterruptible.getAsBoolean()
        && (waiter == Waiter.FIBER || isLibraryReading())) {
      noteWait();
    } else {
      noteSureWait();
    }
  }

  /** Notes that a new run has begun with a wait's result. */
  void afterWait() {
    boolean mayHaveBeenCut = isInterruptible.getAsBoolean();
    hasWaited |= mayHaveBeenCut;
    if (!mayHaveBeenCut) {
      noteSureWait();
    }
  }

  private void noteWait() {
    var unused = soFar();
    hasWaited = true;
    wasLastWaitSure = false;
    wasInterruptible = true;
  }

  /**
   * Notes that the running code takes the result of a part of a parallel effect. ZIO does that
   * where it cannot be interrupted, but only after a wait that could have been, if the part could.
   */
  static void takePart(Deeds part, @Nullable Completion result) {
    Frame frame = Frames.current().top();
    Deeds own = in(frame);
    if (own == null
        || result == null
        || own.wasLastWaitSure
        || own.isFinalizing
        || !part.wasInterruptible) {
      Results.take(result);
      return;
    }
    own.noteWait();
    waitAs(Waiter.GROUP, frame, () -> Waits.join(frame, result));
    if (part.isEarly) {
      own.past = Folds.shorten(Completion.both(part.past, own.past), null);
    }
  }

  private void noteSureWait() {
    wasLastWaitSure = true;
    isDue = true;
    if (!hasWaited) {
      // A fiber that can never be interrupted would gather children for ever.
      ofChildren = null;
    }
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

  /** Notes a child that it has just started. Call it from its own run. */
  void adopt(Deeds child) {
    if (!hasWaited) {
      ofChildren = ofChildren == null ? new Pools.Work() : ofChildren;
      child.ofSiblings = ofChildren;
    }
  }

  /** The same with its children's, for a fiber whose own work is over. */
  @Nullable Completion inAll() {
    var unused = soFar();
    if (ofChildren != null) {
      past = Folds.shorten(Completion.both(ofChildren.fold(), past), null);
    }
    return past;
  }

  /** Notes that the fiber ends, and returns them all. */
  @Nullable Completion end() {
    Completion all = inAll();
    Pools.Work siblings = ofSiblings;
    if (siblings != null) {
      siblings.add(all);
    }
    ofChildren = null;
    ofSiblings = null;
    return all;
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
