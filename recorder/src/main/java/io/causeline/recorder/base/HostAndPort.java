package io.causeline.recorder.base;

import java.net.InetSocketAddress;

/** A monitor's address, as options and welcomes write it. */
public final class HostAndPort {
  private HostAndPort() {}

  public static boolean isAddress(String text) {
    try {
      address(text);
      return true;
    } catch (IllegalArgumentException malformed) {
      return false;
    }
  }

  public static InetSocketAddress address(String hostAndPort) {
    int colon = hostAndPort.lastIndexOf(':');
    if (colon < 1 || !hostAndPort.substring(colon + 1).matches("[0-9]{1,5}")) {
      throw new IllegalArgumentException("a monitor is HOST:PORT, not '" + hostAndPort + "'");
    }
    return InetSocketAddress.createUnresolved(
        hostAndPort.substring(0, colon), Integer.parseInt(hostAndPort.substring(colon + 1)));
  }
}
