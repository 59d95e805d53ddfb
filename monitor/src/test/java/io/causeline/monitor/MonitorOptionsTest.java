package io.causeline.monitor;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class MonitorOptionsTest {
  @Test
  void compiledCodeHasItsRoomWithoutTheOptimiserToo() throws Exception {
    Process java =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                "@../cli/src/dist/monitor.options",
                "-Xmx64m",
                "-XX:+PrintFlagsFinal",
                "-version")
            .redirectErrorStream(true)
            .start();

    assertThat(new String(java.getInputStream().readAllBytes(), UTF_8))
        .containsPattern("ReservedCodeCacheSize += " + (240 << 20));
  }
}
