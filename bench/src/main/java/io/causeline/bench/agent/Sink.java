package io.causeline.bench.agent;

import io.causeline.rules.RuleCompiler;
import io.causeline.rules.RuleException;
import io.causeline.simulator.StandIn;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.Notice;
import io.causeline.wire.protocol.AgentMessage;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLServerSocket;

/**
 * Stands where the monitors would. An agent does the same work for it as for them, and it counts
 * what arrives, so that a run in which the agent shed records is not taken for a cheap one.
 */
public final class Sink implements AutoCloseable {
  private static final String RULES =
      """
      show shipment
      rule paid-release {
        when Station sends DockRelease(shipment: s)
        must be preceded by Station sends CaptureAck(shipment: s) within 1m
      }
      rule approved-once {
        when any sends Approve(order.id: o)
        must not be preceded by any sends Approve(order.id: o) within 1m
      }
      """;

  /** Everything on the wire above TCP: batches, their framing, and pings. */
  public final AtomicLong bytes = new AtomicLong();

  public final AtomicLong records = new AtomicLong();
  public final AtomicLong losses = new AtomicLong();

  /** Like a stopped process: connections are accepted, and at most one message of each is read. */
  public volatile boolean stalled;

  private final ServerSocket server;
  private final StandIn standIn;

  Sink() throws IOException, RuleException {
    this(new ServerSocket(0, 200, InetAddress.getLoopbackAddress()));
  }

  public Sink(ServerSocket server) throws IOException, RuleException {
    this.server = server;
    if (server instanceof SSLServerSocket secure) {
      // Like the monitors' BoringSSL, it lets the agent choose the cipher.
      SSLParameters parameters = secure.getSSLParameters();
      parameters.setUseCipherSuitesOrder(false);
      secure.setSSLParameters(parameters);
    }
    standIn = new StandIn(server, RuleCompiler.compile("bench", RULES).capturePlan(1), this::note);
  }

  public String address() {
    return standIn.address();
  }

  void resetCounts() {
    bytes.set(0);
    records.set(0);
    losses.set(0);
  }

  @Override
  public void close() throws IOException {
    standIn.close();
  }

  private void note(String name, AgentMessage message, int length) {
    while (stalled && !server.isClosed()) {
      LockSupport.parkNanos(100_000_000);
    }
    bytes.addAndGet(length);
    if (message instanceof AgentMessage.Batch batch) {
      BatchHeader header = BatchHeader.read(batch.bytes());
      records.addAndGet(header.records());
      losses.addAndGet(header.notices().stream().filter(Notice.Loss.class::isInstance).count());
    }
  }
}
