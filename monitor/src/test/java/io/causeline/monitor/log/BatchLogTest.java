package io.causeline.monitor.log;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.causeline.monitor.sim.SimDisk;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.BatchWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BatchLogTest {
  private static final BatchLog.Limits SMALL = new BatchLog.Limits(256, 512, 2048);

  @TempDir Path folder;

  private final BatchWriter writer = new BatchWriter(1);
  private final List<byte[]> batches =
      IntStream.rangeClosed(1, 400)
          .mapToObj(at -> writer.finish(at * 50_000L, 0, 0, false))
          .toList();

  @Test
  void aBatchIsSettledOnlyAfterAllBeforeIt() throws IOException {
    BatchLog log = new BatchLog(new SimDisk(), SMALL);

    assertThat(append(log, 0) && append(log, 2) && append(log, 4)).isTrue();
    assertThat(append(log, 2) || append(log, 0)).isFalse();
    assertThat(log.node(1).next()).isEqualTo(1);

    append(log, 1);
    assertThat(log.node(1).next()).isEqualTo(3);

    log.node(1).giveUpBefore(4);
    assertThat(log.node(1).next()).isEqualTo(5);
    assertThat(log.node(1).watermark()).isEqualTo(250_000);
    assertThat(append(log, 3)).isFalse();
  }

  @Test
  void aRestartKeepsWhatIsIntactAndLeavesAHoleForWhatIsDamaged() throws IOException {
    BatchLog log = new BatchLog(new DiskSegments(folder), SMALL);
    for (int number = 0; number < 50; number++) {
      append(log, number);
      log.flush();
    }
    Path second = folder.resolve("2.batches");
    byte[] content = Files.readAllBytes(second);
    content[content.length - 1] ^= 1;
    Files.write(second, content);

    BatchLog reopened = new BatchLog(new DiskSegments(folder), SMALL);

    int damaged = (int) reopened.node(1).next();
    assertThat(damaged).isBetween(10, 40);
    assertThat(append(reopened, damaged)).isTrue();
    assertThat(reopened.node(1).next()).isEqualTo(50);
    for (int number = 0; number < 50; number++) {
      assertThat(read(reopened, number)).isEqualTo(batches.get(number));
    }
  }

  @Test
  void theOldestBatchesGoWhenTheLogIsAtItsLimit() throws IOException {
    BatchLog log = new BatchLog(new DiskSegments(folder), SMALL);
    for (int number = 0; number < batches.size(); number++) {
      append(log, number);
      log.flush();
      log.expire(0, node -> false);
    }

    assertThat(log.bytes()).isLessThanOrEqualTo(SMALL.diskBytes());
    assertThat(folder.toFile().list()).hasSizeLessThan(11);
    assertThat(requireNonNull(log.node(1).from(0)).number()).isGreaterThan(250);
    assertThat(read(log, 350)).isEqualTo(batches.get(350));
  }

  @Test
  void aFullDiskCostsOldBatchesAndNotNewOnes() throws IOException {
    SimDisk disk = new SimDisk();
    disk.setFull(true);
    BatchLog log = new BatchLog(disk, SMALL);
    IntStream.range(0, 100).forEach(number -> append(log, number));

    assertThatIOException().isThrownBy(log::flush);
    assertThat(read(log, 0)).isNull();
    assertThat(read(log, 99)).isEqualTo(batches.get(99));
  }

  @Test
  void whatIsWrittenPastTheFileCacheReadsBackTheSame() throws IOException {
    byte[] content = new byte[3_000_000];
    new Random(1).nextBytes(content);
    DiskSegments disk = new DiskSegments(folder);
    int from = 0;
    for (int to : new int[] {10, 5_000, 5_001, 8_192, 20_480, 30_000, 2_900_001, content.length}) {
      disk.cache(to == 30_000);
      ByteBuffer part = ByteBuffer.wrap(content).slice(from, to - from);
      disk.write(1, from, part);
      assertThat(part.hasRemaining()).isFalse();
      from = to;
    }

    assertThat(Files.readAllBytes(folder.resolve("1.batches"))).isEqualTo(content);
  }

  private boolean append(BatchLog log, int number) {
    return log.append(BatchHeader.read(batches.get(number)), batches.get(number));
  }

  private static byte @Nullable [] read(BatchLog log, int number) {
    return log.read(requireNonNull(log.node(1).from(number)));
  }
}
