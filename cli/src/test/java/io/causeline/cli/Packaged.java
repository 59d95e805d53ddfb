package io.causeline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.stream.Stream;

/** Runs the packaged command as a user does. */
final class Packaged {
  private static final Path COMMAND = Path.of("target/causeline/causeline").toAbsolutePath();

  /** What a finished command left behind. */
  record Result(int exit, String out, String err) {
    String succeeded() {
      assertThat(exit).as("%s%s", out, err).isZero();
      return out;
    }
  }

  private Packaged() {}

  static ProcessBuilder command(Object... arguments) {
    ProcessBuilder command =
        new ProcessBuilder(
            Stream.concat(Stream.of(COMMAND), Stream.of(arguments)).map(Object::toString).toList());
    // Five monitors' optimising compilers would take most of a small machine.
    command.environment().put("JDK_JAVA_OPTIONS", "-XX:TieredStopAtLevel=1");
    return command;
  }

  static Result run(Object... arguments) throws IOException, InterruptedException {
    return run(command(arguments));
  }

  static Result run(ProcessBuilder command) throws IOException, InterruptedException {
    Path out = Files.createTempFile("causeline", ".out");
    Path err = Files.createTempFile("causeline", ".err");
    Process process = command.redirectOutput(out.toFile()).redirectError(err.toFile()).start();
    try {
      return new Result(process.waitFor(), Files.readString(out), Files.readString(err));
    } finally {
      process.destroy();
      Files.delete(out);
      Files.delete(err);
    }
  }

  /** Waits for as long as the test's own timeout allows. */
  static void await(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(200);
    }
  }
}
