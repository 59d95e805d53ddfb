package io.causeline.agent.trace.services;

import io.causeline.recorder.base.Boot;
import io.causeline.recorder.base.Privileged;
import io.causeline.wire.Keys;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Codes of the address that a client calls, and of the one at which a server takes the call. If the
 * two are equal, no gateway stood between them. 0 stands for an address that is unknown.
 */
public final class Addresses {
  private static final String OCTET = "(25[0-5]|2[0-4]\\d|1\\d\\d|[1-9]?\\d)";

  /** The hosts that the JDK turns into an address without asking a name server. */
  private static final Pattern LITERAL =
      Pattern.compile(OCTET + "(\\." + OCTET + "){3}|\\[[\\p{XDigit}.]*:[\\p{XDigit}:.]*]");

  /** Each machine, and each of its network namespaces, has loopback addresses of its own. */
  private static final long NETWORK = Keys.code(Privileged.get(Addresses::nameOfNetwork));

  private Addresses() {}

  /** {@code port} is 0 if the client may connect elsewhere, as to a proxy. */
  static long called(String host, int port) {
    try {
      if (port > 0 && host.equalsIgnoreCase("localhost")) {
        return code(InetAddress.getLoopbackAddress(), port);
      }
      return port > 0 && LITERAL.matcher(host).matches()
          ? code(InetAddress.getByName(host), port)
          : 0;
    } catch (UnknownHostException malformed) {
      return 0;
    }
  }

  /** {@code local} is the server's end of the connection, and not the address that it has bound. */
  public static long own(@Nullable Object local) {
    return local instanceof InetSocketAddress socket && socket.getAddress() != null
        ? code(socket.getAddress(), socket.getPort())
        : 0;
  }

  private static long code(InetAddress address, int port) {
    long code = Keys.combine(Keys.code(address.getHostAddress()), port);
    return address.isLoopbackAddress() ? Keys.combine(code, NETWORK) : code;
  }

  private static String nameOfNetwork() {
    try {
      return Boot.ID + Files.readSymbolicLink(Path.of("/proc/self/ns/net"));
    } catch (IOException notLinux) {
      return "";
    }
  }
}
