package io.causeline.cli.cluster;

import io.causeline.api.Refusal;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds and checks runs of free ports. */
public final class Ports {
  /** A local cluster and its application keep within one block. */
  public static final int BLOCK = 100;

  static final int LAST = 65_535;
  private static final int FIRST = 7400;
  private static final int FIRST_EPHEMERAL = 32_768;
  private static final int TRIES = 200;

  private Ports() {}

  /** The first of a run of free loopback ports: the one that {@code --port} gave, or any. */
  public static int choose(@Nullable Integer given, int count) {
    if (given == null) {
      return findFree(count);
    }
    if (given < 1 || given > LAST - count + 1) {
      throw Refusal.badInput("--port must be from 1 to " + (LAST - count + 1));
    }
    requireFree(InetAddress.getLoopbackAddress(), given, count);
    return given;
  }

  /** Chosen at random, so that clusters which start at one moment do not choose alike. */
  public static int findFree(int count) {
    return ThreadLocalRandom.current()
        .ints(TRIES, FIRST / BLOCK, FIRST_EPHEMERAL / BLOCK)
        .map(block -> block * BLOCK)
        .filter(first -> IntStream.range(first, first + count).allMatch(Ports::isFree))
        .findFirst()
        .orElseThrow(() -> Refusal.unavailable("no ports are free"));
  }

  static void requireFree(InetAddress host, int first, int count) {
    for (int port = first; port < first + count; port++) {
      try {
        probe(host, port);
      } catch (IOException e) {
        throw Refusal.badInput(
            "cannot listen on port %d of %s: %s. Ports %d to %d are needed"
                .formatted(port, host.getHostAddress(), e.getMessage(), first, first + count - 1));
      }
    }
  }

  private static boolean isFree(int port) {
    try {
      probe(InetAddress.getLoopbackAddress(), port);
      return true;
    } catch (IOException inUse) {
      return false;
    }
  }

  private static void probe(InetAddress host, int port) throws IOException {
    new ServerSocket(port, 1, host).close();
  }
}
