package io.causeline.engine.host;

/**
 * Carries the engine's messages between monitors, and from a monitor to itself. It never waits, and
 * any thread may call it. A message may be lost or overtaken, but not changed.
 */
public interface Post {
  void toSliceOwner(String monitor, byte[] message);

  void toKeyOwner(String monitor, byte[] message);

  /** For the talk between archives, which must also reach a monitor that has no ledger. */
  default void toArchive(String monitor, byte[] message) {
    toSliceOwner(monitor, message);
  }

  /** Whether messages to a monitor are piling up, so that one which can be spared should be. */
  default boolean isBackedUp(String monitor) {
    return false;
  }
}
