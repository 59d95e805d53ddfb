package io.causeline.recorder.shipper;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Moves this process's sender into Linux's idle scheduling class, and back. There it runs only on a
 * core that nothing else wants, and Linux takes that core for free when it places a waking thread.
 * Java has no call for this, so {@code chrt} does it.
 *
 * <p>Any thread may enter the class, but to leave it takes {@code CAP_SYS_NICE} or a limit on
 * niceness of 20. Without that a saturated node would ship nothing, so the class is not used.
 */
public final class IdleClass implements Priority.Scheduler {
  private static final Path THREADS = Path.of("/proc/self/task");

  /** Linux keeps 15 characters of a thread's name. */
  private static final String SENDER = Sender.THREAD_NAME.substring(0, 15);

  /** The place of the policy among the fields of {@code stat} that follow the name. */
  private static final int POLICY_FIELD = 38;

  private static final String USUAL_POLICY = "0";

  /** Enters the class and leaves it again. On a saturated machine it may take seconds to end. */
  private @Nullable Process trial;

  private boolean tried;

  @Override
  public boolean lower() {
    try {
      if (!tried) {
        tried = true;
        // A policy that the operator chose is left alone.
        if (policyOf(Path.of("/proc/self")).equals(USUAL_POLICY) && raise()) {
          trial = chrt("-i", "0", "chrt", "-o", "0", "true");
        }
      }
      if (trial == null || trial.isAlive() || trial.exitValue() != 0) {
        return false;
      }
      String sender = senderThread();
      return sender != null && succeeds("-i", "-p", "0", sender);
    } catch (IOException noChrtOrNotLinux) {
      return false;
    }
  }

  /** Raises every thread, since those that the sender has started are in its class. */
  @Override
  public boolean raise() {
    return succeeds("-a", "-o", "-p", "0", Long.toString(ProcessHandle.current().pid()));
  }

  /** The number of the scheduling policy of a process or a thread, given its folder. */
  static String policyOf(Path folder) throws IOException {
    String stat = Files.readString(folder.resolve("stat"));
    return stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[POLICY_FIELD];
  }

  private static @Nullable String senderThread() throws IOException {
    try (var threads = Files.newDirectoryStream(THREADS)) {
      for (Path thread : threads) {
        if (Files.readString(thread.resolve("comm")).startsWith(SENDER)) {
          return thread.getFileName().toString();
        }
      }
    }
    return null;
  }

  private static boolean succeeds(String... arguments) {
    try {
      return chrt(arguments).waitFor() == 0;
    } catch (IOException | InterruptedException noChrtOrNoRoom) {
      return false;
    }
  }

  private static Process chrt(String... arguments) throws IOException {
    List<String> command = new ArrayList<>(List.of("chrt"));
    command.addAll(List.of(arguments));
    return new ProcessBuilder(command)
        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
        .redirectError(ProcessBuilder.Redirect.DISCARD)
        .start();
  }
}
