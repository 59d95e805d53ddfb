package io.causeline.recorder;

import io.causeline.wire.protocol.Frame;
import java.security.SecureRandom;

/**
 * What lets a node be resumed at any monitor.
 *
 * @param cluster 0, like {@code node}, until the node is registered
 * @param keyPrint the fingerprint of its hash key
 */
record Identity(String name, long token, long cluster, int node, long keyPrint) {
  private static final SecureRandom TOKENS = new SecureRandom();

  static Identity unregistered(String name, long keyPrint) {
    return new Identity(name, TOKENS.nextLong(), 0, 0, keyPrint);
  }

  Identity welcomed(Frame.Welcome welcome) {
    return new Identity(name, token, welcome.cluster(), welcome.node(), keyPrint);
  }

  Frame.Hello hello(
      long oldestBatch, long micros, int planVersion, long earlierToken, String origin) {
    return new Frame.Hello(
        name,
        token,
        cluster,
        node,
        oldestBatch,
        keyPrint,
        micros,
        planVersion,
        earlierToken,
        origin);
  }
}
