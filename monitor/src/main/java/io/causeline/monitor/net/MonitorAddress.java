package io.causeline.monitor.net;

import io.causeline.ledger.Member;
import java.net.InetAddress;
import java.net.UnknownHostException;

/**
 * Where a monitor is reached. It uses {@link #PORTS} consecutive ports, and its text form,
 * "host:port", is its name in the cluster.
 *
 * @param port the first of its ports, which is the one for agents
 */
public record MonitorAddress(String host, int port) {
  public static final int PORTS = 4;

  public MonitorAddress {
    if (host.isBlank() || port < 1 || port + PORTS > 65_536) {
      throw new IllegalArgumentException(
          "a monitor needs a host and a port from 1 to 65532, not " + host + ":" + port);
    }
  }

  /** Reads "host:port". */
  public static MonitorAddress parse(String text) {
    int colon = text.lastIndexOf(':');
    String port = text.substring(colon + 1).strip();
    if (colon < 1 || !port.matches("\\d{1,5}")) {
      throw new IllegalArgumentException("expected host:port, not \"" + text + "\"");
    }
    return new MonitorAddress(text.substring(0, colon).strip(), Integer.parseInt(port));
  }

  /** Monitor {@code index}, from 0, of a cluster on this machine. */
  public static MonitorAddress local(int firstPort, int index) {
    return new MonitorAddress("127.0.0.1", firstPort + index * PORTS);
  }

  public int agentPort() {
    return port;
  }

  public int peerPort() {
    return port + 1;
  }

  public int ledgerPort() {
    return port + 2;
  }

  public int httpPort() {
    return port + 3;
  }

  public Member member() {
    String at = host + ":";
    return new Member(
        toString(), at + ledgerPort(), at + agentPort(), at + peerPort(), at + httpPort());
  }

  public static boolean isLoopback(String host) {
    try {
      return InetAddress.getByName(host).isLoopbackAddress();
    } catch (UnknownHostException e) {
      throw new IllegalArgumentException("unknown host " + host, e);
    }
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }
}
