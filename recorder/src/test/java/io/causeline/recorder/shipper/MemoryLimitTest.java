package io.causeline.recorder.shipper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.causeline.recorder.RecorderConfig;
import io.causeline.recorder.launch.ShipperCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MemoryLimitTest {
  private static final long MB = 1 << 20;
  private static final RecorderConfig CONFIG =
      RecorderConfig.of("n", List.of("a:1")).withSizes(1 << 17, 32 << 20);

  @TempDir Path root;

  @Test
  void findsTheTightestLimitAndCountsNoCacheAsUsed() throws IOException {
    assertThat(MemoryLimit.find(root)).isNull();
    write("proc/self/cgroup", "0::/system.slice/app.service");
    write("sys/fs/cgroup/system.slice/app.service/memory.max", "max");
    assertThat(MemoryLimit.find(root)).isNull();
    write("sys/fs/cgroup/system.slice/memory.max", "1000");
    write("sys/fs/cgroup/system.slice/memory.stat", "anon 300\nfile 650\nshmem 50");
    assertThat(limit().free()).isEqualTo(650);
  }

  @Test
  void readsVersionOneInAContainer() throws IOException {
    write("proc/self/cgroup", "5:cpu,cpuacct:/docker/abc\n4:memory:/docker/abc");
    write("sys/fs/cgroup/memory/memory.limit_in_bytes", "9223372036854771712");
    assertThat(MemoryLimit.find(root)).isNull();
    write("sys/fs/cgroup/memory/memory.limit_in_bytes", "1000");
    write("sys/fs/cgroup/memory/memory.stat", "rss 300\nshmem 50\ntotal_rss 300\ntotal_shmem 50");
    assertThat(limit().free()).isEqualTo(650);
  }

  @Test
  void theProcessStartsOnlyIfItFitsNowAndBesideAFullHeap() throws IOException {
    write("proc/self/cgroup", "0::/");
    write("sys/fs/cgroup/memory.max", "" + 1024 * MB);
    write("sys/fs/cgroup/memory.stat", "anon " + 100 * MB);
    ShipperCommand.requireRoom(limit(), 768 * MB, CONFIG);
    assertThatIOException()
        .isThrownBy(() -> ShipperCommand.requireRoom(limit(), 850 * MB, CONFIG))
        .withMessageContaining("limit of 1024 MB leaves 46 MB");
    write("sys/fs/cgroup/memory.stat", "anon " + 950 * MB);
    assertThatIOException().isThrownBy(() -> ShipperCommand.requireRoom(limit(), 64 * MB, CONFIG));
  }

  private MemoryLimit limit() throws IOException {
    return Objects.requireNonNull(MemoryLimit.find(root));
  }

  private void write(String file, String text) throws IOException {
    Files.createDirectories(root.resolve(file).getParent());
    Files.writeString(root.resolve(file), text + "\n");
  }
}
