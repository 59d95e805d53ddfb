package io.causeline.ledger.raft;

import io.causeline.ledger.Codec;
import io.causeline.ledger.disk.DataFolder;
import io.causeline.ledger.disk.Database;
import io.causeline.ledger.disk.DiskRoom;
import io.causeline.ledger.disk.Stretch;
import io.causeline.ledger.group.Position;
import io.causeline.ledger.raft.PeerCalls.Call;
import io.causeline.ledger.raft.StoreOffers.Offer;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.thirdparty.io.netty.util.concurrent.DefaultThreadFactory;
import org.apache.ratis.util.FileUtils;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/**
 * Takes another monitor's store in place of this one's. Its files are copied if the disk can spare
 * the room. Otherwise hard links to the own files are <em>patched</em> with the rows that differ,
 * which takes more processor time. No step has a fixed time for work that grows with the data.
 */
public final class StoreTransfer {
  /** The other store may have shrunk meanwhile. */
  private static final long ASK_AGAIN_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Well over the time that the archive takes to make way. The other monitor's files are held. */
  private static final long PATCH_AWAITS_ROOM_NANOS = TimeUnit.MINUTES.toNanos(2);

  /** A patch that outgrows its estimate claims as much again as it has written, up to this. */
  private static final long PATCH_CLAIMS_AHEAD_BYTES = 256 << 20;

  /** A copy that was put off for want of room, and where the store stood then. */
  private record PutOff(Position at, long askedAtNanos) {}

  private final Replica replica;
  private final DataFolder folder;
  private final PeerCalls peers;
  private final DiskRoom room;
  private volatile @Nullable PutOff putOff;
  private volatile boolean busy;
  private boolean ownIsDamaged;

  public StoreTransfer(Replica replica, DataFolder folder, PeerCalls peers, DiskRoom room) {
    this.room = room;
    this.replica = replica;
    this.folder = folder;
    this.peers = peers;
  }

  /**
   * Brings the replica up to the store of the monitor at the address. With too little room it
   * changes nothing, leaves its claim standing, and returns false.
   *
   * @param meanwhile is run often, on any thread, and just before the exchange. It may throw
   */
  public synchronized boolean copyFrom(String address, Runnable meanwhile) throws IOException {
    PutOff before = putOff;
    if (before != null
        && System.nanoTime() - before.askedAtNanos() < ASK_AGAIN_NANOS
        && !room.awaitRoomToCopy()) {
      return false;
    }
    busy = true;
    putOff = null;
    try {
      Offer offer = Codec.read(call(address, Call.OFFER, PeerCalls.NOTHING), Offer.class);
      return new Copying(address, offer, meanwhile).run();
    } finally {
      if (putOff == null) {
        room.expectCopy(0);
      }
      busy = false;
    }
  }

  /** Gives up the claim of a copy that was put off. */
  public void forgetPutOff() {
    if (putOff != null && !busy) {
      putOff = null;
      room.expectCopy(0);
    }
  }

  /** The same if the store has moved on without it. */
  public void forgetPutOffIfMoved() {
    PutOff waiting = putOff;
    if (waiting != null && !waiting.at().equals(replica.applied())) {
      forgetPutOff();
    }
  }

  private final class Copying {
    private final String address;
    private final Offer offer;
    private final Runnable meanwhile;
    private long expected;
    private long written;

    Copying(String address, Offer offer, Runnable meanwhile) {
      this.address = address;
      this.offer = offer;
      this.meanwhile = meanwhile;
    }

    boolean run() throws IOException {
      boolean patches = replica.summary() != null && !ownIsDamaged && !room.canSpare(offer.bytes());
      Path copy = null;
      ScheduledExecutorService signs =
          Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("ledger-hold", true));
      try {
        var unused = signs.scheduleWithFixedDelay(this::hold, 1, 1, TimeUnit.SECONDS);
        try {
          copy = patches ? replica.copy() : Files.createDirectories(folder.scratch());
          expected = Math.max(0, offer.bytes() - DataFolder.bytesIn(copy));
          if (!room.canSpare(expected)) {
            // A whole store is on offer, and old slices are worth more than a damaged one.
            folder.emptyDamaged();
          }
          room.expectCopy(expected);
          if (!room.awaitRoomToCopy()) {
            putOff = new PutOff(replica.applied(), System.nanoTime());
            return false;
          } else if (patches) {
            patch(copy);
          } else {
            fetchFiles(copy);
          }
        } finally {
          var unusedAnswer = peers.call(address, Call.RELEASE, Codec.write(offer.id()));
        }
        room.expectCopy(0);
        replica.adopt(copy, meanwhile);
        ownIsDamaged = false;
        return true;
      } catch (Replica.DamagedCopy e) {
        // The other monitor may never have read that block, and would offer it again and again.
        var unusedAnswer = peers.call(address, Call.DOUBT, PeerCalls.NOTHING);
        throw e;
      } finally {
        signs.shutdownNow();
        if (copy != null) {
          FileUtils.deleteFully(copy);
        }
      }
    }

