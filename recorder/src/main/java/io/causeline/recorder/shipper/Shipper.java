package io.causeline.recorder.shipper;

import io.causeline.recorder.RecorderConfig;
import io.causeline.recorder.base.Log;
import io.causeline.recorder.base.OwnThreads;
import io.causeline.recorder.fields.Sightings;
import io.causeline.recorder.launch.ShipperKeeper;
import io.causeline.recorder.ring.RecordingOrder;
import io.causeline.recorder.ring.Ring;
import io.causeline.recorder.ring.Segment;
import io.causeline.recorder.shipper.recovery.RingFolders;
import io.causeline.recorder.shipper.spool.SegmentFile;
import io.causeline.wire.Deploy;
import io.causeline.wire.ForkedSend;
import io.causeline.wire.Release;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.security.Security;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;

/**
 * The process that encodes and ships one application's records, so that neither that work nor its
 * compilation happens in the application's JVM. {@link ShipperKeeper} starts it.
 *
 * <p>Its input is its {@link Setup} and then {@link Sightings}, and ends when the application does,
 * however that happens. Its output is lines: assignments, members, and anything else that the
 * application's user should read.
 */
public final class Shipper {
  public static final String ASSIGN = "assign ";
  public static final String UNASSIGN = "unassign";
  public static final String MEMBERS = "members ";
  public static final String FORKS = "forks ";
  public static final String ALLOW_EXIT = "allow exit";
  public static final String MONITORS_AWAY = "monitors away";
  public static final String SIGNALLED = "signalled";
  public static final int EXIT_SHORT_OF_MEMORY = 75;

  /** It leaves when its container has less than this free. */
  public static final long FREE_BYTES_MIN = 16 << 20;

  /** For how long it tries after its application's end, unless a container ends with that. */
  private static final Duration LINGER = Duration.ofSeconds(15);

  /** A signal to a whole group has reached the application too by this time. */
  public static final Duration SIGNAL_SPREAD = Duration.ofSeconds(3);

  private static final Duration CHECK_EVERY = Duration.ofMillis(100);

  /** Beyond either of these the sender is behind, well before a record is shed or a gap opens. */
  private static final Duration OVERDUE_MAX = Duration.ofMillis(150);

  private static final double FULLNESS_MAX = 0.25;

  /**
   * What a shipper is told. The defaults among the options depend on the application's JVM.
   *
   * @param wantedSince the monotonic time since which events have gone unrecorded
   * @param members the monitors that the last process knew of, with spaces between them
   */
  public record Setup(
      String options,
      String name,
      int ringRecords,
      int spoolBytes,
      long wantedSince,
      String members,
      Deploy deploy) {
    public void write(OutputStream to) throws IOException {
      DataOutputStream out = new DataOutputStream(to);
      out.writeUTF(Release.NAME);
      out.writeUTF(options);
      out.writeUTF(name);
      out.writeInt(ringRecords);
      out.writeInt(spoolBytes);
      out.writeLong(wantedSince);
      out.writeUTF(members);
      deploy.write(out);
      out.flush();
    }

    static Setup read(DataInputStream in) throws IOException {
      String release = in.readUTF();
      if (!release.equals(Release.NAME)) {
        throw new IOException("the agent's jar is now " + Release.NAME + ", and was " + release);
      }
      return new Setup(
          in.readUTF(),
          in.readUTF(),
          in.readInt(),
          in.readInt(),
          in.readLong(),
          in.readUTF(),
          Deploy.read(in));
    }

    RecorderConfig config() {
      return RecorderConfig.parse("name=" + name + "," + options)
          .withSizes(ringRecords, spoolBytes)
          .withDeploy(deploy)
          .withMembers(List.of(members.split(" ", -1)));
    }
  }

  private static final class OverOutput implements RecordingOrder.Follower {
    @Override
    public void follow(RecordingOrder assignment) {
      System.out.println(ASSIGN + Base64.getEncoder().encodeToString(assignment.encode()));
    }

    @Override
    public void unassign() {
      System.out.println(UNASSIGN);
    }

    @Override
    public void membersAre(List<String> members) {
      System.out.println(MEMBERS + String.join(" ", members));
    }

    @Override
    public void forksAre(List<ForkedSend> sends) {
      System.out.println(FORKS + Base64.getEncoder().encodeToString(ForkedSend.encode(sends)));
    }

    @Override
    public void allowExit() {
      System.out.println(ALLOW_EXIT);
    }

    @Override
    public void monitorsAreAway() {
      System.out.println(MONITORS_AWAY);
    }

    /** The application has ended already, or will see that this process has. */
    @Override
    public void stop() {}
  }

  private Shipper() {}

  /** The argument is the segment's file. */
  public static void main(String[] arguments) {
    // A signal to the whole process group must leave time to ship the application's last records.
    Runtime.getRuntime().addShutdownHook(new Thread(Shipper::waitForHalt));
    int status = 1;
    try {
      status = ship(Path.of(arguments[0]));
    } catch (IOException | RuntimeException | Error e) {
      Log.warn("the agent's process has failed: " + e);
    } finally {
      Runtime.getRuntime().halt(status);
    }
  }

  private static int ship(Path file) throws IOException {
    Setup setup = Setup.read(new DataInputStream(System.in));
    // Monitors that are restarted may come back at new addresses.
    Security.setProperty("networkaddress.cache.ttl", "1");
    Security.setProperty("networkaddress.cache.negative.ttl", "0");
    SegmentFile shared = SegmentFile.open(file, setup.ringRecords());
    Segment segment = shared.segment;
    RingFolders rings = RingFolders.beside(file);
    rings.removeBlank();
    Sender sender = Sender.start();
    LiveNode node =
        sender.attach(setup.config(), segment, new OverOutput(), setup.wantedSince(), rings);
    Priority priority = new Priority(new IdleClass(), System.nanoTime());
    AtomicBoolean alone = new AtomicBoolean();
    new Thread(() -> closeAfterApplication(sender, priority, node, alone), "causeline-input")
        .start();
    MemoryLimit limit = MemoryLimit.find(Path.of("/"));
    while (!node.hasEnded()) {
      if (limit != null && limit.free() < FREE_BYTES_MIN) {
        return EXIT_SHORT_OF_MEMORY;
      }
      boolean behind =
          sender.overdue().compareTo(OVERDUE_MAX) > 0 || Ring.fullness(segment) > FULLNESS_MAX;
      priority.adjust(System.nanoTime(), behind);
      sender.noteIdleClass(priority.isLow());
      node.awaitEnd(System.nanoTime() + CHECK_EVERY.toNanos());
    }
    if (alone.get()) {
      shared.deleteAndClose();
    }
    return 0;
  }

  private static void closeAfterApplication(
      Sender sender, Priority priority, LiveNode node, AtomicBoolean alone) {
    try {
      Sightings.read(new DataInputStream(System.in), node::sighted);
    } catch (IOException e) {
      Log.warn("the agent's process has lost its application: " + e);
    }
    alone.set(true);
    priority.end(System.nanoTime());
    node.waitToBeHeard();
    sender.close(LINGER);
  }

  /** The application decides whether the signal ends this process. */
  private static void waitForHalt() {
    OwnThreads.await(new CountDownLatch(1), System.nanoTime() + SIGNAL_SPREAD.toNanos());
    System.out.println(SIGNALLED);
    while (true) {
      LockSupport.park();
    }
  }
}
