package io.causeline.recorder.shipper.spool;

import static java.nio.channels.FileChannel.MapMode.READ_WRITE;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.causeline.recorder.base.Log;
import io.causeline.recorder.base.Memory;
import io.causeline.recorder.ring.Segment;
import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The file behind a {@link SavedNode} and a shared {@link Segment}, which only its owner can open.
 * Each of the two processes locks a byte of it for as long as it lives, and the last to end removes
 * it. If both are killed, it is a {@code LeftRing}.
 */
public final class SegmentFile {
  private static final String PREFIX = "causeline-";
  private static final String SUFFIX = ".ring";
  public static final String NAMES = PREFIX + "*" + SUFFIX;

  private static final long APPLICATIONS_BYTE = 0;
  private static final long SENDERS_BYTE = 1;

  /** A thread that writes to a mapped file on a disk can be made to wait, and here it cannot. */
  private static final Path LINUX_MEMORY = Path.of("/dev/shm");

  /** Removes others' files beside one that does not fit. */
  public interface RoomMaker {
    /** Returns whether it has freed any room. */
    boolean makeRoom(Path file) throws IOException;
  }

  public final Path path;
  public final Segment segment;

  /** The lock would go if the file were collected. */
  private final Closeable locked;

  private SegmentFile(Path path, Segment segment, Closeable locked) {
    this.path = path;
    this.segment = segment;
    this.locked = locked;
  }

  public static long bytes(int ringRecords) {
    return SavedNode.bytes(ringRecords) + segmentBytes(ringRecords);
  }

  public static long segmentBytes(int ringRecords) {
    return (long) Segment.words(ringRecords) * Long.BYTES;
  }

  public static boolean isInMemory(Path path) throws IOException {
    return Files.getFileStore(path).type().equals("tmpfs");
  }

  public static Path defaultFolder() {
    return Files.isDirectory(LINUX_MEMORY)
        ? LINUX_MEMORY
        : Path.of(System.getProperty("java.io.tmpdir"));
  }

  /** Takes every page now, since one that is refused later would be a fault in the application. */
  public static SegmentFile create(Path folder, int ringRecords, RoomMaker roomMaker)
      throws IOException {
    Path path = Files.createTempFile(folder, PREFIX, SUFFIX);
    RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw");
    try {
      SpoolFile.OPEN.add(path.toRealPath());
      file.getChannel().lock(APPLICATIONS_BYTE, 1, false);
      byte[] zeros = new byte[64 << 10];
      for (long left; (left = bytes(ringRecords) - file.getFilePointer()) > 0; ) {
        try {
          file.write(zeros, 0, (int) Math.min(left, zeros.length));
        } catch (IOException e) {
          boolean full = folder.toFile().getUsableSpace() < left;
          if (!full || !roomMaker.makeRoom(path)) {
            throw e;
          }
        }
      }
      return new SegmentFile(path, map(file.getChannel(), ringRecords), file);
    } catch (IOException e) {
      file.close();
      delete(path);
      throw new IOException(path + ": " + e.getMessage(), e);
    }
  }

  /** For the sender: opens the file that its application has made. */
  public static SegmentFile open(Path path, int ringRecords) throws IOException {
    SpoolFile.OPEN.add(path.toRealPath());
    FileChannel file = FileChannel.open(path, READ, WRITE, NOFOLLOW_LINKS);
    if (file.tryLock(SENDERS_BYTE, 1, false) == null) {
      file.close();
      throw new IOException("another process has taken " + path);
    }
    return new SegmentFile(path, mapAll(file, ringRecords), file);
  }

  public static Segment mapAll(FileChannel file, int ringRecords) throws IOException {
    MappedByteBuffer saved = file.map(READ_WRITE, 0, SavedNode.bytes(ringRecords));
    return new SavedSegment(map(file, ringRecords), new SavedNode(saved, ringRecords));
  }

  private static Segment map(FileChannel file, int ringRecords) throws IOException {
    MappedByteBuffer mapped =
        file.map(READ_WRITE, SavedNode.bytes(ringRecords), segmentBytes(ringRecords));
    return new Segment(Memory.of(mapped.load()), ringRecords);
  }

  public void deleteAndClose() throws IOException {
    delete(path);
    locked.close();
  }

  public static void delete(Path path) {
    try {
      Files.deleteIfExists(path);
    } catch (IOException e) {
      Log.warn("cannot remove " + path + ": " + e);
    }
  }
}
