package io.causeline.ledger.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.causeline.ledger.LedgerSizes;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps enough of the disk free that reports can always be deleted, which itself takes writes.
 *
 * <ol>
 *   <li>Below the reserve the disk is <em>low</em>. Once no majority has room, new reports become a
 *       gap, so the ledger hardly grows.
 *   <li>If something else goes on filling the disk, the ledger deletes a spare file that it wrote
 *       for this purpose.
 *   <li>Only when that space is gone too does the monitor leave the cluster.
 * </ol>
 */
public final class DiskRoom {
  private static final Logger LOG = LoggerFactory.getLogger(DiskRoom.class);

  private static final long MEGABYTE = 1 << 20;
  private static final long RESERVE_BYTES_MIN = 96 * MEGABYTE;
  private static final long RESERVE_BYTES_MAX = 512 * MEGABYTE;
  private static final long RESERVE_SHARE_DIVISOR = 20;

  /** A low disk must gain this much beyond the reserve, so that it does not change by the write. */
  private static final long RECOVERY_BYTES = 16 * MEGABYTE;

  private static final long SPARE_DELETED_BELOW_BYTES = 16 * MEGABYTE;
  private static final long FLOOR_BYTES = 4 * MEGABYTE;

  /** About what the {@code NativeLibraries} take. */
  private static final long START_BYTES = 20 * MEGABYTE;

  private static final long LOOK_AGAIN_MILLIS = 200;

  private static final String SPARE = "spare";

  private final Path dir;
  private final Path spare;
  private final LedgerSizes limits;
  private final long reserveBytes;
  private boolean spareWritten;
  private volatile boolean low;
  private volatile long bytesToCopy;
  private volatile @Nullable String shortage;

  public DiskRoom(Path dir, LedgerSizes limits) {
    this.dir = dir;
    this.limits = limits;
    spare = dir.resolve(SPARE);
    spareWritten = spare.toFile().length() == limits.spareMegabytes() * MEGABYTE;
    reserveBytes = reserveBytes(dir);
  }

  /** The free space below which the archive gives way. */
  public static long bytesLeftByArchive(Path dir) {
    return 2 * bytesToLeave(dir);
  }

  /** The size of a disk that holds so many bytes without the archive's giving way. */
  public static long diskToHold(long bytes) {
    long most = bytes + 2 * (RESERVE_BYTES_MAX + 4 * RECOVERY_BYTES);
    return bytes + 2 * (reserveOf(most) + 4 * RECOVERY_BYTES);
  }

  /** The free space that a monitor's other files must leave, for reports to be stored. */
  public static long bytesToLeave(Path dir) {
    return reserveBytes(dir) + 4 * RECOVERY_BYTES;
  }

  /** Gives up the spare file if a start would take the disk to where that is due. */
  public static void makeRoomToStart(Path dir, LedgerSizes limits) throws IOException {
    if (limits.freeBytes().applyAsLong(dir) < START_BYTES + SPARE_DELETED_BELOW_BYTES) {
      Files.deleteIfExists(dir.resolve(SPARE));
    }
  }

  /** A monitor that exited instead would stay away after room was made. */
  public static void awaitRoomToStart(Path dir) throws IOException {
    awaitRoomToStart(dir, LedgerSizes.DEFAULT);
  }

  public static void awaitRoomToStart(Path dir, LedgerSizes limits) throws IOException {
    String why = whyNoStart(dir, limits);
    if (why != null) {
      LOG.warn("{}", why);
    }
    while (whyNoStart(dir, limits) != null) {
      pause(dir);
    }
  }

  /** Null if the disk has room for a start. */
  public static @Nullable String whyNoStart(Path dir, LedgerSizes limits) {
    Path existing = dir.toAbsolutePath();
    while (!Files.exists(existing) && existing.getParent() != null) {
      existing = existing.getParent();
    }
    return limits.freeBytes().applyAsLong(existing) >= START_BYTES
        ? null
        : "the disk that holds %s is full; this monitor starts once %d MB are free"
            .formatted(dir, START_BYTES / MEGABYTE);
  }

  private static void pause(Path dir) throws InterruptedIOException {
    try {
      Thread.sleep(LOOK_AGAIN_MILLIS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the disk that holds " + dir + " is full");
    }
  }

  public boolean low() {
    return low;
  }

  /** The free space that the rest of a copy of the database should have, or 0. */
  public long bytesWanted() {
    long left = bytesToCopy;
    return left <= 0 ? 0 : left + 2 * SPARE_DELETED_BELOW_BYTES;
  }

  /** Why a copy of the database cannot begin, while one waits. */
  public @Nullable String shortage() {
    return shortage;
  }

  /** Whether so many more bytes would cost the archive nothing. */
  public boolean canSpare(long bytes) {
    return limits.freeBytes().applyAsLong(dir) - bytes >= bytesLeftByArchive(dir);
  }

  /** Claims room for what a copy has yet to write, until it is called again. */
  public void expectCopy(long bytesLeft) {
    bytesToCopy = bytesLeft;
    if (bytesLeft == 0) {
      shortage = null;
    }
  }

  /** Whether the expected copy fits. If not, it waits a moment, since the archive may make way. */
  public boolean awaitRoomToCopy() throws InterruptedIOException {
    if (bytesToCopy > 0 && !fits(bytesToCopy)) {
      shortage =
          "the disk that holds %s needs %d MB free for a copy of the database"
              .formatted(dir, bytesWanted() / MEGABYTE);
      pause(dir);
      return false;
    }
    shortage = null;
    return true;
  }

  public boolean fits(long bytes) {
    return bytes + FLOOR_BYTES <= limits.freeBytes().applyAsLong(dir);
  }

  /** Looks at the disk, and fails if it is too full to write to. */
  public void check() throws IOException {
    long free = limits.freeBytes().applyAsLong(dir);
    low = free < reserveBytes + (low ? RECOVERY_BYTES : 0);
    if (free < SPARE_DELETED_BELOW_BYTES && Files.deleteIfExists(spare)) {
      spareWritten = false;
    } else if (free < FLOOR_BYTES) {
      throw new IOException(
          "the disk that holds %s is full; the ledger needs %d MB free"
              .formatted(dir, FLOOR_BYTES / MEGABYTE));
    } else if (!spareWritten
        && free > reserveBytes + RECOVERY_BYTES + limits.spareMegabytes() * MEGABYTE) {
      writeSpare();
    }
  }

  private static long reserveBytes(Path dir) {
    return reserveOf(dir.toFile().getTotalSpace());
  }

  private static long reserveOf(long diskBytes) {
    long share = diskBytes / RESERVE_SHARE_DIVISOR;
    return Math.max(RESERVE_BYTES_MIN, Math.min(RESERVE_BYTES_MAX, share));
  }

  /** The bytes are random, since a file system may compress zeros to nothing. */
  private void writeSpare() throws IOException {
    byte[] block = new byte[(int) MEGABYTE];
    ThreadLocalRandom.current().nextBytes(block);
    try (var file = Files.newOutputStream(spare, CREATE, WRITE)) {
      for (int i = 0; i < limits.spareMegabytes(); i++) {
        file.write(block);
      }
    }
    spareWritten = true;
  }
}
