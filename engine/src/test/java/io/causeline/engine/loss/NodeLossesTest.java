package io.causeline.engine.loss;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.wire.Slices;
import org.junit.jupiter.api.Test;

class NodeLossesTest {
  private static final int NODES = 1_200;

  private final NodeLosses losses = new NodeLosses(Hidden.EVENTS);

  /** A new loss makes every partition go through all its open matches. */
  @Test
  void lastingLossesAreNotNewHoweverManyThereAre() {
    assertThat(newLossesIn(0)).isEqualTo(NODES);
    assertThat(newLossesIn(1)).isZero();
    assertThat(losses.overlaps(0, Long.MAX_VALUE, node -> node == NodeLosses.ANY)).isFalse();
  }

  @Test
  void oldLossesPastTheLimitAreAnyNodes() {
    newLossesIn(0);
    losses.add(NODES + 1, Slices.firstMicro(1_000), Slices.lastMicro(1_000));
    assertThat(losses.overlaps(0, 1, node -> node == NodeLosses.ANY)).isTrue();
    assertThat(losses.overlaps(Slices.firstMicro(1), Long.MAX_VALUE, node -> node != NODES + 1))
        .isFalse();
  }

  private int newLossesIn(long slice) {
    int count = 0;
    for (int node = 1; node <= NODES; node++) {
      count += losses.add(node, Slices.firstMicro(slice), Slices.lastMicro(slice)) ? 1 : 0;
    }
    return count;
  }
}
