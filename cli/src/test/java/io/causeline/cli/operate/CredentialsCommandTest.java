package io.causeline.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CredentialsCommandTest {
  @Test
  void aNewHashKeyOutlivesTheAgentsFolder(@TempDir Path root) throws IOException {
    var command = new CredentialsCommand();
    command.root = root;
    command.issue();
    Path key = root.resolve("agent/hash.key");
    String old = Files.readString(key);
    command.newHashKey = true;
    command.issue();
    String changed = Files.readString(key);

    Files.move(root.resolve("agent"), root.resolve("removed"));
    command.newHashKey = false;
    command.issue();

    assertThat(Files.readString(key)).isEqualTo(changed).isNotEqualTo(old);
  }

  @Test
  void itSaysWhenTheAgentsGetTheAuthoritysHashKeyBack(@TempDir Path root) throws IOException {
    var command = new CredentialsCommand();
    command.root = root;
    assertThat(command.issue()).doesNotContain("hash key");

    Files.delete(root.resolve("agent/cert.pem"));
    assertThat(command.issue()).doesNotContain("hash key");

    Files.move(root.resolve("agent"), root.resolve("removed"));
    assertThat(command.issue()).contains("hash key");
  }
}
