package io.causeline.recorder.base;

import java.security.AccessController;
import java.security.PrivilegedAction;

/**
 * Runs reflection and the like with the agent's own permissions. Under a security manager a hook
 * has only those of its thread, which may be none, and what it learns is kept for all threads.
 */
@SuppressWarnings("removal")
public final class Privileged {
  private Privileged() {}

  public static <T> T get(PrivilegedAction<T> work) {
    return AccessController.doPrivileged(work);
  }

  public static void run(Runnable work) {
    get(
        () -> {
          work.run();
          return work;
        });
  }
}