    /** Keeps the offer, the other's log and any seat, however long the copy and its check take. */
    private void hold() {
      var unused = peers.call(address, Call.HOLD, Codec.write(offer.id()));
      meanwhile.run();
    }

    /** RocksDB's checksums vouch for them. */
    private void fetchFiles(Path copy) throws IOException {
      for (int file = 0; file < offer.files().size(); file++) {
        Path name = Path.of(offer.files().get(file)).getFileName();
        try (OutputStream out = Files.newOutputStream(copy.resolve(name))) {
          byte[] bytes;
          long offset = 0;
          do {
            var chunk = new StoreOffers.Chunk(offer.id(), file, offset);
            bytes = call(address, Call.READ, Codec.write(chunk));
            // Less comes first, so that the archive never counts these bytes twice.
            written += bytes.length;
            room.expectCopy(expected - written);
            out.write(bytes);
            meanwhile.run();
            offset += bytes.length;
          } while (bytes.length == StoreOffers.CHUNK_BYTES);
        }
      }
    }

    private void patch(Path copy) throws IOException {
      try (Database own = new Database(copy, Database.Use.PREPARE)) {
        for (CompletableFuture<byte[]> next = stretchesFrom(""); next != null; ) {
          Stretch[] theirs = Codec.read(await(address, next), Stretch[].class);
          // The other monitor reads on while this one compares.
          String end = theirs[theirs.length - 1].end();
          next = end == null ? null : stretchesFrom(end);
          for (Stretch stretch : theirs) {
            if (!stretch.isAlikeIn(own)) {
              stretch.replaceIn(own, rowsOf(stretch), this::awaitRoomFor);
            }
          }
          meanwhile.run();
        }
        own.sync();
      } catch (Database.Failure e) {
        ownIsDamaged = e.isDamage();
        throw new IOException(e.getMessage(), e);
      } catch (RocksDBException e) {
        throw new IOException(e.getMessage(), e);
      } catch (UncheckedIOException e) {
        throw e.getCause();
      }
    }

    private CompletableFuture<byte[]> stretchesFrom(String key) {
      var wanted = new StoreOffers.StretchesWanted(offer.id(), key);
      return peers.call(address, Call.STRETCHES, Codec.write(wanted));
    }

    private List<Stretch.Row> rowsOf(Stretch stretch) throws IOException {
      byte[] wanted = Codec.write(new StoreOffers.RowsWanted(offer.id(), stretch));
      return List.of(Codec.read(call(address, Call.ROWS, wanted), Stretch.Row[].class));
    }

    private void awaitRoomFor(long bytes) {
      // What is in memory is on disk twice for a moment.
      long needed = bytes + Math.min(written, Database.MEMORY_BYTES);
      long ahead = Math.max(expected - written, Math.min(written, PATCH_CLAIMS_AHEAD_BYTES));
      room.expectCopy(needed + ahead);
      long began = System.nanoTime();
      try {
        while (!room.fits(needed)) {
          room.awaitRoomToCopy();
          if (System.nanoTime() - began > PATCH_AWAITS_ROOM_NANOS || peers.isClosed()) {
            throw new UncheckedIOException(new IOException(room.shortage()));
          }
          meanwhile.run();
        }
      } catch (InterruptedIOException e) {
        throw new UncheckedIOException(e);
      }
      written += bytes;
    }
  }

  private byte[] call(String address, Call call, byte[] request) throws IOException {
    return await(address, peers.call(address, call, request));
  }

  private static byte[] await(String address, CompletableFuture<byte[]> reply) throws IOException {
    try {
      return reply.get();
    } catch (ExecutionException | InterruptedException e) {
      throw new IOException("cannot copy the ledger from " + address + ": " + e.getMessage(), e);
    }
  }
}
