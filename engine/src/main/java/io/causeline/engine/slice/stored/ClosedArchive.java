package io.causeline.engine.slice.stored;

import io.causeline.engine.archive.Archive;
import io.causeline.engine.host.ArchiveFiles;
import io.causeline.engine.host.EngineConfig;
import io.causeline.engine.host.HeapPool;
import io.causeline.engine.host.Owners;
import io.causeline.engine.host.Post;
import io.causeline.engine.pieces.PieceIndex;
import io.causeline.wire.ByteReader;
import java.io.IOException;
import java.util.List;

/**
 * The archive of a monitor that has no ledger yet. It stores and answers nothing. But the ledger
 * may wait for its room, or for another archive's, so it gives and takes last copies. One thread
 * uses it. See journal/bugs/recovery/closed-archives-drop-both-copies.md.
 */
public final class ClosedArchive {
  private static final long NONE = -1;

  private final ArchiveFiles files;
  private final Archive archive;
  private final ArchiveRoom room;
  private final ArchiveRepair repair;

  /** The last slice of those that it is about to drop. */
  private long counted = NONE;

  /** With no ledger, nothing tells one member from another. */
  private record Members(List<String> live) implements Owners {
    @Override
    public String ofSlice(long slice) {
      return live.get(Math.floorMod(slice, live.size()));
    }

    @Override
    public String ofPartition(int partition) {
      return ofSlice(partition);
    }

    @Override
    public boolean isLive(String monitor) {
      return live.contains(monitor);
    }

    @Override
    public List<String> backups(long slice) {
      return List.of();
    }
  }

  /** It reads the archive's catalogs, so make one only when it is needed. */
  public ClosedArchive(EngineConfig config, ArchiveFiles files, Post post) throws IOException {
    this.files = files;
    archive = new Archive(files, config.archiveBytes, config.sliceBytes / 4);
    room = new ArchiveRoom(archive, files);
    var none =
        new SliceQueue(new PieceIndex(), config.heap.share(HeapPool.Use.SLICES_TO_ARCHIVE, 0));
    repair = new ArchiveRepair(archive, room, none, new Departures(), config, post);
  }

  /**
   * Takes one turn. Call it before the messages that have come meanwhile are taken.
   *
   * @param members the monitors that may be running, this one included
   */
  public void tick(long now, List<String> members) throws IOException {
    repair.fetchOrdered(now);
    counted = room.makeForLedger(now, counted) ? NONE : counted;
    if (room.owes() && files.owedBytes() > 0) {
      Owners owners = new Members(members);
      if (counted == NONE) {
        counted = archive.lastSliceOfOldest(files.owedBytes());
        repair.beginCountOfOldest(counted, owners);
      }
      repair.countOldest(owners);
    }
  }

  /** Takes the rest of another archive's message. */
  public void take(String from, ByteReader in) throws IOException {
    try {
      repair.take(from, in);
    } catch (IOException failure) {
      room.noteFailure(0);
      throw failure;
    }
  }
}
