package io.causeline.recorder;

import org.jspecify.annotations.Nullable;

/**
 * Stands in as the actor of a thread's records.
 *
 * <p>A {@code through} passes what a thread does for a request, which begins with the read of a
 * crossing. That read may be older than all records that are kept, so each record's role says if
 * there was none. For this a thread has two stand-ins.
 */
public final class ThreadState extends ActorState {
  /** Serves from the first read on, and wherever there may have been one. */
  private final ThreadState afterRead;

  private ThreadState(String name, @Nullable ActorState giver, @Nullable ThreadState afterRead) {
    super(null, name, AppliedPlan.THREAD, () -> "");
    setParent(giver);
    this.afterRead = afterRead == null ? this : afterRead;
  }

  /**
   * The stand-in for a strand that follows no read.
   *
   * @param giver the actor whose long task the thread goes on with, if any
   */
  static ThreadState of(String name, @Nullable ActorState giver) {
    return new ThreadState(name, giver, new ThreadState(name, giver, null));
  }

  /** Who goes on after a read. An actor stays itself. */
  static ActorState afterRead(ActorState actor) {
    return actor instanceof ThreadState thread ? thread.afterRead : actor;
  }

  @SuppressWarnings("ReferenceEquality")
  public static boolean followsNoRead(ActorState actor) {
    return actor instanceof ThreadState thread && thread.afterRead != thread;
  }
}
