package io.causeline.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ClusterIdsTest {
  @Test
  void aNewClusterDoesNotShowItsSecret() {
    assertHidden(ClusterIds.draw());
  }

  @Test
  void oneThatAnEarlierReleaseFoundedDoesNotEither() {
    assertHidden(0x5c1e_77aa_0123_4567L);
  }

  @Test
  void aReaderWhoHasItFromThatReleaseKeepsItsLineage() {
    assertThat(ClusterIds.shown(0x5c1e_77aaL, "5c1e77aa")).isEqualTo("5c1e77aa");
  }

  private static void assertHidden(long cluster) {
    assertThat(ClusterIds.shown(cluster, null))
        .isNotEqualTo(Long.toHexString(cluster))
        .isEqualTo(ClusterIds.shown(cluster, "5c1e77aa"));
  }
}
