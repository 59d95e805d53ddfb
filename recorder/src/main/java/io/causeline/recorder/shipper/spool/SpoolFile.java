package io.causeline.recorder.shipper.spool;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.causeline.recorder.base.OwnThreads;
import io.causeline.recorder.ring.Identity;
import io.causeline.recorder.shipper.clock.MeasuredClock;
import io.causeline.recorder.shipper.recovery.LeftSpool;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.protocol.AgentMessages;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * What outlives a killed JVM: its node's {@link Label}, then the batches that were slow to be
 * acknowledged. While monitors keep up, nothing is written. The sender holds a lock on the file,
 * which the kernel lifts when it dies. It is a {@link LeftSpool} from then on.
 *
 * <pre>
 * each frame: | mark | length | checksum | label, or clocks, plan and batch |
 * </pre>
 *
 * <p>The clocks say in microseconds how far the node took cluster time to be ahead of its monotonic
 * clock, and of its wall clock.
 *
 * <p>The file is not mapped, since a thread that waits on a mapped page holds up every collection.
 * Nor are its batches synced: after a power loss, those that fail their checksums are a gap.
 */
public final class SpoolFile {
  /** A name without it is that of a spool of 0.6.0. */
  public static final String PREFIX = "node-";

  public static final String NAMES = "*.spool";

  /** It lets a reader find the next frame after damaged bytes. Its last byte is the format. */
  public static final int FRAME_MARK = 0xc5_9d_e1_02;

  /** Batches have this one, whose last byte is the protocol of the agent that recorded them. */
  public static final int BATCH_MARK = 0xc5_9d_e1_00 | AgentMessages.VERSION;

  public static final int BEFORE_BATCH = 2 * Long.BYTES + PlanDate.BYTES;

  public static final int FRAME_HEAD = 3 * Integer.BYTES;

  /** A label's checksum covers this, and a batch's covers its node's token, inverted. */
  public static final long LABELS_KEY = 0;

  /** Closing any channel of a file lifts this process's lock on it, so each is opened only once. */
  public static final Set<Path> OPEN = ConcurrentHashMap.newKeySet();

  private final Path path;
  private final FileChannel channel;
  private final long token;
  private long labelEnd;

  /** Where the last whole frame ends. */
  private long end;

  /** The number of the first batch in the file. */
  private long first;

  /** The number after the last batch in the file; -1 if it has none. */
  private long next = -1;

  private SpoolFile(Path path, FileChannel channel, long token) {
    this.path = path;
    this.channel = channel;
    this.token = token;
  }

  public static Path makeFolder(Path folder) throws IOException {
    return Files.createDirectories(folder, privateTo(folder, "rwx------"));
  }

  /** After a rollback of the monitors, two nodes can have one id. */
  public static String nameOf(Identity node) {
    return PREFIX + node.node() + "-" + Long.toHexString(node.token()) + ".spool";
  }

  public static SpoolFile create(Path folder, Label label) throws IOException {
    Identity node = label.node();
    return create(
        folder, nameOf(node), label.write(new ByteWriter()).toArray(), node.token(), false);
  }

  public static SpoolFile create(Path folder, UnheardNote note) throws IOException {
    return create(folder, note.fileName(), note.encode(), 0, true);
  }

  /** For a note that its spool folder has refused. */
  static SpoolFile createInMemory(Path spoolFolder, UnheardNote note) throws IOException {
    String name = note.fileName() + UnheardNote.tagOf(spoolFolder);
    return create(SegmentFile.defaultFolder(), name, note.encode(), 0, true);
  }

  private static SpoolFile create(
      Path folder, String name, byte[] first, long token, boolean nameSuffices) throws IOException {
    Path path = makeFolder(folder).toRealPath().resolve(name);
    // It gets its name only once it is locked, or a neighbour could take the node for dead.
    Path draft = path.resolveSibling(path.getFileName() + ".new");
    FileChannel channel =
        FileChannel.open(draft, Set.of(CREATE_NEW, READ, WRITE), privateTo(folder, "rw-------"));
    SpoolFile file = new SpoolFile(path, channel, token);
    OPEN.add(path);
    try {
      channel.lock();
      file.writeLabel(first, nameSuffices);
      Files.move(draft, path);
    } catch (IOException e) {
      file.close();
      Files.deleteIfExists(draft);
      throw e;
    }
    OwnThreads.daemon(file::syncLabel, "causeline-spool").start();
    return file;
  }

  private void writeLabel(byte[] label, boolean nameSuffices) throws IOException {
    try {
      append(FRAME_MARK, LABELS_KEY, label);
    } catch (IOException e) {
      if (!nameSuffices) {
        throw e;
      }
    }
    labelEnd = end;
  }

  /** After a power loss, only the label lets a successor end the node. */
  private void syncLabel() {
    try {
      channel.force(true);
    } catch (IOException closedOrFailing) {
      // A disk that fails is reported at the next write.
    }
  }

  /** Brings the file up to date with every batch from this one on. It may be tried again. */
  public void keep(Spool spool, long firstWanted, MeasuredClock clock, PlanDate plan)
      throws IOException {
    long from = Math.max(spool.oldest(), firstWanted);
    boolean startsOver = next < spool.oldest() || from < first || end > 2L * spool.capacity();
    if (startsOver) {
      end = labelEnd;
      first = from;
      next = from;
    }
    long ahead = clock.aheadMicros();
    long aheadOfWall = clock.aheadOfWallMicros();
    for (; next < spool.next(); next++) {
      byte[] batch = spool.get(next);
      ByteBuffer body = ByteBuffer.allocate(BEFORE_BATCH + batch.length);
      plan.write(body.putLong(ahead).putLong(aheadOfWall));
      append(BATCH_MARK, ~token, body.put(batch).array());
    }
    // Only now, so that a kill in between leaves the earlier copies of these batches.
    if (startsOver) {
      channel.truncate(end);
    }
  }

  void empty() throws IOException {
    if (next >= 0) {
      channel.truncate(labelEnd);
      end = labelEnd;
      next = -1;
    }
  }

  void delete() throws IOException {
    try {
      Files.deleteIfExists(path);
    } finally {
      close();
    }
  }

  public void close() throws IOException {
    channel.close();
    OPEN.remove(path);
  }

  private void append(int mark, long key, byte[] body) throws IOException {
    ByteBuffer frame = ByteBuffer.allocate(FRAME_HEAD + body.length);
    frame.putInt(mark).putInt(body.length).putInt(Checksum.of(key, body)).put(body).flip();
    while (frame.hasRemaining()) {
      channel.write(frame, end + frame.position());
    }
    end += frame.limit();
  }

  private static FileAttribute<?>[] privateTo(Path folder, String permissions) {
    return folder.getFileSystem().supportedFileAttributeViews().contains("posix")
        ? new FileAttribute<?>[] {
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions))
        }
        : new FileAttribute<?>[0];
  }
}
