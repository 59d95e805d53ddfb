package io.causeline.recorder.launch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.function.Predicate.not;

import io.causeline.recorder.Application;
import io.causeline.recorder.RecordWriter;
import io.causeline.recorder.Recorder;
import io.causeline.recorder.RecorderConfig;
import io.causeline.recorder.base.Log;
import io.causeline.recorder.base.OwnThreads;
import io.causeline.recorder.fields.AllowedMethods;
import io.causeline.recorder.fields.ClassPath;
import io.causeline.recorder.fields.LoadedClasses;
import io.causeline.recorder.fields.Sightings;
import io.causeline.recorder.ring.RecordingOrder;
import io.causeline.recorder.ring.Ring;
import io.causeline.recorder.ring.Segment;
import io.causeline.recorder.shipper.MemoryLimit;
import io.causeline.recorder.shipper.Sender;
import io.causeline.recorder.shipper.Shipper;
import io.causeline.recorder.shipper.recovery.RingFolders;
import io.causeline.recorder.shipper.spool.SegmentFile;
import io.causeline.wire.ForkedSend;
import java.io.BufferedReader;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a {@link Shipper} running beside the application. Its one thread sleeps on the process's
 * output. Each process joins as a new node, and ends the node of the one before.
 *
 * <p>A JVM that can have no such process records nothing. It then runs a sender of its own with the
 * smallest buffers, only to tell the monitors that it is a gap.
 */
public final class ShipperKeeper implements Recorder.Lifecycle {
  private static final long PAUSE_MIN = MILLISECONDS.toNanos(100);
  private static final long PAUSE_MAX = SECONDS.toNanos(30);
  private static final long SEGMENT_WAIT = SECONDS.toNanos(3);
  private static final int FAILED_STARTS_MAX = 3;

  private final String options;
  private final String classPath;
  private final RecorderConfig config;
  private final @Nullable String badOption;
  private final Duration exitWait;
  private final RecordWriter recordWriter = new RecordWriter();
  private final Sightings sightings = new Sightings();
  private final CountDownLatch segmentMade = new CountDownLatch(1);
  private final CountDownLatch closed = new CountDownLatch(1);
  private final CountDownLatch mayExit = new CountDownLatch(1);

  /** Whether the process goes on after the exit, and so still needs the segment's file. */
  private volatile boolean leavesItBehind;

  private volatile @Nullable Application application;
  private volatile @Nullable SegmentFile file;
  private final AtomicBoolean connected = new AtomicBoolean();
  private final Thread thread = OwnThreads.daemon(this::run, "causeline-keeper");

  /** The monotonic time since which nothing is recorded. Only the keeper's thread changes it. */
  private long wantedSince;

  /** As the last process has named them. */
  private String members = "";

  /** That of the thread which made the first actor system. */
  private WeakReference<ClassLoader> loader = new WeakReference<>(null);

  private ShipperKeeper(
      String options, String classPath, RecorderConfig config, @Nullable String badOption) {
    this.options = options;
    this.classPath = classPath;
    this.config = config;
    this.badOption = badOption;
    exitWait = badOption == null ? RecorderConfig.exitWait(options) : RecorderConfig.EXIT_WAIT;
    recordWriter.sightings = sightings;
    if (badOption == null) {
      recordWriter.methods = AllowedMethods.parse(RecorderConfig.given(options).get("methods"));
    }
  }

  /**
   * Makes a recorder that takes no memory, thread or process until {@link Recorder#connect}.
   *
   * @param options the agent's options
   * @param classPath where the process finds these classes
   * @throws IllegalArgumentException if the options are so wrong that they name no monitor
   */
  public static Recorder prepare(String options, String classPath) {
    ShipperKeeper keeper;
    try {
      keeper = new ShipperKeeper(options, classPath, RecorderConfig.parse(options), null);
    } catch (IllegalArgumentException bad) {
      RecorderConfig salvaged = RecorderConfig.salvage(options);
      if (salvaged == null) {
        throw bad;
      }
      keeper = new ShipperKeeper(options, classPath, salvaged, bad.getMessage());
    }
    return new Recorder(keeper.recordWriter, keeper);
  }

