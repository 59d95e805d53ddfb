package io.causeline.recorder;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecorderConfigTest {
  @Test
  void anExitWaitsForAsLongAsItIsTold() {
    assertThat(RecorderConfig.exitWait("monitors=a:1")).hasSeconds(4);
    assertThat(RecorderConfig.exitWait("exit-wait=0.25")).hasMillis(250);
    assertThatThrownBy(() -> RecorderConfig.parse("monitors=a:1,exit-wait=4s"))
        .hasMessageContaining("0 to 15 seconds");
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void theDefaultNameTellsMachinesApart() {
    assertThat(RecorderConfig.parse("monitors=a:1").name())
        .doesNotStartWith("jvm-")
        .endsWith("-" + ProcessHandle.current().pid());
  }

  @Test
  void readsOptionsAsPeopleTypeThem() {
    RecorderConfig config =
        RecorderConfig.parse("monitors=a:1 + [::1]:2, name=dock 1,spool=/var/a b,spool-mb=4,");
    assertThat(config.monitors()).containsExactly("a:1", "[::1]:2");
    assertThat(config.name()).isEqualTo("dock 1");
    assertThat(config.spoolFolder()).isEqualTo(Path.of("/var/a b"));
    assertThat(config.spoolBytes()).isEqualTo(4 << 20);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ''                      | needs monitors=HOST:PORT
          monitors=a              | HOST:PORT, not 'a'
          monitors=a:99999        | port out of range
          monitors=a:1,b:2        | join monitors with +
          monitor=a:1             | unknown agent option 'monitor=a:1'
          monitors=a:1,spool-mb=0 | spool-mb must be
          """)
  void namesTheMistake(String options, String message) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> RecorderConfig.parse(options))
        .withMessageContaining(message);
  }
}
