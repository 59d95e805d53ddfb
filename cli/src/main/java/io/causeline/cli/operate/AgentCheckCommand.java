package io.causeline.cli.operate;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.causeline.api.Refusal;
import io.causeline.cli.cluster.Home;
import io.causeline.cli.terminal.Exit;
import io.causeline.cli.terminal.Out;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "agent-check",
    description = {
      "Say before a deploy what the agent would record. Exits 1 if the node would be a gap.",
      "It runs the framework under the agent, but none of the application, and needs no monitor."
    })
public final class AgentCheckCommand implements Callable<Integer> {
  private static final int JDK_LEAST = 17;

  /** As the agent's {@code DryRun} exits. */
  private static final int WOULD_BE_A_GAP = 3;

  private static final Pattern JDK_VERSION =
      Pattern.compile("java\\.specification\\.version = (?:1\\.)?(\\d{1,4})");

  @Option(
      names = {"--classpath", "-cp"},
      paramLabel = "PATH",
      required = true,
      description =
          "The application's jars and folders, as for 'java -cp'. Jars inside them count.")
  String classpath;

  @Option(
      names = "--java",
      paramLabel = "FILE",
      description = "The application's 'java'. Default: this command's.")
  String java = Home.java();

  @Option(names = "--json", description = "Print one JSON object.")
  boolean json;

  /** {@code findings} says what would be recorded, or else why nothing would. */
  record Answer(boolean recorded, int jdk, List<String> findings) {}

  private record Run(int exit, String out, String errors) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    Answer answer;
    try (ApplicationJars jars = new ApplicationJars()) {
      jars.add(classpath);
      answer = check(jars);
    }
    if (json) {
      Out.json(answer);
    } else {
      answer.findings().forEach(Out::line);
      Out.line(
          "On JDK %d, this node would be %s"
              .formatted(answer.jdk(), answer.recorded() ? "recorded" : "a gap"));
    }
    return answer.recorded() ? Exit.OK : Exit.FAILED;
  }

  private Answer check(ApplicationJars jars) throws IOException, InterruptedException {
    Matcher version =
        JDK_VERSION.matcher(run(jars, "-XshowSettings:properties", "-version").errors());
    if (!version.find()) {
      throw Refusal.badInput(java + " is not a Java launcher");
    }
    int jdk = Integer.parseInt(version.group(1));
    if (jdk < JDK_LEAST) {
      return new Answer(false, jdk, List.of("the agent needs JDK " + JDK_LEAST + " or later"));
    }
    String agent = "-javaagent:" + Home.agentJar() + "=dry-run";
    Run run =
        run(jars, "-XX:TieredStopAtLevel=1", agent, jars.asArgument(), "io.causeline.agent.DryRun");
    if (run.exit() != 0 && run.exit() != WOULD_BE_A_GAP) {
      throw Refusal.unavailable("the check could not be made:\n" + run.out() + run.errors());
    }
    return new Answer(run.exit() == 0, jdk, run.out().lines().toList());
  }

  private Run run(ApplicationJars jars, String... arguments)
      throws IOException, InterruptedException {
    var command = new ProcessBuilder(Stream.concat(Stream.of(java), Stream.of(arguments)).toList());
    // In the application's container these attach the real agent, which would join the cluster.
    command
        .environment()
        .keySet()
        .removeAll(Set.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS"));
    Process process = command.redirectError(jars.scratchFile().toFile()).start();
    process.getOutputStream().close();
    String out = new String(process.getInputStream().readAllBytes(), UTF_8);
    return new Run(
        process.waitFor(), out, new String(Files.readAllBytes(jars.scratchFile()), UTF_8));
  }
}