  @Override
  public void beginConnecting() {
    if (connected.compareAndSet(false, true)) {
      // No event can come before the first actor system, so none has been missed.
      recordWriter.losses.takeMissed();
      wantedSince = System.nanoTime();
      loader = new WeakReference<>(Thread.currentThread().getContextClassLoader());
      thread.start();
    }
  }

  /** Returns once there is a segment, so that whatever is missed from then on is noted in it. */
  @Override
  public void connect() {
    beginConnecting();
    if (!thread.equals(Thread.currentThread())) {
      OwnThreads.await(segmentMade, System.nanoTime() + SEGMENT_WAIT);
    }
  }

  private void run() {
    try {
      String failure = badOption == null ? keepShipping() : badOption;
      if (failure != null) {
        declareGap("its agent cannot record: " + failure);
      }
    } catch (IOException | RuntimeException | Error e) {
      Log.warn("this JVM is not monitored: " + e);
    } finally {
      segmentMade.countDown();
      mayExit.countDown();
    }
  }

  private Application use(Segment segment) {
    Application made = new Application(recordWriter, segment, System::nanoTime);
    application = made;
    segmentMade.countDown();
    return made;
  }

  /** Returns null once the application has closed, or else why no process can be had. */
  private @Nullable String keepShipping() {
    try {
      MemoryLimit limit = MemoryLimit.find(Path.of("/"));
      ShipperCommand.requireRoom(limit, Runtime.getRuntime().maxMemory(), config);
      SegmentFile made = RingFolders.createFile(config);
      file = made;
      return restartAsNeeded(made, use(made.segment));
    } catch (IOException | RuntimeException | Error e) {
      return "its process cannot start: "
          + (e.getClass() == IOException.class ? e.getMessage() : e);
    }
  }

  private @Nullable String restartAsNeeded(SegmentFile shared, Application follower)
      throws IOException {
    long pause = PAUSE_MIN;
    ClassPath classes = new ClassPath(loader.get());
    for (int failedStarts = 0; !isClosed(); ) {
      long startedAt = System.nanoTime();
      Process started = OwnProcess.start(ShipperCommand.of(classPath, shared.path, config));
      boolean worked = serve(started, follower, classes);
      int status = exitStatus(started);
      if (isClosed()) {
        break;
      } else if (status == Shipper.EXIT_SHORT_OF_MEMORY) {
        return "its process has left, since the container was about to run out of memory";
      }
      failedStarts = worked ? 0 : failedStarts + 1;
      if (failedStarts == FAILED_STARTS_MAX) {
        return "its process keeps ending with status " + status;
      }
      Log.warn("the agent's process has ended with status " + status + ", and is started again");
      pause = System.nanoTime() - startedAt > PAUSE_MAX ? PAUSE_MIN : pause;
      OwnThreads.await(closed, System.nanoTime() + pause);
      Thread.interrupted();
      pause = Math.min(PAUSE_MAX, 2 * pause);
    }
    return null;
  }

  private void eachSecond() {
    recordWriter.loadedClasses.tick();
    recordWriter.generateWriters();
  }

