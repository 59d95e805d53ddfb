package io.causeline.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/** Runs the gate's command, and knows the agents' processes of its JVMs by a mark they inherit. */
final class GatedJvms {
  private static final String MARK = "CAUSELINE_GATE";
  private static final String CALLERS = "CAUSELINE_CALLERS_";
  private static final String SENDER = "io.causeline.recorder.Shipper";

  private final String token = UUID.randomUUID().toString();

  /** Every JVM reads this variable, so the agent also reaches those that a build tool forks. */
  int run(List<String> command, AgentFlag agent) throws IOException, InterruptedException {
    ProcessBuilder builder = new ProcessBuilder(command).inheritIO();
    builder.environment().put(MARK, token);
    // The launcher has set aside the caller's locale and JVM options. An empty one was not set.
    for (Map.Entry<String, String> aside : System.getenv().entrySet()) {
      if (aside.getKey().startsWith(CALLERS)) {
        builder.environment().remove(aside.getKey());
        builder
            .environment()
            .compute(
                aside.getKey().substring(CALLERS.length()),
                (name, own) -> aside.getValue().isEmpty() ? null : aside.getValue());
      }
    }
    builder
        .environment()
        .merge("JAVA_TOOL_OPTIONS", "\"" + agent + "\"", (own, flag) -> own + " " + flag);
    return builder.start().waitFor();
  }

  /** Whether an agent's process still runs. The monitor knows none that has yet to connect. */
  boolean maySendMore() {
    return ProcessHandle.allProcesses()
        .anyMatch(
            process ->
                read(process, "cmdline").contains(SENDER)
                    && read(process, "environ").contains(token));
  }

  private static String read(ProcessHandle process, String file) {
    try {
      return Files.readString(Path.of("/proc", String.valueOf(process.pid()), file), ISO_8859_1);
    } catch (IOException endedOrAnotherUsers) {
      return "";
    }
  }
}
