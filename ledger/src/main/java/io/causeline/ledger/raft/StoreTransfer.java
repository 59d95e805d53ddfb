package io.causeline.ledger.raft;

import io.causeline.ledger.Codec;
import io.causeline.ledger.disk.DataFolder;
import io.causeline.ledger.disk.DiskRoom;
import io.causeline.ledger.raft.PeerCalls.Call;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.util.FileUtils;

/** Copies a store's files from one monitor to another. RocksDB's checksums vouch for them. */
public final class StoreTransfer {
  private static final int CHUNK_BYTES = 1 << 20;
  private static final long ABANDONED_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** To check a copy and take the entries since, as a multiple of the time that copying took. */
  private static final int TIME_TO_CATCH_UP = 3;

  private record Offer(String id, List<String> files, long bytes) {}

  private record Chunk(String offer, int file, long offset) {}

  private record Held(Path dir, List<Path> files, long madeAtNanos, long usedAtNanos) {}

  private final Replica replica;
  private final DataFolder folder;
  private final PeerCalls peers;
  private final DiskRoom room;
  private final Map<String, Held> offers = new ConcurrentHashMap<>();
  private final AtomicLong logNeededUntilNanos = new AtomicLong(System.nanoTime());

  public StoreTransfer(Replica replica, DataFolder folder, PeerCalls peers, DiskRoom room) {
    this.room = room;
    this.replica = replica;
    this.folder = folder;
    this.peers = peers;
  }

  /** Brings the replica up to the store of the monitor at the address. */
  public void copyFrom(String address) throws IOException {
    copyFrom(address, () -> {});
  }

  /**
   * The same, with a task to run after each part of a file and before the exchange. It may throw.
   */
  public synchronized void copyFrom(String address, Runnable meanwhile) throws IOException {
    Path copy = Files.createDirectories(folder.scratch());
    try {
      Offer offer = Codec.read(call(address, Call.OFFER, PeerCalls.NOTHING), Offer.class);
      long left = offer.bytes();
      room.expectCopy(left);
      room.awaitRoomToCopy(meanwhile);
      for (int file = 0; file < offer.files().size(); file++) {
        Path name = Path.of(offer.files().get(file)).getFileName();
        try (OutputStream out = Files.newOutputStream(copy.resolve(name))) {
          byte[] bytes;
          long offset = 0;
          do {
            bytes = call(address, Call.READ, Codec.write(new Chunk(offer.id(), file, offset)));
            // Less comes first, so that the archive never counts these bytes twice.
            left -= bytes.length;
            room.expectCopy(left);
            out.write(bytes);
            meanwhile.run();
            offset += bytes.length;
          } while (bytes.length == CHUNK_BYTES);
        }
      }
      call(address, Call.RELEASE, Codec.write(offer.id()));
      replica.adopt(copy, meanwhile);
    } finally {
      room.expectCopy(0);
      FileUtils.deleteFully(copy);
    }
  }

  public Map<Call, PeerCalls.Handler> handlers() {
    return Map.of(
        Call.OFFER, request -> Codec.write(offer()),
        Call.READ, request -> read(Codec.read(request, Chunk.class)),
        Call.RELEASE,
            request -> {
              release(Codec.read(request, String.class));
              return PeerCalls.NOTHING;
            });
  }

  /** Whether a monitor that copies this store, or has just done so, needs the entries since. */
  public boolean needsLog() {
    return !offers.isEmpty() || logNeededUntilNanos.get() - System.nanoTime() > 0;
  }

  /** Frees the files that were held for a monitor that stopped asking. */
  public void releaseAbandoned() throws IOException {
    for (Map.Entry<String, Held> offer : offers.entrySet()) {
      if (System.nanoTime() - offer.getValue().usedAtNanos() > ABANDONED_NANOS) {
        release(offer.getKey());
      }
    }
  }

  private Offer offer() throws IOException {
    Path dir = replica.copy();
    List<Path> files = DataFolder.list(dir);
    String id = dir.getFileName().toString();
    offers.put(id, new Held(dir, files, System.nanoTime(), System.nanoTime()));
    return new Offer(
        id,
        files.stream().map(file -> file.getFileName().toString()).toList(),
        files.stream().mapToLong(file -> file.toFile().length()).sum());
  }

  private byte[] read(Chunk chunk) throws IOException {
    Held held =
        offers.computeIfPresent(
            chunk.offer(),
            (id, old) -> new Held(old.dir(), old.files(), old.madeAtNanos(), System.nanoTime()));
    if (held == null) {
      throw new IOException("the copy is no longer on offer");
    }
    try (InputStream in = Files.newInputStream(held.files().get(chunk.file()))) {
      in.skipNBytes(chunk.offset());
      return in.readNBytes(CHUNK_BYTES);
    }
  }

  private void release(String id) throws IOException {
    Held held = offers.get(id);
    if (held != null) {
      long took = held.usedAtNanos() - held.madeAtNanos();
      logNeededUntilNanos.accumulateAndGet(
          held.usedAtNanos() + TIME_TO_CATCH_UP * took, (old, next) -> next - old > 0 ? next : old);
      offers.remove(id);
      FileUtils.deleteFully(held.dir());
    }
  }

  private byte[] call(String address, Call call, byte[] request) throws IOException {
    try {
      return peers.call(address, call, request).get();
    } catch (ExecutionException | InterruptedException e) {
      throw new IOException("cannot copy the ledger from " + address + ": " + e.getMessage(), e);
    }
  }
}