  /** Does what a process says until its output ends. Returns whether it got as far as a monitor. */
  private boolean serve(Process started, Application follower, ClassPath classes) {
    boolean worked = false;
    boolean assigned = false;
    try (BufferedReader output = started.inputReader()) {
      new Shipper.Setup(
              options,
              config.name(),
              config.ringRecords(),
              config.spoolBytes(),
              wantedSince,
              members,
              config.deploy())
          .write(started.getOutputStream());
      LoadedClasses loaded = recordWriter.loadedClasses;
      OwnThreads.daemon(
              () -> sightings.feed(started, closed, this::eachSecond), "causeline-catalog")
          .start();
      classes.list();
      for (String line; (line = output.readLine()) != null; ) {
        if (line.startsWith(Shipper.ASSIGN)) {
          byte[] encoded = Base64.getDecoder().decode(line.substring(Shipper.ASSIGN.length()));
          RecordingOrder assignment = RecordingOrder.decode(encoded);
          follower.follow(
              assignment,
              classes.namesakesFor(assignment.plan(), recordWriter.sendFinder),
              classes::has);
          loaded.seek(
              assignment.plan().allNamesNeeded().stream().filter(not(classes::has)).toList());
          classes.namesWithAClass(assignment.plan()).forEach(sightings::addClass);
          worked = true;
          assigned = true;
        } else if (line.startsWith(Shipper.MEMBERS)) {
          members = line.substring(Shipper.MEMBERS.length());
        } else if (line.startsWith(Shipper.FORKS)) {
          follower.forksAre(
              ForkedSend.decode(
                  Base64.getDecoder().decode(line.substring(Shipper.FORKS.length()))));
        } else if (line.equals(Shipper.UNASSIGN)) {
          follower.unassign();
          worked = true;
        } else if (line.equals(Shipper.ALLOW_EXIT)) {
          mayExit.countDown();
        } else if (line.equals(Shipper.MONITORS_AWAY)) {
          leaveIfItGoesOn();
        } else if (line.equals(Shipper.SIGNALLED)) {
          // A supervisor that signals the process alone may wait for it to end.
          if (!Departure.mayHaveBegun()) {
            started.toHandle().destroyForcibly();
          }
        } else {
          Log.warn(line.startsWith(Log.PREFIX) ? line.substring(Log.PREFIX.length()) : line);
        }
      }
    } catch (IOException | RuntimeException | Error e) {
      // A process must never see its input end while the application goes on recording.
      started.toHandle().destroyForcibly();
      Log.warn("cannot talk to the agent's process: " + e);
    }
    if (assigned) {
      wantedSince = System.nanoTime();
      follower.unassign();
    }
    return worked;
  }

  /** An {@code exit-wait} that is given counts in full, for hosts that end with the JVM. */
  private void leaveIfItGoesOn() {
    if (mayExit.getCount() > 0
        && OwnProcess.mayOutliveJvm()
        && !RecorderConfig.given(options).containsKey("exit-wait")) {
      leavesItBehind = true;
      mayExit.countDown();
    }
  }

  private static int exitStatus(Process ending) {
    try {
      return ending.waitFor();
    } catch (InterruptedException byTheApplication) {
      return exitStatus(ending);
    }
  }

  private void declareGap(String reason) throws IOException {
    Log.warn("this node is unchecked: " + reason);
    SegmentFile shared = file;
    Segment segment = shared == null ? Segment.onHeap(Ring.RECORDS_MIN) : shared.segment;
    Application present = application;
    Application follower = present == null ? use(segment) : present;
    deleteFile();
    recordWriter.losses.fromNowOn(reason);
    follower.recordNothing();
    try (Sender sender = Sender.start()) {
      sender.attach(
          config.withSizes(segment.ringRecords, RecorderConfig.SPOOL_BYTES_MIN),
          segment,
          follower,
          wantedSince,
          RingFolders.NONE);
      while (!isClosed()) {
        OwnThreads.await(closed, System.nanoTime() + PAUSE_MAX);
        Thread.interrupted();
      }
      sender.close(exitWait);
    }
  }

  @Override
  public boolean awaitPlan(Duration limit) {
    Application present = application;
    return present != null && present.awaitPlan(limit);
  }

  @Override
  public void suspend(boolean suspended) {
    throw new UnsupportedOperationException("only a sender inside a simulation can be suspended");
  }

  /**
   * For the JVM's last moment: any other thread that has an event from now on stands still. It
   * waits until the monitors have the last records, since a container ends all its processes with
   * this one. Elsewhere it leaves them to the process once the monitors prove to be away.
   */
  @Override
  public void close() {
    Application present = application;
    if (present == null) {
      return;
    }
    long deadline = System.nanoTime() + exitWait.toNanos();
    recordWriter.exit.begin();
    present.stop();
    closed.countDown();
    // A thread may exit just because it was interrupted.
    Thread.interrupted();
    OwnThreads.await(mayExit, deadline);
    // Otherwise the process removes it, or the next agent ships it if a container ends both.
    if (mayExit.getCount() == 0 && !leavesItBehind) {
      deleteFile();
    }
  }

  private boolean isClosed() {
    return closed.getCount() == 0;
  }

  private void deleteFile() {
    SegmentFile shared = file;
    if (shared != null) {
      SegmentFile.delete(shared.path);
    }
  }
}
