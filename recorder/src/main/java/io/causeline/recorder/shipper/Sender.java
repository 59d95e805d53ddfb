package io.causeline.recorder.shipper;

import io.causeline.recorder.Application;
import io.causeline.recorder.RecordWriter;
import io.causeline.recorder.Recorder;
import io.causeline.recorder.RecorderConfig;
import io.causeline.recorder.base.Log;
import io.causeline.recorder.base.OwnThreads;
import io.causeline.recorder.ring.Identity;
import io.causeline.recorder.ring.RecordingOrder;
import io.causeline.recorder.ring.Segment;
import io.causeline.recorder.ring.Yielding;
import io.causeline.recorder.shipper.link.CredentialsFolder;
import io.causeline.recorder.shipper.link.Dialer;
import io.causeline.recorder.shipper.link.Uplink;
import io.causeline.recorder.shipper.recovery.RingFolders;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.Selector;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A background thread that drains and ships for any number of recorders. A {@link Shipper} runs one
 * for a real application, and a simulation runs its own.
 */
public final class Sender implements AutoCloseable {
  static final String THREAD_NAME = "causeline-sender";

  private static final long IDLE_NANOS = 1_000_000_000;
  private static final int LOOK_UP_THREADS = 3;
  private static final int LOOK_UPS_MAX = 4096;

  private final UnaryOperator<InetSocketAddress> route;
  private final Selector selector;
  private final ThreadPoolExecutor lookUps;
  private final List<Node> nodes = new CopyOnWriteArrayList<>();
  private final Map<Path, CredentialsFolder> credentialsByFolder = new HashMap<>();
  private final Yielding yielding = new Yielding();
  private volatile boolean closed;

  /** When the round of work that is under way, or the next, was to begin at the latest. */
  private volatile long dueAt = System.nanoTime();

  /** What a sender's thread works for. */
  public interface Node {
    Identity identity();

    /** For any thread. It is 0 unless a recorder of this JVM has that id. */
    default int id() {
      return 0;
    }

    /** Does what is due, and returns when to come back unless a socket stirs first. */
    long work(long now) throws IOException;

    void end();

    boolean hasEnded();

    void beginClosing(long deadline);

    void awaitEnd(long deadline);
  }

  private record InThisJvm(Application application, LiveNode node) implements Recorder.Lifecycle {
    @Override
    public boolean awaitPlan(Duration limit) {
      return application.awaitPlan(limit);
    }

    @Override
    public void suspend(boolean suspended) {
      node.suspend(suspended);
    }

    @Override
    public void close() {
      long deadline = System.nanoTime() + LiveNode.CLOSE_LIMIT.toNanos();
      node.beginClosing(deadline);
      node.awaitEnd(deadline);
    }
  }

  private Sender(UnaryOperator<InetSocketAddress> route) throws IOException {
    this.route = route;
    selector = Selector.open();
    lookUps =
        new ThreadPoolExecutor(
            LOOK_UP_THREADS,
            LOOK_UP_THREADS,
            2,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(LOOK_UPS_MAX),
            task -> OwnThreads.daemon(task, "causeline-look-up"),
            new ThreadPoolExecutor.DiscardPolicy());
    lookUps.allowCoreThreadTimeOut(true);
  }

  public static Sender start() throws IOException {
    return start(UnaryOperator.identity());
  }

  /** For simulations: {@code route} says where to connect in order to reach a monitor. */
  public static Sender start(UnaryOperator<InetSocketAddress> route) throws IOException {
    Sender sender = new Sender(route);
    OwnThreads.daemon(sender::run, THREAD_NAME).start();
    return sender;
  }

  /** Opens a recorder in this JVM. It returns at once, and connects in the background. */
  public Recorder open(RecorderConfig config) {
    return open(config, Segment.onHeap(config.ringRecords()));
  }

