package io.causeline.monitor.store;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.causeline.ledger.disk.DiskRoom;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * One file for each segment. No acknowledgement waits for a sync, since two other monitors hold the
 * batch. A finished segment is synced all the same: with an empty log after a power loss of the
 * whole cluster, the agents would have to send their whole spools again.
 */
public final class DiskSegments implements SegmentFiles {
  private static final String SUFFIX = ".batches";

  /** Syncs take at most a fifth of the time, so that a slow disk is left to the ledger. */
  private static final int REST_PER_SYNC = 4;

  /** A disk writes so much in some tens of milliseconds. */
  private static final long CACHED_BYTES_MAX = 24 << 20;

  private final Path folder;
  private final DirectWriter direct = new DirectWriter();

  /** For each segment that is not synced, how many of its bytes went into the cache. */
  private final TreeMap<Long, Long> unsynced = new TreeMap<>();

  private Caching caching = Caching.ALWAYS;
  private long restsUntil = System.nanoTime();

  public DiskSegments(Path folder) throws IOException {
    this.folder = Files.createDirectories(folder);
  }

  @Override
  public void cache(Caching when) {
    caching = when;
  }

  @Override
  public List<Long> list() throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(name -> name.matches("\\d{1,10}\\" + SUFFIX))
          .map(name -> Long.parseLong(name.replace(SUFFIX, "")))
          .sorted()
          .toList();
    }
  }

  /** The archive begins to give way at twice the reserve. */
  @Override
  public boolean hasRoomToSpare() {
    return folder.toFile().getUsableSpace() > 3 * DiskRoom.bytesToLeave(folder);
  }

  /** Checkpoints stop at the reserve itself, and a backlog is never checked without them. */
  @Override
  public long bytesForBacklog() {
    return Math.max(0, folder.toFile().getUsableSpace() - DiskRoom.bytesToLeave(folder) * 3 / 2);
  }

  @Override
  public void write(long segment, int offset, ByteBuffer bytes) throws IOException {
    if (folder.toFile().getUsableSpace() < DiskRoom.bytesToLeave(folder)) {
      throw new IOException("the rest of the disk is kept for reports");
    }
    boolean cached =
        caching == Caching.ALWAYS
            || (caching == Caching.WHILE_THE_DISK_KEEPS_UP && cachedBytes() < CACHED_BYTES_MAX);
    long length = bytes.remaining();
    try (FileChannel file = FileChannel.open(path(segment), CREATE, WRITE)) {
      if (cached) {
        DirectWriter.writeCached(file, offset, bytes);
      } else {
        direct.write(path(segment), file, offset, bytes);
      }
    }
    unsynced.merge(segment, cached ? length : 0, Long::sum);
    if (unsynced.firstKey() < segment && System.nanoTime() - restsUntil >= 0) {
      sync(unsynced.pollFirstEntry().getKey());
    }
  }

  /** How much the cache may have yet to write. */
  long cachedBytes() {
    return unsynced.values().stream().mapToLong(Long::longValue).sum();
  }

  @Override
  public void read(long segment, int offset, ByteBuffer into) throws IOException {
    try (FileChannel file = FileChannel.open(path(segment))) {
      int start = into.position();
      int count = 0;
      while (into.hasRemaining() && count >= 0) {
        count = file.read(into, (long) offset + into.position() - start);
      }
    }
  }

  @Override
  public void delete(long segment) throws IOException {
    unsynced.remove(segment);
    Files.deleteIfExists(path(segment));
  }

  private void sync(long segment) throws IOException {
    long began = System.nanoTime();
    try (FileChannel file = FileChannel.open(path(segment), WRITE);
        FileChannel names = FileChannel.open(folder)) {
      file.force(false);
      names.force(true);
    }
    long now = System.nanoTime();
    restsUntil = now + REST_PER_SYNC * (now - began);
  }

  private Path path(long segment) {
    return folder.resolve(segment + SUFFIX);
  }
}
