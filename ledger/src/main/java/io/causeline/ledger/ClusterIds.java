package io.causeline.ledger;

import java.nio.ByteBuffer;
import java.security.SecureRandom;

/**
 * A cluster's id is also the secret that guards the codes of keys and ids, so readers see only a
 * digest. Up to release 0.8.0 ids were positive and were shown, and readers still hold those.
 */
public final class ClusterIds {
  private ClusterIds() {}

  public static long draw() {
    return new SecureRandom().nextLong() | Long.MIN_VALUE;
  }

  /** How readers know the {@linkplain View#lineageId lineage}. */
  public static String shownLineage(View view) {
    return shown(view.lineageId(), view.clusterId());
  }

  /** How readers know the cluster. */
  public static String shownCluster(View view) {
    return shown(view.clusterId(), view.clusterId());
  }

  static String shown(long id, long cluster) {
    return cluster >= 0
        ? Long.toHexString(id)
        : Codec.digest(ByteBuffer.allocate(Long.BYTES).putLong(id).array()).substring(0, 16);
  }
}