  /** Ships what killed JVMs leave in the spool folder, and returns only if that fails. */
  public void shipDeadNodes(RecorderConfig config) throws InterruptedException {
    var rings = new RingFolders(List.of(Objects.requireNonNull(config.spoolFolder())), null, null);
    var search = new DeadNodeSearch(config, rings, dialer(config));
    SenderTask.Step step =
        now -> {
          search.work(now, DeadNodeSearch.ANY_CLUSTER);
          return true;
        };
    SenderTask task = new SenderTask(config.name(), step, search::end);
    serve(task);
    task.awaitEnd();
  }

  public Recorder open(RecorderConfig config, Segment segment) {
    RecordWriter recordWriter = new RecordWriter();
    Application application = new Application(recordWriter, segment, config.localNanos());
    LiveNode node =
        attach(config, segment, application, config.localNanos().getAsLong(), RingFolders.NONE);
    return new Recorder(recordWriter, new InThisJvm(application, node));
  }

  /**
   * Ships what an application writes to a segment.
   *
   * @param wantedSince the local time since which its events have gone unrecorded
   */
  public LiveNode attach(
      RecorderConfig config,
      Segment segment,
      RecordingOrder.Follower application,
      long wantedSince,
      RingFolders rings) {
    LiveNode node = new LiveNode(config, segment, application, wantedSince, rings, dialer(config));
    serve(node);
    return node;
  }

  public Dialer dialer(RecorderConfig config) {
    return new Dialer(selector, lookUps, credentials(config.credentials()), yielding, route);
  }

  public void serve(Node node) {
    nodes.add(node);
    selector.wakeup();
  }

  /** For how long the thread has had work to do that it has not finished; negative if it rests. */
  public Duration overdue() {
    return Duration.ofNanos(System.nanoTime() - dueAt);
  }

  /** Says whether the thread has idle priority. */
  void noteIdleClass(boolean idle) {
    yielding.setNeedless(idle);
  }

  /** Closes the recorder of one node in the background. */
  public void beginClosing(int nodeId, Duration limit) {
    nodes.stream()
        .filter(node -> nodeId != 0 && node.id() == nodeId)
        .forEach(node -> node.beginClosing(System.nanoTime() + limit.toNanos()));
  }

  /** Closes every recorder, within half a second in all, and ends the thread. */
  @Override
  public void close() {
    close(LiveNode.CLOSE_LIMIT);
  }

  /** Closes with more patience, for a process that is not an application's. */
  public void close(Duration limit) {
    long deadline = System.nanoTime() + limit.toNanos();
    nodes.forEach(node -> node.beginClosing(deadline));
    nodes.forEach(node -> node.awaitEnd(deadline));
    closed = true;
    selector.wakeup();
  }

  private synchronized @Nullable CredentialsFolder credentials(@Nullable Path folder) {
    return folder == null
        ? null
        : credentialsByFolder.computeIfAbsent(folder, CredentialsFolder::new);
  }

  private void run() {
    try (selector) {
      while (!closed || !nodes.isEmpty()) {
        long wakeAt = System.nanoTime() + IDLE_NANOS;
        for (Node node : nodes) {
          long due = work(node);
          wakeAt = due - wakeAt < 0 ? due : wakeAt;
        }
        // The application may interrupt every thread, which would close the spool file.
        Thread.interrupted();
        long millis = Math.max(1, (wakeAt - System.nanoTime() + 999_999) / 1_000_000);
        long sleptAt = System.nanoTime();
        dueAt = sleptAt + millis * 1_000_000;
        selector.select(key -> ((Uplink) key.attachment()).socketReady(), millis);
        yielding.wokeUp(sleptAt);
      }
    } catch (IOException e) {
      Log.warn("the agent has stopped: " + e);
      nodes.forEach(Node::end);
    } finally {
      lookUps.shutdown();
    }
  }

  private long work(Node node) {
    long now = System.nanoTime();
    long due = now;
    try {
      due = node.work(now);
    } catch (IOException | RuntimeException | Error e) {
      // A half-written batch cannot be trusted. Silence makes the monitors open a gap.
      node.end();
      Log.warn("the agent has stopped recording " + node.identity().name() + ": " + e);
    }
    if (node.hasEnded()) {
      nodes.remove(node);
    }
    return due;
  }
}
