package io.causeline.agent;

import io.causeline.recorder.doubles.Transcript;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.CapturePlan;
import io.causeline.wire.EventKind;
import io.causeline.wire.Sighting;
import io.causeline.wire.protocol.AgentMessage;
import io.causeline.wire.protocol.AgentMessages;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** Speaks the monitors' side of the protocol on loopback, and keeps what the agents send. */
final class FakeMonitor implements AutoCloseable {
  /** Names no event, so sends have no records of their own. */
  static final CapturePlan PLAIN =
      new CapturePlan(1, List.of("id"), List.of(), List.of(), List.of(), List.of());

  /** Names every send and receive of a note. */
  static final CapturePlan NAMED =
      new CapturePlan(
          1,
          List.of("id"),
          List.of(),
          List.of(),
          List.of(),
          Stream.of(EventKind.SEND, EventKind.RECEIVE, EventKind.DEAD_LETTER)
              .map(event -> new CapturePlan.Capture(event, null, "Note", List.of("id")))
              .toList());

  /** What the monitor does with the batches. */
  enum Manner {
    KEEPS,
    DISCARDS,
    /** Welcomes the agent, then never reads again. */
    STALLS
  }

  private static final long CLUSTER = 77;

  final List<Sighting> sightings = new CopyOnWriteArrayList<>();

  private final ServerSocket server;
  private final CapturePlan plan;
  private final Manner manner;
  private final Map<Long, Session> nodes = new ConcurrentHashMap<>();
  private final AtomicInteger lastNode = new AtomicInteger();
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private final List<Thread> readers = new CopyOnWriteArrayList<>();
  private final long epoch = System.currentTimeMillis() * 1000 - System.nanoTime() / 1000;

  private record Session(
      String name, int node, long joinedAt, AtomicLong next, Transcript transcript) {}

  FakeMonitor(CapturePlan plan, Manner manner) throws IOException {
    this.plan = plan;
    this.manner = manner;
    server = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    daemon(this::accept);
  }

  String address() {
    return "127.0.0.1:" + server.getLocalPort();
  }

  /** Everything that has been sent. Call it after the applications have exited. */
  Records records() throws InterruptedException {
    Records records = recordsThoughUndecided();
    nodes.values().forEach(node -> Settled.requireOutcomes(node.transcript()));
    return records;
  }

  /** The same, for applications that exit while a handler may yet stash its message. */
  Records recordsThoughUndecided() throws InterruptedException {
    for (Thread reader : readers) {
      reader.join();
    }
    return recordsSoFar();
  }

  Records recordsSoFar() {
    return new Records(nodes.values().stream().map(Session::transcript).toList());
  }

  Transcript transcript(String name) {
    return session(name).transcript();
  }

  int nodeCount() {
    return nodes.size();
  }

  int node(String name) {
    return session(name).node();
  }

  @Override
  public void close() throws IOException {
    server.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  private Session session(String name) {
    return nodes.values().stream().filter(n -> n.name().equals(name)).findFirst().orElseThrow();
  }

  private void accept() {
    try {
      server.setSoTimeout(100);
      for (long lookedAt = System.nanoTime(); ; ) {
        // A connection that this turn takes may have come during the one before.
        long waitsSince = lookedAt;
        lookedAt = System.nanoTime();
        try {
          Socket socket = server.accept();
          Silences silences = Silences.begin(waitsSince);
          sockets.add(socket);
          readers.add(daemon(() -> serve(socket, silences)));
        } catch (SocketTimeoutException none) {
          // The timeout only lets this thread notice that it was held up.
        }
      }
    } catch (IOException closed) {
      return;
    }
  }

  private void serve(Socket socket, Silences silences) {
    try {
      socket.setTcpNoDelay(true);
      DataInputStream in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
      AgentMessage.Hello hello = (AgentMessage.Hello) AgentMessages.read(in);
      Session node = nodes.computeIfAbsent(hello.token(), token -> register(hello.name()));
      say(
          socket,
          silences,
          new AgentMessage.Welcome(
              CLUSTER, node.node(), node.joinedAt(), 0, node.next().get(), List.of(address())));
      say(socket, silences, new AgentMessage.Plan(plan.encode(), false, 0));
      while (true) {
        AgentMessage message = AgentMessages.read(in);
        if (message instanceof AgentMessage.Ping ping) {
          say(socket, silences, new AgentMessage.Pong(ping.nonce(), now(), 0));
        } else if (message instanceof AgentMessage.Batch batch) {
          if (manner == Manner.STALLS) {
            return;
          }
          say(socket, silences, new AgentMessage.Ack(store(node, batch.bytes())));
        } else if (message instanceof AgentMessage.Seen seen) {
          sightings.add(Sighting.decode(seen.sighting()));
        } else if (message instanceof AgentMessage.Goodbye) {
          socket.close();
        }
      }
    } catch (IOException closed) {
      return;
    } finally {
      silences.close();
    }
  }

  private static void say(Socket socket, Silences silences, AgentMessage message)
      throws IOException {
    socket.getOutputStream().write(AgentMessages.encode(message));
    silences.spoke();
  }

  private Session register(String name) {
    return new Session(name, lastNode.incrementAndGet(), now(), new AtomicLong(), new Transcript());
  }

  private long store(Session node, byte[] batch) {
    long number = BatchHeader.read(batch).number();
    if (node.next().getAndAccumulate(number + 1, Math::max) <= number && manner == Manner.KEEPS) {
      node.transcript().add(batch);
    }
    return number;
  }

  long now() {
    return epoch + System.nanoTime() / 1000;
  }

  private static Thread daemon(Runnable work) {
    Thread thread = new Thread(work);
    thread.setDaemon(true);
    thread.start();
    return thread;
  }
}
