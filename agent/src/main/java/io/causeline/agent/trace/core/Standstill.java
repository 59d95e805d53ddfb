package io.causeline.agent.trace.core;

import io.causeline.agent.trace.Visit;
import io.causeline.recorder.base.Direct;
import io.causeline.recorder.base.Privileged;
import io.causeline.recorder.jit.DontInline;
import io.causeline.recorder.jit.ForceInline;
import io.causeline.wire.Stamp;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A thread's past, for as long as that does not change. A library's objects are noted with their
 * maker's. While it {@linkplain #holds holds}, the thread has no {@link Doubts}, and its writes to
 * those objects add nothing. That is nearly every write of a pipeline that runs in one turn.
 *
 * <p>Any other hook ends it, by asking for the thread's {@link Frames} or by going on in a frame
 * that it has kept. The next write then looks at the frame, and may find the same one to hold
 * again. See journal/decisions/short-path-for-pipelines.md.
 */
public final class Standstill {
  /** For tests: each use looks at the frame too, and a hook fails if the past has changed. */
  private static final boolean IS_CHECKED =
      Privileged.get(() -> Boolean.getBoolean("causeline.test.check-standstills"));

  /** Null for a thread whose writes leave none: an idle one, or one that runs the framework. */
  public final @Nullable Visit visit;

  /** The id of its thread while it holds, and otherwise 0. */
  long heldBy;

  Standstill(@Nullable Visit visit) {
    this.visit = visit;
  }

  /** Whether it is the running thread's, and nothing has ended it. */
  @ForceInline
  public boolean holds() {
    return Direct.ON && heldBy == Direct.threadId() && (!IS_CHECKED || check());
  }

  /** The same for one that is known to be the running thread's. */
  @ForceInline
  public boolean stillHolds() {
    return heldBy != 0 && (!IS_CHECKED || check());
  }

  /** The running thread's, if one holds. */
  @ForceInline
  public static @Nullable Standstill holding() {
    Frames stack = Frames.listed();
    Standstill held = stack == null ? null : stack.standstill;
    return IS_CHECKED && held != null && !held.check() ? null : held;
  }

  /** The running thread's past, which holds from now on if it can. Null if that is lost. */
  @DontInline
  public static @Nullable Standstill begin() {
    Frames stack = Frames.withLane();
    Frame frame = stack.isIdle() ? null : Frames.current().top();
    if (frame == null || frame.isFrameworks()) {
      return stack.hold(stack.withoutVisits());
    } else if (!frame.isRecorded()) {
      return null;
    }
    Doubts doubts = frame.doubts();
    Standstill own = doubts.standstill();
    // Lost records all look alike, so each write after one needs a date of its own.
    return doubts.pending() == null && doubts.ownRecord() >= Stamp.NONE ? stack.hold(own) : own;
  }

  /** The running frame's, if its writes can leave a visit. Call it only while this holds. */
  @ForceInline
  public @Nullable Doubts doubts() {
    return visit == null ? null : Objects.requireNonNull(Frames.listed()).top().doubts();
  }

  /** Whether the latest of these writes is its own. */
  public boolean heads(@Nullable Visit writes) {
    return visit != null && writes != null && writes.isBy(visit.turn(), visit.record());
  }

  /**
   * Whether no write leaves a visit for now, whatever its object. Call it only while this holds.
   */
  public boolean leavesNoVisit() {
    return visit == null || Objects.requireNonNull(doubts()).leavesNoVisit(visit.record());
  }

  @DontInline
  private boolean check() {
    if (begin() != this || heldBy == 0) {
      Frames.hookFailed(new IllegalStateException("a past has changed in a standstill"));
      return false;
    }
    return true;
  }
}
