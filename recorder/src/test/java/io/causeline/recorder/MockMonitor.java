package io.causeline.recorder;

import io.causeline.recorder.doubles.Transcript;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.CapturePlan;
import io.causeline.wire.protocol.AgentMessage;
import io.causeline.wire.protocol.AgentMessages;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/** The agent's side of a monitor, with faults to order. */
public final class MockMonitor implements AutoCloseable {
  public enum Fault {
    NONE,
    /** Turns every agent away for now. */
    STARTING,
    /** Accepts connections, as the kernel does for a stopped process, and reads nothing. */
    PAUSED,
    /** Answers pings but stores nothing, as when it is cut off from its peers. */
    ISOLATED
  }

  /** What the monitors of one cluster share. */
  public static final class Cluster {
    public final List<String> members = new CopyOnWriteArrayList<>();
    public final Map<Long, Integer> nodesByToken = new ConcurrentHashMap<>();
    public final Map<Integer, AgentMessage.Goodbye> goodbyes = new ConcurrentHashMap<>();
    private static final long WALL_OFFSET =
        System.currentTimeMillis() * 1000 - System.nanoTime() / 1000;

    public final AtomicInteger lastNode = new AtomicInteger();
    public volatile long id = 77;
    public volatile AgentMessage.Plan plan =
        new AgentMessage.Plan(CapturePlan.EMPTY.encode(), false, 0);
    private final Map<Integer, ConcurrentNavigableMap<Long, byte[]>> batches =
        new ConcurrentHashMap<>();

    /** Raising this is what a node sees when its machine is frozen with its clock. */
    public volatile long aheadMicros;

    public volatile long lostThrough;

    public long now() {
      return WALL_OFFSET + aheadMicros + System.nanoTime() / 1000;
    }

    public ConcurrentNavigableMap<Long, byte[]> batchesOf(int node) {
      return batches.computeIfAbsent(node, unused -> new ConcurrentSkipListMap<>());
    }

    public Transcript transcriptOf(int node) {
      Transcript transcript = new Transcript();
      batchesOf(node).values().forEach(transcript::add);
      return transcript;
    }
  }

  public volatile Fault fault = Fault.NONE;

  /** So many times it hangs up on a goodbye, as if it had died before storing it. */
  final AtomicInteger goodbyesToDrop = new AtomicInteger();

  public final AtomicInteger hellos = new AtomicInteger();
  public final Map<Socket, Integer> connectedNodes = new ConcurrentHashMap<>();

  private final Cluster cluster;
  private final ServerSocket server;
  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();

  public MockMonitor(Cluster cluster) throws IOException {
    this(cluster, new ServerSocket(0, 200, InetAddress.getLoopbackAddress()));
  }

  public MockMonitor(Cluster cluster, ServerSocket server) {
    this.cluster = cluster;
    this.server = server;
    cluster.members.add("127.0.0.1:" + server.getLocalPort());
    inBackground(this::accept);
  }

  /** Passes over a node that has just died, as a real monitor does. */
  public synchronized void sendToAll(AgentMessage message) {
    for (Socket socket : List.copyOf(connectedNodes.keySet())) {
      try {
        send(socket, message);
      } catch (IOException closed) {
        connectedNodes.remove(socket);
      }
    }
  }

  @Override
  public void close() throws IOException {
    server.close();
    hangUp();
  }

  /** Drops every connection, and goes on listening. */
  public void hangUp() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  public int calls() {
    return sockets.size();
  }

  private void accept() throws IOException {
    while (true) {
      Socket socket = server.accept();
      socket.setTcpNoDelay(true);
      sockets.add(socket);
      inBackground(
          () -> {
            try (socket) {
              serve(socket, new DataInputStream(new BufferedInputStream(socket.getInputStream())));
            } finally {
              connectedNodes.remove(socket);
            }
          });
    }
  }

  private void serve(Socket socket, DataInputStream in) throws IOException {
    AgentMessage.Hello hello = (AgentMessage.Hello) next(socket, in);
    hellos.incrementAndGet();
    if (fault == Fault.STARTING) {
      send(socket, new AgentMessage.Refused(AgentMessage.Reason.UNAVAILABLE, "starting"));
      return;
    }
    if (hello.node() != 0 && hello.cluster() != cluster.id) {
      send(socket, new AgentMessage.Refused(AgentMessage.Reason.UNKNOWN_NODE, "another cluster's"));
      return;
    }
    AgentMessage.Goodbye last = cluster.goodbyes.get(hello.node());
    if (last != null && !last.clean()) {
      send(
          socket,
          new AgentMessage.Refused(AgentMessage.Reason.UNKNOWN_NODE, "this node has ended"));
      return;
    }
    int node =
        cluster.nodesByToken.computeIfAbsent(
            hello.token(), unused -> cluster.lastNode.incrementAndGet());
    var held = cluster.batchesOf(node);
    long wanted = held.isEmpty() ? 0 : held.lastKey() + 1;
    synchronized (this) {
      send(
          socket,
          new AgentMessage.Welcome(
              cluster.id, node, cluster.now(), cluster.lostThrough, wanted, cluster.members));
      send(socket, cluster.plan);
      if (wanted > 0) {
        send(socket, new AgentMessage.Ack(wanted - 1));
      }
      connectedNodes.put(socket, node);
    }
    while (true) {
      AgentMessage message = next(socket, in);
      if (message instanceof AgentMessage.Ping ping) {
        send(socket, new AgentMessage.Pong(ping.nonce(), cluster.now(), 0));
      } else if (message instanceof AgentMessage.Batch batch && fault == Fault.NONE) {
        long number = BatchHeader.read(batch.bytes()).number();
        held.put(number, batch.bytes());
        send(socket, new AgentMessage.Ack(number));
      } else if (message instanceof AgentMessage.Goodbye goodbye) {
        if (goodbyesToDrop.getAndDecrement() <= 0) {
          cluster.goodbyes.put(node, goodbye);
        }
        return;
      }
    }
  }

  private AgentMessage next(Socket socket, DataInputStream in) throws IOException {
    AgentMessage message = AgentMessages.read(in);
    while (fault == Fault.PAUSED && !socket.isClosed()) {
      LockSupport.parkNanos(5_000_000);
    }
    return message;
  }

  private synchronized void send(Socket socket, AgentMessage message) throws IOException {
    socket.getOutputStream().write(AgentMessages.encode(message));
  }

  private interface Task {
    void run() throws IOException;
  }

  private static void inBackground(Task task) {
    Thread thread =
        new Thread(
            () -> {
              try {
                task.run();
              } catch (IOException closed) {
                // One end has closed the socket, which is how every connection here ends.
              }
            });
    thread.setDaemon(true);
    thread.start();
  }
}
