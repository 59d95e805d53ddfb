package io.causeline.recorder.launch;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Tells the agent's process from the application's own children. */
public final class OwnProcess {
  /** Linux gives this number to the PID namespace that it boots in. */
  private static final String HOST_PIDS = "pid:[4026531836]";

  private static @Nullable ProcessHandle latest;

  private OwnProcess() {}

  /** Under the lock, nobody can list the process before it is known for the agent's. */
  static synchronized Process start(ProcessBuilder command) throws IOException {
    Process started = command.start();
    latest = started.toHandle();
    return started;
  }

  /** Whether it can outlive this JVM. A container's PID namespace ends with its first process. */
  static boolean mayOutliveJvm() {
    try {
      return Files.readSymbolicLink(Path.of("/proc/self/ns/pid")).toString().equals(HOST_PIDS);
    } catch (IOException | UnsupportedOperationException unknown) {
      return false;
    }
  }

  public static synchronized boolean is(ProcessHandle process) {
    return process.equals(latest);
  }
}
