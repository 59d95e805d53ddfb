package io.causeline.recorder;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DefaultSpoolTest {
  @TempDir Path parent;

  @Test
  void aSuccessorGetsTheSameFolderAndAnotherClustersAgentDoesNot() {
    Path folder = DefaultSpool.in(parent, List.of("a:1", "b:1"));

    assertThat(folder).isDirectory().isEqualTo(DefaultSpool.in(parent, List.of("b:1", "a:1")));
    assertThat(DefaultSpool.in(parent, List.of("c:1"))).isNotEqualTo(folder);
    assertThat(parent.toFile().list()).hasSize(2);
  }

  @Test
  void whereNoneCanBeMadeTheAgentGoesWithout() {
    assertThat(DefaultSpool.in(parent.resolve("missing"), List.of("a:1"))).isNull();
  }
}
