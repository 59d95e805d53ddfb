package io.causeline.recorder.shipper.recovery;

import io.causeline.recorder.base.Boot;
import io.causeline.recorder.base.KeyedHash;
import io.causeline.recorder.base.Log;
import io.causeline.recorder.shipper.spool.PlanDate;
import io.causeline.recorder.shipper.spool.SavedNode;
import io.causeline.recorder.shipper.spool.SegmentFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Another JVM's {@link SegmentFile}. */
public final class LeftRing extends LeftFile {
  /** A file that its finder cannot ship at all waits this long for one that can. */
  public static final Duration KEPT = Duration.ofMinutes(10);

  private LeftRing(Path path, FileChannel channel) {
    super(path, channel);
  }

  static @Nullable public LeftRing open(Path path) throws IOException {
    return open(path, LeftRing::new);
  }

  /** Whether no node has begun in it, so that it holds no record. */
  boolean isBlank() throws IOException {
    return SavedNode.isBlank(firstBytes());
  }

  /** Null if it is blank or damaged, or has a layout that this release does not know. */
  SavedNode.@Nullable Heading heading() throws IOException {
    return SavedNode.heading(firstBytes());
  }

  PlanDate plan() throws IOException {
    SavedNode.Heading heading = heading();
    return heading != null && heading.isOfThisProtocol()
        ? SavedNode.plan(firstBytes())
        : PlanDate.NONE;
  }

  private byte[] firstBytes() throws IOException {
    byte[] first = new byte[SavedNode.HEADING_BYTES];
    channel.read(ByteBuffer.wrap(first), 0);
    return first;
  }

  /** Only for a file that is locked. Null if it holds no batch that may be sent. */
  @Nullable KilledSegment segment(SavedNode.Heading heading, KeyedHash key) throws IOException {
    if (!heading.isOfThisProtocol()) {
      warnOfAnotherRelease();
      return null;
    }
    int records = heading.ringRecords();
    if (heading.isOfThisRelease()
        && channel.size() == SegmentFile.bytes(records)
        && !mayBeTorn(heading)) {
      return new KilledSegment(SegmentFile.mapAll(channel, records), key);
    }
    if (channel.size() < SavedNode.bytes(records)) {
      return null;
    }
    ByteBuffer saved = channel.map(FileChannel.MapMode.READ_ONLY, 0, SavedNode.bytes(records));
    return new KilledSegment(SavedNode.batchesIn(saved, records));
  }

  /** A power loss leaves a disk with pages of different ages, and slots have no checksum. */
  private boolean mayBeTorn(SavedNode.Heading heading) throws IOException {
    return Boot.isAnother(heading.label().boot()) && !SegmentFile.isInMemory(path);
  }

  /** For a locked file that this finder cannot ship. The wait counts from any process's call. */
  void deleteIfUnclaimed() throws IOException {
    if (isBlank()) {
      delete();
      return;
    }
    ByteBuffer found = ByteBuffer.allocate(Long.BYTES);
    channel.read(found, SavedNode.FOUND_DEAD_AT);
    long now = System.currentTimeMillis();
    if (found.getLong(0) == 0) {
      channel.write(found.putLong(0, now).rewind(), SavedNode.FOUND_DEAD_AT);
    } else if (now - found.getLong(0) > KEPT.toMillis()) {
      deleteUnshipped("no agent that can ship it has come for " + KEPT.toMinutes() + " minutes");
    }
  }

  void deleteUnshipped(String reason) throws IOException {
    Log.warn("removing " + path + " with a killed JVM's last records, since " + reason);
    delete();
  }

  /** Only for a file that is locked. It copies through the channel, so that the lock stays. */
  public void moveTo(Path folder) throws IOException {
    Path draft = Files.createTempFile(folder, null, ".new");
    try {
      try (var out = Files.newOutputStream(draft)) {
        Channels.newInputStream(channel.position(0)).transferTo(out);
      }
      Files.move(draft, folder.resolve(path.getFileName()), StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(draft);
    }
    delete();
  }
}
