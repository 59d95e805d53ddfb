package io.causeline.recorder;

import org.jspecify.annotations.Nullable;

/** What one thread is doing. Belongs to that thread, and serves any number of recorders. */
public final class Context {
  /** Saves what the thread is doing and leaves it doing nothing. Calls nest. */
  public void push() {}

  /** Goes back to what the matching {@link #push} saved. */
  public void pop() {}

  /** The actor that is running, or that owns the running continuation; null on a root thread. */
  public @Nullable ActorState actor() {
    return null;
  }

  /** The first long of the stamp that the last send or mark left. */
  public long stampId() {
    return 0;
  }

  /** The second long of that stamp. */
  public long stampBits() {
    return 0;
  }
}
