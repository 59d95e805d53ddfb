package io.causeline.ledger.security;

import io.causeline.ledger.Member;
import java.net.InetSocketAddress;
import org.apache.ratis.util.NetUtils;

/** The rule for a monitor without credentials: it listens and connects on loopback alone. */
public final class Loopback {
  private Loopback() {}

  public static boolean holds(InetSocketAddress address) {
    return !address.isUnresolved() && address.getAddress().isLoopbackAddress();
  }

  /** Looks up the address, which may block. */
  public static boolean holds(Member monitor) {
    return holds(NetUtils.createSocketAddr(monitor.ledgerAddress()));
  }

  /** Says why a monitor without credentials does not use a host. */
  public static String refusal(String host) {
    return host + " is not on loopback, so the cluster needs credentials";
  }
}
