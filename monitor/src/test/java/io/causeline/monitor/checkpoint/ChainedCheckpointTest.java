package io.causeline.monitor.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.host.Checkpoint;
import io.causeline.monitor.peer.ChainTip;
import io.causeline.wire.Pages;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChainedCheckpointTest {
  private static final long CLUSTER = 7;

  private final byte[] whole = link(CLUSTER, 1, 0, 10);
  private final byte[] change = link(CLUSTER, 1, whole.length, 20);

  @Test
  void aChainOnDiskIsReadAsFarAsItIsIntact(@TempDir Path folder) throws IOException {
    Files.write(folder.resolve("3.snapshot"), whole);
    DiskChains files = new DiskChains(folder);
    files.replace(3, Pages.copyOf(whole));
    files.append(3, whole.length, Pages.copyOf(change));
    byte[] chain = files.readAll(3).toArray();

    assertThat(folder.toFile().list()).containsExactly("3.chain");
    assertThat(slices(ChainTip.NONE, chain)).containsExactly(10L, 20L);
    assertThat(
            ChainedCheckpoint.decode(CLUSTER, ChainTip.NONE, files.readAll(3))
                .get(1)
                .content()
                .toArray())
        .containsExactly(20);
    for (int at = whole.length; at < chain.length; at++) {
      assertThat(slices(ChainTip.NONE, Arrays.copyOf(chain, at))).containsExactly(10L);
      byte[] damaged = chain.clone();
      damaged[at] ^= 1;
      assertThat(slices(ChainTip.NONE, damaged)).containsExactly(10L);
    }
  }

  @Test
  void aLargeFileIsUsedAgainAndNoneOfItsLinksComesBack(@TempDir Path folder) throws IOException {
    DiskChains files = new DiskChains(folder);
    files.replace(3, Pages.copyOf(whole));
    files.append(3, whole.length, Pages.copyOf(Arrays.copyOf(change, 1 << 20)));
    files.replace(3, Pages.copyOf(link(CLUSTER, 2, 0, 30)));
    files.replace(4, Pages.copyOf(whole));

    assertThat(files.readAll(4).length()).isEqualTo(3 * whole.length);
    assertThat(slices(ChainTip.NONE, files.readAll(4).toArray())).containsExactly(10L);
    assertThat(slices(ChainTip.NONE, files.readAll(3).toArray())).containsExactly(30L);
  }

  @Test
  void aChainThatWasAboutToGetItsNameOutlivesACrash(@TempDir Path folder) throws IOException {
    Files.write(folder.resolve("3.next"), whole);

    assertThat(slices(ChainTip.NONE, new DiskChains(folder).readAll(3).toArray()))
        .containsExactly(10L);
  }

  @Test
  void changesFitOnlyTheirOwnClusterChainAndPlace() {
    var tip = new ChainTip(1, whole.length, 10);

    assertThat(slices(tip, change)).containsExactly(20L);
    assertThat(slices(ChainTip.NONE, change)).isEmpty();
    assertThat(slices(tip, link(CLUSTER, 2, whole.length, 20))).isEmpty();
    assertThat(slices(tip, link(CLUSTER + 1, 1, whole.length, 20))).isEmpty();
  }

  private static List<Long> slices(ChainTip before, byte[] bytes) {
    return ChainedCheckpoint.decode(CLUSTER, before, Pages.copyOf(bytes)).stream()
        .map(it -> it.tip().nextSlice())
        .toList();
  }

  private static byte[] link(long cluster, long chain, int offset, int slice) {
    var checkpoint =
        new Checkpoint(3, offset == 0, slice, 0, Pages.copyOf(new byte[] {(byte) slice}));
    return ChainedCheckpoint.encode(cluster, chain, offset, checkpoint).toArray();
  }
}
