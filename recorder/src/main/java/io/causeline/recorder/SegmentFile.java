package io.causeline.recorder;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The file behind a shared {@link Segment}, which only its owner can open. The application locks it
 * for as long as it lives, and whichever of the two processes ends first removes it.
 */
final class SegmentFile {
  private static final String PREFIX = "causeline-";
  private static final String SUFFIX = ".ring";

  /** A thread that writes to a mapped file on a disk can be made to wait, and here it cannot. */
  private static final Path LINUX_MEMORY = Path.of("/dev/shm");

  final Path path;
  final Segment segment;

  @SuppressWarnings("UnusedVariable") // The lock would go if the file were collected.
  private final RandomAccessFile locked;

  private SegmentFile(Path path, Segment segment, RandomAccessFile locked) {
    this.path = path;
    this.segment = segment;
    this.locked = locked;
  }

  static long bytes(int ringRecords) {
    return (long) Segment.words(ringRecords) * Long.BYTES;
  }

  static Path defaultFolder() {
    return Files.isDirectory(LINUX_MEMORY)
        ? LINUX_MEMORY
        : Path.of(System.getProperty("java.io.tmpdir"));
  }

  /** Takes every page now, since one that is refused later would be a fault in the application. */
  static SegmentFile create(Path folder, int ringRecords) throws IOException {
    Path path = Files.createTempFile(folder, PREFIX, SUFFIX);
    RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw");
    try {
      file.getChannel().lock();
      byte[] zeros = new byte[64 << 10];
      for (long left = bytes(ringRecords); left > 0; left -= zeros.length) {
        file.write(zeros, 0, (int) Math.min(left, zeros.length));
      }
      return new SegmentFile(path, map(file.getChannel(), ringRecords), file);
    } catch (IOException e) {
      file.close();
      delete(path);
      throw new IOException(path + ": " + e.getMessage(), e);
    }
  }

  /** Maps the file that an application has made. */
  static Segment open(Path path, int ringRecords) throws IOException {
    try (FileChannel file = FileChannel.open(path, READ, WRITE, NOFOLLOW_LINKS)) {
      return map(file, ringRecords);
    }
  }

  private static Segment map(FileChannel file, int ringRecords) throws IOException {
    MappedByteBuffer mapped = file.map(FileChannel.MapMode.READ_WRITE, 0, bytes(ringRecords));
    return new Segment(Memory.of(mapped.load()), ringRecords);
  }

  static void delete(Path path) {
    try {
      Files.deleteIfExists(path);
    } catch (IOException e) {
      Log.warn("cannot remove " + path + ": " + e);
    }
  }

  /** Removes this user's files beside this one whose two processes were both killed. */
  static void removeAbandoned(Path own) throws IOException {
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(own.toAbsolutePath().getParent(), PREFIX + "*" + SUFFIX)) {
      for (Path path : files) {
        if (isAbandoned(path, own)) {
          delete(path);
        }
      }
    }
  }

  private static boolean isAbandoned(Path path, Path own) {
    try {
      // A file that is still empty may be about to be locked.
      if (!Files.getOwner(path, NOFOLLOW_LINKS).equals(Files.getOwner(own))
          || Files.size(path) == 0) {
        return false;
      }
      try (FileChannel file = FileChannel.open(path, READ, WRITE, NOFOLLOW_LINKS)) {
        return file.tryLock() != null;
      }
    } catch (IOException removedMeanwhile) {
      return false;
    }
  }
}
