package io.causeline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.cli.terminal.Exit;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class AgentCheckIT {
  private static final Path APPLICATION = Path.of("target/causeline/demo/causeline-dispatch.jar");

  @TempDir Path folder;

  @Test
  void findsTheFrameworkInAJarInsideAJar() throws Exception {
    try (var outer =
        FileSystems.newFileSystem(folder.resolve("a \"b\".jar"), Map.of("create", true))) {
      Files.copy(APPLICATION, outer.getPath("inner.jar"));
      Files.createDirectory(outer.getPath("kafka"));
      Files.writeString(outer.getPath("kafka/kafka-version.properties"), "version=9.0.0");
    }

    assertThat(Packaged.run("agent-check", "--classpath", folder + "/*").succeeded())
        .containsPattern("Pekko 1.* for Scala 2.13: actors, .*sharding")
        .contains("kafka-clients 9.0.0: order through it is unknown", "would be recorded");
  }

  @Test
  void saysWhyANodeWouldBeAGap() throws Exception {
    Files.writeString(
        folder.resolve("application.conf"),
        "modern = off, pekko.remote.artery.enabled = ${modern}, other = ${NOT_SET}");

    var classic = Packaged.run("agent-check", "--classpath", folder + ":" + APPLICATION);
    var none = Packaged.run("agent-check", "--classpath", folder, "--json");

    assertThat(List.of(classic.exit(), none.exit())).containsOnly(Exit.FAILED);
    assertThat(classic.out()).contains("classic remoting", "would be a gap");
    assertThat(none.out()).contains("\"recorded\":false", "neither Pekko nor Akka");
  }

  @Test
  void namesAScalaThatIsTooOld() throws Exception {
    Files.writeString(folder.resolve("library.properties"), "version.number=2.12.20");

    var old = Packaged.run("agent-check", "--classpath", folder + ":" + APPLICATION);

    assertThat(old.exit()).isEqualTo(Exit.FAILED);
    assertThat(old.out()).contains("for Scala 2.12 is not supported; use its build for 2.13");
  }

  @Test
  void badInputIsNoVerdict() throws Exception {
    Path text = Files.writeString(folder.resolve("text.jar"), "no jar");

    var broken = Packaged.run("agent-check", "--classpath", text);
    var missing = Packaged.run("agent-check", "--classpath", folder.resolve("lib/*"));

    assertThat(List.of(broken.exit(), missing.exit())).containsOnly(Exit.BAD_INPUT);
    assertThat(broken.err()).contains("text.jar is not a jar");
    assertThat(missing.err()).contains("lib: no such file");
  }
}
