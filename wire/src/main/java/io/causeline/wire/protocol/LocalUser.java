package io.causeline.wire.protocol;

import static java.util.stream.Collectors.toSet;

import java.io.BufferedReader;
import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.net.SocketException;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Stands in for {@link Credentials} on loopback: the other end of a connection must belong to this
 * process's user or to root. Linux lists each socket's user in {@code /proc/net}.
 */
public final class LocalUser {
  /** Java's sockets are in the first table, unless the kernel has no IPv6 and so no such file. */
  private static final List<File> TABLES =
      List.of(new File("/proc/net/tcp6"), new File("/proc/net/tcp"));

  private static final String LISTENING = " 0A ";
  private static final int ROW_BYTES = 150;
  private static final long ROOT = 0;

  /** The kernel lists a table a page at a time, and can skip a row while others come and go. */
  private static final int READINGS = 3;

  private LocalUser() {}

  /** The id of the user that this process runs as. */
  public static long id() throws IOException {
    try (BufferedReader status = open(new File("/proc/self/status"), Integer.MAX_VALUE)) {
      String ids = status.lines().filter(line -> line.startsWith("Uid:")).findAny().orElseThrow();
      return Long.parseLong(ids.split("\\s+", -1)[2]);
    }
  }

  /** Root needs no keeping out, since it can read the cluster's folder and its memory. */
  public static boolean trusts(long user) throws IOException {
    return user == ROOT || user == id();
  }

  /** The two ends of a connection that was accepted. */
  public record Accepted(InetSocketAddress client, InetSocketAddress server) {}

  /**
   * Throws unless a trusted user holds the client's end of a connection that was accepted, and
   * gives that user.
   */
  public static long requireClient(InetSocketAddress client, InetSocketAddress server)
      throws IOException {
    Accepted connection = new Accepted(client, server);
    return requireClient(connection, usersOfClients(Set.of(connection)));
  }

  /** The same, given what {@link #usersOfClients} has found. */
  public static long requireClient(Accepted connection, Map<Accepted, Long> users)
      throws IOException {
    Long user = users.get(connection);
    if (user == null) {
      throw new SocketException("no process of this machine holds the client's end");
    }
    require(user, "the client");
    return user;
  }

  /** The users that hold the clients' ends. Many connections take about as long as one. */
  public static Map<Accepted, Long> usersOfClients(Set<Accepted> connections) throws IOException {
    Set<Integer> ports = connections.stream().map(it -> it.client.getPort()).collect(toSet());
    Map<Accepted, Long> users = new HashMap<>();
    Predicate<Row> isLast =
        row -> {
          Accepted ends = new Accepted(row.local(), row.remote());
          // A socket that its process has closed may be listed as root's, whoever made it.
          if (row.held() && connections.contains(ends)) {
            users.put(ends, row.user());
          }
          return users.size() == connections.size();
        };
    for (int reading = 0; reading < READINGS && users.size() < connections.size(); reading++) {
      find(ports, false, isLast);
    }
    return users;
  }

  /** Throws unless a trusted user listens at this loopback address. */
  public static void requireServer(InetSocketAddress server) throws IOException {
    for (int reading = 0; reading < READINGS; reading++) {
      if (checkListeners(server)) {
        return;
      }
    }
    throw new SocketException("no process of this machine listens on port " + server.getPort());
  }

  /** Throws if another user listens at this loopback address, and says whether anyone does. */
  public static boolean checkListeners(InetSocketAddress server) throws IOException {
    int port = server.getPort();
    Optional<Row> found =
        find(
            Set.of(port),
            true,
            row -> row.local().equals(server) || row.local().getAddress().isAnyLocalAddress());
    if (found.isPresent()) {
      require(found.get().user(), "port " + port);
    }
    return found.isPresent();
  }

  private static void require(long user, String what) throws IOException {
    if (!trusts(user)) {
      throw new ProtocolException(
          what
              + " belongs to another user of this machine (uid "
              + user
              + "); users can share a cluster only with credentials");
    }
  }

  private record Row(InetSocketAddress local, InetSocketAddress remote, long user, boolean held) {}

  /** Reads no further than it must, since the kernel's walk through a whole table is slow. */
  private static Optional<Row> find(Set<Integer> ports, boolean listener, Predicate<Row> fits)
      throws IOException {

    for (File table : TABLES.stream().filter(File::exists).toList()) {
      try (BufferedReader text = open(table, listener ? ROW_BYTES : Integer.MAX_VALUE)) {
        text.readLine();
        for (String line = text.readLine(); line != null; line = text.readLine()) {
          // Listeners come first.
          if (listener && !line.contains(LISTENING)) {
            break;
          }
          if (ports.contains(localPort(line))) {
            Row row = row(line);
            if (fits.test(row)) {
              return Optional.of(row);
            }
          }
        }
      }
    }
    return Optional.empty();
  }

  /** A row begins with its number and a colon, and then the local address and port. */
  private static int localPort(String line) {
    int start = line.indexOf(':', line.indexOf(':') + 1) + 1;
    return Integer.parseInt(line, start, start + 4, 16);
  }

  private static Row row(String line) throws UnknownHostException {
    String[] cells = line.strip().split(" +", -1);
    long user = Long.parseLong(cells[7]);
    return new Row(address(cells[1]), address(cells[2]), user, !cells[9].equals("0"));
  }

  /** The kernel prints an address as 32-bit words in the processor's byte order. */
  private static InetSocketAddress address(String cell) throws UnknownHostException {
    int colon = cell.indexOf(':');
    ByteBuffer bytes = ByteBuffer.allocate(colon / 2).order(ByteOrder.nativeOrder());
    for (int at = 0; at < colon; at += 8) {
      bytes.putInt(Integer.parseUnsignedInt(cell, at, at + 8, 16));
    }
    return new InetSocketAddress(
        InetAddress.getByAddress(bytes.array()), Integer.parseInt(cell.substring(colon + 1), 16));
  }

  /** A channel would take direct memory, which in the agent is the application's. */
  private static BufferedReader open(File file, int bytesAtOnce) throws IOException {
    InputStream bytes =
        new FileInputStream(file) {
          @Override
          public int read(byte[] into, int at, int length) throws IOException {
            return super.read(into, at, Math.min(length, bytesAtOnce));
          }
        };
    return new BufferedReader(new InputStreamReader(bytes, StandardCharsets.ISO_8859_1));
  }
}
