package io.causeline.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ClusterIdsTest {
  @Test
  void aNewClusterDoesNotShowItsSecret() {
    assertHidden(ClusterIds.draw());
  }

  @Test
  @ExpectedToFail(value = "readers-see-the-secret", withExceptions = AssertionError.class)
  void oneThatAnEarlierReleaseFoundedDoesNotEither() {
    assertHidden(0x5c1e_77aa_0123_4567L);
  }

  private static void assertHidden(long cluster) {
    assertThat(ClusterIds.shown(cluster, cluster)).isNotEqualTo(Long.toHexString(cluster));
  }
}
