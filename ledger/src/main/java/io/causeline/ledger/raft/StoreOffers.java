package io.causeline.ledger.raft;

import io.causeline.ledger.Codec;
import io.causeline.ledger.disk.DataFolder;
import io.causeline.ledger.disk.Database;
import io.causeline.ledger.disk.Stretch;
import io.causeline.ledger.raft.PeerCalls.Call;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.apache.ratis.util.FileUtils;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/** Holds still copies of this store for the monitors that take it: see {@link StoreTransfer}. */
public final class StoreOffers implements AutoCloseable {
  static final int CHUNK_BYTES = 1 << 20;
  private static final long ABANDONED_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** A monitor that still checks its copy says so more often than this. */
  private static final long HOLD_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** To take the entries since, as a multiple of the time that copying took. */
  private static final int TIME_TO_CATCH_UP = 3;

  record Offer(String id, List<String> files, long bytes) {}

  record Chunk(String offer, int file, long offset) {}

  record StretchesWanted(String offer, String from) {}

  record RowsWanted(String offer, Stretch stretch) {}

  private static final class Held {
    final Path dir;
    final List<Path> files;
    final long madeAtNanos = System.nanoTime();
    volatile long usedAtNanos = madeAtNanos;
    private @Nullable Database database;
    private boolean released;

    Held(Path dir) throws IOException {
      this.dir = dir;
      files = DataFolder.list(dir);
    }

    synchronized byte[] ask(Function<Database, Object> query) throws IOException {
      if (released) {
        throw gone();
      }
      try {
        database = database == null ? new Database(dir, Database.Use.READ) : database;
      } catch (RocksDBException e) {
        throw new IOException(e.getMessage(), e);
      }
      return Codec.write(query.apply(database));
    }

    synchronized void release() throws IOException {
      released = true;
      if (database != null) {
        database.close();
        database = null;
      }
      FileUtils.deleteFully(dir);
    }
  }

  private final Replica replica;
  private final Map<String, Held> offers = new ConcurrentHashMap<>();
  private final AtomicLong logNeededUntilNanos = new AtomicLong(System.nanoTime());

  public StoreOffers(Replica replica) {
    this.replica = replica;
  }

  public Map<Call, PeerCalls.Handler> handlers() {
    return Map.of(
        Call.OFFER, request -> Codec.write(offer()),
        Call.READ, request -> read(Codec.read(request, Chunk.class)),
        Call.STRETCHES,
            request -> {
              var wanted = Codec.read(request, StretchesWanted.class);
              return ask(wanted.offer(), it -> Stretch.of(it, wanted.from()));
            },
        Call.ROWS,
            request -> {
              var wanted = Codec.read(request, RowsWanted.class);
              return ask(wanted.offer(), it -> wanted.stretch().rowsIn(it));
            },
        Call.HOLD,
            request -> {
              keepLogUntil(System.nanoTime() + HOLD_NANOS);
              Held held = offers.get(Codec.read(request, String.class));
              if (held != null) {
                held.usedAtNanos = System.nanoTime();
              }
              return PeerCalls.NOTHING;
            },
        Call.DOUBT,
            request -> {
              replica.lookForDamage();
              return PeerCalls.NOTHING;
            },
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
      if (System.nanoTime() - offer.getValue().usedAtNanos > ABANDONED_NANOS) {
        release(offer.getKey());
      }
    }
  }

  @Override
  public void close() throws IOException {
    for (String id : offers.keySet()) {
      release(id);
    }
  }

  private Offer offer() throws IOException {
    var held = new Held(replica.copy());
    String id = held.dir.getFileName().toString();
    offers.put(id, held);
    return new Offer(
        id,
        held.files.stream().map(file -> file.getFileName().toString()).toList(),
        DataFolder.bytesIn(held.dir));
  }

  private byte[] ask(String id, Function<Database, Object> query) throws IOException {
    try {
      return use(id).ask(query);
    } catch (Database.Failure e) {
      replica.lookForDamage();
      throw e;
    }
  }

  private Held use(String id) throws IOException {
    Held held = offers.get(id);
    if (held == null) {
      throw gone();
    }
    held.usedAtNanos = System.nanoTime();
    return held;
  }

  private static IOException gone() {
    return new IOException("the copy is no longer on offer");
  }

  private byte[] read(Chunk chunk) throws IOException {
    try (InputStream in = Files.newInputStream(use(chunk.offer()).files.get(chunk.file()))) {
      in.skipNBytes(chunk.offset());
      return in.readNBytes(CHUNK_BYTES);
    }
  }

  private void release(String id) throws IOException {
    Held held = offers.get(id);
    if (held != null) {
      keepLogUntil(held.usedAtNanos + TIME_TO_CATCH_UP * (held.usedAtNanos - held.madeAtNanos));
      offers.remove(id);
      held.release();
    }
  }

  private void keepLogUntil(long nanos) {
    logNeededUntilNanos.accumulateAndGet(nanos, (old, next) -> next - old > 0 ? next : old);
  }
}
