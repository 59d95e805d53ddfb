package io.causeline.recorder.ring;

import io.causeline.wire.Deploy;
import io.causeline.wire.protocol.AgentMessage;
import java.security.SecureRandom;

/**
 * What lets a node be resumed at any monitor.
 *
 * @param cluster 0, like {@code node}, until the node is registered
 * @param keyPrint the fingerprint of its hash key
 */
public record Identity(String name, long token, long cluster, int node, long keyPrint) {
  private static final SecureRandom TOKENS = new SecureRandom();

  public static Identity unregistered(String name, long keyPrint) {
    return new Identity(name, TOKENS.nextLong(), 0, 0, keyPrint);
  }

  public Identity welcomed(AgentMessage.Welcome welcome) {
    return new Identity(name, token, welcome.cluster(), welcome.node(), keyPrint);
  }

  public AgentMessage.Hello hello(
      long oldestBatch,
      long micros,
      int planVersion,
      long earlierToken,
      String origin,
      long planAppliedAt,
      boolean bringsRemains,
      Deploy deploy) {
    return new AgentMessage.Hello(
        name,
        token,
        cluster,
        node,
        oldestBatch,
        keyPrint,
        micros,
        planVersion,
        earlierToken,
        origin,
        planAppliedAt,
        bringsRemains,
        deploy);
  }
}
