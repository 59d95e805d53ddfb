package io.causeline.monitor.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.host.HeapPool;
import io.causeline.monitor.checkpoint.UnwrittenChains.Chain;
import io.causeline.monitor.peer.ChainTip;
import io.causeline.wire.Pages;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

class UnwrittenChainsTest {
  @Test
  void partitionsThatDoNotFitTogetherTakeTurns() {
    var chains =
        new UnwrittenChains(HeapPool.unlimited().share(HeapPool.Use.CHECKPOINTS_REFUSED, 300));
    Set<Integer> copied = new HashSet<>();
    for (int round = 0; round < 4; round++) {
      for (int partition = 0; partition < 12; partition++) {
        var chain = new Chain(partition, new ChainTip(1, 100, round), Pages.copyOf(new byte[100]));
        chains.offer(chain, round * 3_000_000L);
      }
      assertThat(chains.all()).hasSize(3);
      chains.all().forEach(chain -> copied.add(chain.partition()));
      copied.forEach(chains::remove);
    }

    assertThat(copied).hasSize(12);
  }
}
