package io.causeline.bench.mirror;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.causeline.bench.agent.Sink;
import io.causeline.rules.RuleException;
import io.causeline.wire.protocol.Credentials;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLServerSocket;

/** The stand-ins for the monitors: one {@link Sink} with mutual TLS for each arm. */
final class Sinks {
  private Sinks() {}

  /**
   * Arguments: a monitor's credentials, then the ports. A line of input is {@code stall} or {@code
   * read}, and is answered with each sink's records, bytes and losses so far.
   */
  public static void main(String[] args) throws IOException, RuleException {
    var sockets = Credentials.load(Path.of(args[0])).context().getServerSocketFactory();
    List<Sink> sinks = new ArrayList<>();
    for (String port : List.of(args).subList(1, args.length)) {
      var server =
          (SSLServerSocket)
              sockets.createServerSocket(
                  Integer.parseInt(port), 200, InetAddress.getLoopbackAddress());
      server.setNeedClientAuth(true);
      sinks.add(new Sink(server));
    }
    System.out.println("= ready");
    BufferedReader commands = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    for (String line; (line = commands.readLine()) != null; ) {
      for (Sink sink : sinks) {
        sink.stalled = line.equals("stall");
      }
      System.out.println(sinks.stream().map(Sinks::counts).collect(joining(" ", "= ", "")));
    }
  }

  private static String counts(Sink sink) {
    return sink.records + " " + sink.bytes + " " + sink.losses;
  }
}
