package io.causeline.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.SecureRandom;
import org.jspecify.annotations.Nullable;

/**
 * A cluster's id is also the secret that guards the codes of keys and ids, so readers see only a
 * digest. Up to release 0.8.0 they saw the id itself.
 */
public final class ClusterIds {
  private ClusterIds() {}

  public static long draw() {
    return new SecureRandom().nextLong() | Long.MIN_VALUE;
  }

  /**
   * How a reader knows the {@linkplain View#lineageId lineage}. One that has it from an earlier
   * release keeps that name, and so its place in the feed.
   *
   * @param ofReader the lineage that it has named, if any
   */
  public static String shownLineage(View view, @Nullable String ofReader) {
    return shown(view.lineageId(), ofReader);
  }

  /** How readers know the cluster. */
  public static String shownCluster(View view) {
    return shown(view.clusterId(), null);
  }

  static String shown(long id, @Nullable String ofReader) {
    String earlier = Long.toHexString(id);
    return ofReader != null
            && MessageDigest.isEqual(earlier.getBytes(UTF_8), ofReader.getBytes(UTF_8))
        ? earlier
        : Codec.digest(ByteBuffer.allocate(Long.BYTES).putLong(id).array()).substring(0, 16);
  }
}
