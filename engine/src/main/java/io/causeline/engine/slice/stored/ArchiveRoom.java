package io.causeline.engine.slice.stored;

import io.causeline.engine.archive.Archive;
import io.causeline.engine.host.ArchiveFiles;
import io.causeline.engine.host.Timing;
import java.io.IOException;

/**
 * Fits an archive to a disk that runs short. Another program may fill that for only a moment, on
 * all monitors at once, so the archive gives up a quarter at most until the shortage has lasted.
 */
final class ArchiveRoom {
  private static final long LASTING_MICROS = 3 * Timing.PROMISE;

  /** From then on the others fetch what only this archive has, and it stores nothing new. */
  private static final long HANDS_OVER_MICROS = Timing.PROMISE / 2;

  /** The ledger waits no longer for a count that does not end, once nobody fetches any more. */
  private static final long LEDGER_WAITS_MICROS = 12 * Timing.PROMISE;

  /** An archive that has grown by this much in a shortage is itself what fills the disk. */
  private static final long GROWTH_BYTES_MAX = 32 << 20;

  /** Free space changes all the time. With this much more, what was dropped is fetched again. */
  private static final long REGAINED_BYTES_MIN = 64 << 20;

  private static final double CROWDED_FULLNESS = 0.9;

  private final Archive archive;
  private final ArchiveFiles files;
  private boolean isShort;
  private long shortSince;

  private boolean handsOver;

  private long bytesBeforeShortage;
  private long measuredAt;

  /** The most that the archive could take when it last dropped for the disk, if it has. */
  private long capacityAtDrop = Long.MAX_VALUE;

  private boolean owes;
  private long owesSince;
  private boolean othersHaveCopies;
  private boolean wasFetchedFrom;
  private long backlogBytes;

  private boolean fails;
  private long failedAt;
  private long changes;

  ArchiveRoom(Archive archive, ArchiveFiles files) {
    this.archive = archive;
    this.files = files;
  }

  /** Drops what has to go, and returns whether a new slice may be written. */
  boolean make(long now) throws IOException {
    boolean madeWay = mayMakeWay(now) && archive.dropOwed(Long.MAX_VALUE);
    ArchiveFiles.Room room = files.room();
    if (madeWay) {
      capacityAtDrop = archive.bytes() + room.spareBytes();
      changes++;
    }
    if (room.spareBytes() < 0 && !isShort) {
      shortSince = now;
      // A shortage that soon follows another has no new quarter to use up.
      if (now - measuredAt >= LASTING_MICROS) {
        measuredAt = now;
        bytesBeforeShortage = archive.bytes();
      }
    }
    boolean hasLasted = now - shortSince >= LASTING_MICROS;
    while (room.spareBytes() < 0 && (hasLasted || costsLittle(room)) && archive.dropOldest()) {
      room = files.room();
      capacityAtDrop = archive.bytes() + room.spareBytes();
      changes += hasLasted ? 1 : 0;
    }
    boolean hasEnded = isShort && room.spareBytes() >= 0;
    isShort = room.spareBytes() < 0;
    boolean handedOver = handsOver;
    handsOver = isShort && now - shortSince >= HANDS_OVER_MICROS;
    if (!isShort && archive.bytes() + room.spareBytes() - REGAINED_BYTES_MIN > capacityAtDrop) {
      capacityAtDrop = Long.MAX_VALUE;
      archive.regainRoom();
      changes++;
    } else if (hasEnded || handsOver != handedOver) {
      changes++;
    }
    if (now - failedAt >= LASTING_MICROS) {
      // An idle archive writes nothing, so only a fetch can show whether its disk works again.
      noteWrite();
    }
    return room.takesWrites() && !handsOver;
  }

  /**
   * In place of {@link #make} in a {@link ClosedArchive}, which drops only for the ledger.
   *
   * @param counted the last slice whose copies are being counted
   * @return whether that count is over
   */
  boolean makeForLedger(long now, long counted) throws IOException {
    isShort = files.room().spareBytes() <= 0;
    if (mayMakeWay(now)) {
      archive.dropOwed(counted);
      othersHaveCopies = false;
      owesSince = now;
      return true;
    }
    return !owes;
  }

  /** Whether the ledger waits for room that this archive could make. */
  boolean owes() {
    return owes;
  }

  /** Another archive has fetched slices from this one. */
  void noteFetch() {
    wasFetchedFrom = true;
  }

  /** Before the ledger gets its room, the others fetch what would have no copy left. */
  private boolean mayMakeWay(long now) {
    long owed = files.owedBytes();
    boolean owesNow = owed > 0 && owed <= archive.bytes();
    if (owesNow != owes) {
      owes = owesNow;
      owesSince = now;
      othersHaveCopies = false;
      // Slices that come from now on are too new for the count, and must not go with older ones.
      archive.endVolume();
      changes++;
    }
    owesSince = wasFetchedFrom ? now : owesSince;
    wasFetchedFrom = false;
    return owes && (othersHaveCopies || now - owesSince >= LEDGER_WAITS_MICROS);
  }

  /** A count that began after the latest change has found nothing left to fetch. */
  void noteSettled() {
    othersHaveCopies = true;
  }

  /**
   * Drops the oldest slices until it leaves so much of its size free.
   *
   * @param backlog what the log has of unchecked time. On a short disk, as much goes at once
   */
  void lend(long bytes, long size, long backlog) throws IOException {
    backlogBytes = backlog;
    for (boolean more = bytes > 0; more && archive.bytes() > size - bytes; ) {
      more = archive.dropOldest();
    }
  }

  private boolean costsLittle(ArchiveFiles.Room room) {
    long left = archive.bytes() - Math.max(-room.spareBytes(), archive.oldestBytes());
    return left + backlogBytes >= bytesBeforeShortage / 4 * 3
        || archive.bytes() > bytesBeforeShortage + GROWTH_BYTES_MAX;
  }

  void noteFailure(long now) {
    fails = true;
    failedAt = now;
  }

  void noteWrite() {
    changes += fails ? 1 : 0;
    fails = false;
  }

  /** Whether it can take copies from other monitors. */
  boolean takesCopies() {
    return !isShort && !fails && !owes;
  }

  /** False while writes fail, or a shortage has lasted for more than a moment. */
  boolean keepsNewSlices() {
    return !handsOver && !fails;
  }

  /** Whether a further copy would soon push out an older one. */
  boolean isCrowded() {
    return archive.fullness() > CROWDED_FULLNESS || capacityAtDrop != Long.MAX_VALUE;
  }

  /** It grows whenever copies were given up, or can be taken again, so that a count is due. */
  long changes() {
    return changes;
  }
}
