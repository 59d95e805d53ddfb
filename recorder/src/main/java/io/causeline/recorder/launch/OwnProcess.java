package io.causeline.recorder.launch;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Tells the agent's process from the application's own children. */
public final class OwnProcess {
  private static @Nullable ProcessHandle latest;

  private OwnProcess() {}

  /** Under the lock, nobody can list the process before it is known for the agent's. */
  static synchronized Process start(ProcessBuilder command) throws IOException {
    Process started = command.start();
    latest = started.toHandle();
    return started;
  }

  public static synchronized boolean is(ProcessHandle process) {
    return process.equals(latest);
  }
}
