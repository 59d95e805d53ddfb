package io.causeline.recorder.shipping;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.causeline.recorder.ring.Segment;
import io.causeline.recorder.ring.SegmentFile;
import io.causeline.wire.WireException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Another JVM's {@link SegmentFile}. Whoever gets its lock knows that both processes are gone. */
final class LeftRing {
  /** A file waits this long for an agent of its own cluster. */
  private static final Duration KEPT = Duration.ofMinutes(10);

  private final Path path;
  private final FileChannel channel;

  private LeftRing(Path path, FileChannel channel) {
    this.path = path;
    this.channel = channel;
  }

  /** Null if this process has it open already, or cannot open it. */
  static @Nullable LeftRing open(Path path) throws IOException {
    if (!SpoolFile.OPEN.add(path)) {
      return null;
    }
    try {
      return new LeftRing(path, FileChannel.open(path, READ, WRITE, NOFOLLOW_LINKS));
    } catch (NoSuchFileException | AccessDeniedException notOurs) {
      SpoolFile.OPEN.remove(path);
      return null;
    }
  }

  boolean tryLock() throws IOException {
    return channel.tryLock() != null;
  }

  /** Null if it holds no node that this release could ship. */
  @Nullable Identity node() throws IOException {
    SavedNode.Heading heading = heading();
    return heading == null ? null : heading.identity();
  }

  private SavedNode.@Nullable Heading heading() throws IOException {
    byte[] first = new byte[SavedNode.HEADING_BYTES];
    channel.read(ByteBuffer.wrap(first), 0);
    try {
      SavedNode.Heading heading = SavedNode.heading(first);
      boolean whole = heading != null && SegmentFile.bytes(heading.ringRecords()) == channel.size();
      return whole ? heading : null;
    } catch (WireException beingWritten) {
      return null;
    }
  }

  /** Only for a file that is locked, and holds a node. */
  Segment segment() throws IOException {
    return SegmentFile.mapAll(channel, Objects.requireNonNull(heading()).ringRecords());
  }

  /** The wait counts from the first call, by any process. */
  boolean hasWaitedTooLong() throws IOException {
    ByteBuffer found = ByteBuffer.allocate(Long.BYTES);
    channel.read(found, SavedNode.FOUND_DEAD_AT);
    long now = System.currentTimeMillis();
    if (found.getLong(0) == 0) {
      channel.write(found.putLong(0, now).rewind(), SavedNode.FOUND_DEAD_AT);
    }
    return now - found.getLong(0) > KEPT.toMillis();
  }

  void delete() throws IOException {
    SegmentFile.delete(path);
    close();
  }

  void close() throws IOException {
    channel.close();
    SpoolFile.OPEN.remove(path);
  }
}
