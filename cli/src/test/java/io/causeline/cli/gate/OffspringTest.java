package io.causeline.cli.gate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class OffspringTest {
  private final Offspring offspring = new Offspring();

  @TempDir Path dir;

  @Test
  void aJobThatKeepsHandingOverIsNeverMissed() throws Exception {
    leave("sleep 0.01; if [ -e \"$0\" ]; then sh \"$0\" & fi");

    for (int look = 0; look < 100; look++) {
      assertThat(offspring.running()).isNotEmpty();
    }
    Files.delete(dir.resolve("job"));
    while (!offspring.running().isEmpty()) {
      Thread.sleep(20);
    }
  }

  @Test
  void aProcessIsKnownWithoutItsEnvironment() throws Exception {
    leave(
        "exec env -i /bin/sh -c ': >\"$0.begun\"; while [ -e \"$0\" ]; do sleep 0.1; done' \"$0\"");
    while (!Files.exists(dir.resolve("job.begun"))) {
      Thread.sleep(20);
    }

    assertThat(offspring.running()).isNotEmpty();
    assertThat(new Offspring().running()).as("of another command").isEmpty();
  }

  @Test
  void aVariableWhoseNameIsNoShellWordReachesTheCommand() throws Exception {
    ProcessBuilder command = offspring.marked(List.of("printenv", "shop.order"));
    command.environment().put("shop.order", "7");

    assertThat(command.start().getInputStream()).hasContent("7");
  }

  @Test
  void aProgramThatDoesNotExistIsRefused() {
    assertThatThrownBy(() -> offspring.marked(List.of(dir + "/none")))
        .hasMessageContaining("no such program");
  }

  private void leave(String script) throws Exception {
    Path job = Files.writeString(dir.resolve("job"), script);
    List<String> command = List.of("sh", "-c", "sh \"$0\" >/dev/null 2>&1 &", job.toString());
    assertThat(offspring.marked(command).start().waitFor()).isZero();
  }
}
