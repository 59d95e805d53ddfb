package io.causeline.simulator;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** Finds ports for simulators that must know each other's before they listen. */
final class Loopback {
  private Loopback() {}

  static List<InetSocketAddress> freeAddresses(int count) throws IOException {
    List<InetSocketAddress> addresses = new ArrayList<>();
    // These are below the range from which the system gives ports to the recorders' connections.
    for (int port = ThreadLocalRandom.current().nextInt(10_000, 30_000);
        addresses.size() < count;
        port++) {
      try (ServerSocket probe = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
        addresses.add((InetSocketAddress) probe.getLocalSocketAddress());
      } catch (BindException inUse) {
        // Try the next.
      }
    }
    return addresses;
  }
}
