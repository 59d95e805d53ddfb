package io.causeline.ledger.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.causeline.ledger.Codec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Checkpoint;
import org.rocksdb.CompressionType;
import org.rocksdb.FlushOptions;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;
import org.rocksdb.Status;
import org.rocksdb.TablePropertiesCollectorFactory;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/** An ordered map from text to bytes on RocksDB, with atomic writes and consistent reads. */
public final class Database implements AutoCloseable {

  private static final BloomFilter FILTER = new BloomFilter(10);
  private static final ReadOptions LATEST = new ReadOptions();
  private static final WriteOptions UNSYNCED = new WriteOptions();
  private static final byte[] NO_VALUE = {};

  /** Each open file keeps its index and its filter in memory. */
  private static final int FILES_OPEN_IN_A_COPY = 64;

  /** Told from any value by its identity. */
  private static final byte[] DELETED = {};

  /**
   * Has a file compacted at once if half of any 1,000 keys in a row, or a third of all, are
   * deletions.
   */
  private static final TablePropertiesCollectorFactory COMPACT_DELETIONS =
      TablePropertiesCollectorFactory.NewCompactOnDeletionCollectorFactory(1_000, 500, 0.33);

  /** How much it keeps in memory before it writes that out. */
  public static final int MEMORY_BYTES = 16 << 20;

  /** Sorts after every key. */
  public static final String LAST = Character.toString(Character.MAX_CODE_POINT);

  /** The disk failed. Unlike a refusal, this does not happen alike on every monitor. */
  public static final class Failure extends RuntimeException {
    private static final long serialVersionUID = 1;

    Failure(RocksDBException cause) {
      super(cause.getMessage(), cause);
    }

    public boolean isDamage() {
      return getCause() instanceof RocksDBException it && Database.isDamage(it);
    }
  }

  public static boolean isDamage(RocksDBException failure) {
    return failure.getStatus() != null && failure.getStatus().getCode() == Status.Code.Corruption;
  }

  private interface Call<T> {
    T run() throws RocksDBException;
  }

  private interface Action {
    void run() throws RocksDBException;
  }

  private final Options options;
  private final RocksDB db;
  private final WriteChain chain;

  /** How a database is opened. */
  public enum Use {
    CREATE,
    SERVE,
    /** For a copy that shares its files with a store. A compaction would keep both versions. */
    PREPARE,
    READ
  }

  public Database(Path dir, boolean create) throws RocksDBException {
    this(dir, create ? Use.CREATE : Use.SERVE);
  }

  public Database(Path dir, Use use) throws RocksDBException {
    if (use != Use.READ) {
      WriteChain.dropLogsBeyondHole(dir);
    }
    boolean isCopy = use == Use.PREPARE || use == Use.READ;
    options =
        new Options()
            .setCreateIfMissing(use == Use.CREATE)
            .setDisableAutoCompactions(isCopy)
            .setMaxOpenFiles(isCopy ? FILES_OPEN_IN_A_COPY : -1)
            .setWriteBufferSize(MEMORY_BYTES)
            .setAllowFAllocate(false)
            .setCompressionType(CompressionType.LZ4_COMPRESSION)
            .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
            .setKeepLogFileNum(2)
            // Small files keep small the room that a compaction needs.
            .setTargetFileSizeBase(8 << 20)
            .setMaxBytesForLevelBase(64 << 20)
            .setMaxCompactionBytes(64 << 20)
            .setTableFormatConfig(
                new BlockBasedTableConfig()
                    .setBlockSize(16 << 10)
                    .setFormatVersion(6)
                    .setFilterPolicy(FILTER));
    options.setTablePropertiesCollectorFactory(List.of(COMPACT_DELETIONS));
    try {
      db =
          use == Use.READ
              ? RocksDB.openReadOnly(options, dir.toString())
              : RocksDB.open(options, dir.toString());
    } catch (RocksDBException e) {
      options.close();
      throw e;
    }
    try {
      chain = new WriteChain(db);
    } catch (RocksDBException damaged) {
      close();
      throw damaged;
    }
  }

  /** Reads every block, and fails if one is damaged or a write is missing. */
  public void verify() throws RocksDBException {
    db.verifyChecksum();
    if (!chain.isWhole()) {
      throw new RocksDBException(
          "some of its writes are missing, as when a backup is unpacked over a newer folder",
          new Status(Status.Code.Corruption, Status.SubCode.None, ""));
    }
  }

  public <T> T read(Function<Reading, T> query) {
    Snapshot snapshot = db.getSnapshot();
    try (ReadOptions asOf = new ReadOptions().setSnapshot(snapshot)) {
      return query.apply(new Reading(asOf));
    } finally {
      db.releaseSnapshot(snapshot);
    }
  }

  public Writing write() {
    return new Writing();
  }

  /**
   * Gives each key and value from one key on, and before another if there is one, until the visitor
   * says no. It leaves out the keys that differ between equal databases.
   */
  void scan(byte[] from, byte @Nullable [] end, BiPredicate<byte[], byte[]> visitor) {
    try (Slice bound = end == null ? null : new Slice(end);
        ReadOptions once = new ReadOptions().setFillCache(false);
        RocksIterator cursor =
            db.newIterator(bound == null ? once : once.setIterateUpperBound(bound))) {
      for (cursor.seek(from); cursor.isValid(); cursor.next()) {
        byte[] key = cursor.key();
        if (!WriteChain.owns(key) && !visitor.test(key, cursor.value())) {
          return;
        }
      }
      perform(cursor::status);
    }
  }

  /** Until this is called, a power loss may undo the latest writes, which the Raft log holds. */
  public void sync() {
    perform(db::syncWal);
  }

  /** Starts to write out what is in memory. Deletions free no space before that. */
  public void flush() {
    try (FlushOptions inBackground =
        new FlushOptions().setWaitForFlush(false).setAllowWriteStall(true)) {
      perform(() -> db.flush(inBackground));
    }
  }

  /** Makes a synced copy, mostly of hard links, in a folder that does not exist yet. */
  public void copyTo(Path dir) throws IOException {
    try (Checkpoint checkpoint = Checkpoint.create(db)) {
      checkpoint.createCheckpoint(dir.toString());
    } catch (RocksDBException e) {
      if (isDamage(e)) {
        throw new Failure(e);
      }
      throw new IOException(e.getMessage(), e);
    }
  }

  @Override
  public void close() {
    db.close();
    options.close();
  }

  /** Point reads. */
  public interface Source {
    byte @Nullable [] get(String key);

    default <T> @Nullable T get(String key, Class<T> type) {
      byte[] json = get(key);
      return json == null ? null : Codec.read(json, type);
    }

    default boolean has(String key) {
      return get(key) != null;
    }

    default List<String> texts(String key) {
      String[] texts = get(key, String[].class);
      return texts == null ? List.of() : List.of(texts);
    }
  }

  /** The database as of one moment. A visitor gets each key less its prefix, until it says no. */
  public final class Reading implements Source {
    private final ReadOptions asOf;
    private long bytesRead;

    private Reading(ReadOptions asOf) {
      this.asOf = asOf;
    }

    @Override
    public byte @Nullable [] get(String key) {
      byte[] value = call(() -> db.get(asOf, key.getBytes(UTF_8)));
      bytesRead += value == null ? 0 : value.length;
      return value;
    }

    /** The size of all values read so far. */
    public long bytesRead() {
      return bytesRead;
    }

    public void ascend(String prefix, String from, BiPredicate<String, byte[]> visitor) {
      try (RocksIterator cursor = db.newIterator(asOf)) {
        cursor.seek((prefix + from).getBytes(UTF_8));
        while (visit(cursor, prefix, visitor)) {
          cursor.next();
        }
      }
    }

    public void descend(String prefix, String from, BiPredicate<String, byte[]> visitor) {
      try (RocksIterator cursor = db.newIterator(asOf)) {
        cursor.seekForPrev((prefix + from).getBytes(UTF_8));
        while (visit(cursor, prefix, visitor)) {
          cursor.prev();
        }
      }
    }

    /** How many keys there are from the first of these, up to the second. It copies none. */
    public long count(String from, String end) {
      try (Slice bound = new Slice(end.getBytes(UTF_8));
          ReadOptions bounded = new ReadOptions(asOf).setIterateUpperBound(bound);
          RocksIterator cursor = db.newIterator(bounded)) {
        long count = 0;
        for (cursor.seek(from.getBytes(UTF_8)); cursor.isValid(); cursor.next()) {
          count++;
        }
        perform(cursor::status);
        return count;
      }
    }

    private boolean visit(
        RocksIterator cursor, String prefix, BiPredicate<String, byte[]> visitor) {
      if (!cursor.isValid()) {
        perform(cursor::status);
        return false;
      }
      String key = new String(cursor.key(), UTF_8);
      if (!key.startsWith(prefix)) {
        return false;
      }
      byte[] value = cursor.value();
      bytesRead += value.length;
      return visitor.test(key.substring(prefix.length()), value);
    }
  }

  /**
   * Changes that take effect together. Its reads see its own writes. They are kept in a map until
   * the commit, so a key that changes many times in one entry is written once.
   */
  public final class Writing implements Source {
    private final Map<String, byte[]> changes = new HashMap<>();
    private final List<Undo> undos = new ArrayList<>();

    @Override
    public byte @Nullable [] get(String key) {
      byte[] changed = changes.get(key);
      if (changed == null) {
        return call(() -> db.get(key.getBytes(UTF_8)));
      }
      return changed == DELETED ? null : changed;
    }

    /** The keys with a prefix, less the prefix. Some may have been deleted by this writing. */
    public Set<String> keysUnder(String prefix) {
      Set<String> keys = new TreeSet<>();
      new Reading(LATEST).ascend(prefix, "", (key, value) -> keys.add(key));
      changes.keySet().stream()
          .filter(key -> key.startsWith(prefix))
          .forEach(key -> keys.add(key.substring(prefix.length())));
      return keys;
    }

    /** The first keys with a prefix from a bound on, less the prefix, and their values. */
    public NavigableMap<String, byte[]> firstUnder(String prefix, String bound, int limit) {
      NavigableMap<String, byte[]> found = new TreeMap<>();
      new Reading(LATEST)
          .ascend(
              prefix,
              bound,
              (key, value) -> {
                if (!changes.containsKey(prefix + key)) {
                  found.put(key, value);
                }
                return found.size() < limit;
              });
      String first = prefix + bound;
      changes.forEach(
          (key, value) -> {
            if (key.startsWith(prefix) && value != DELETED && key.compareTo(first) >= 0) {
              found.put(key.substring(prefix.length()), value);
            }
          });
      while (found.size() > limit) {
        found.pollLastEntry();
      }
      return found;
    }

    /** The last such key up to a bound, as it was before this writing. */
    public Optional<String> lastKeyUnder(String prefix, String bound) {
      List<String> last = new ArrayList<>();
      new Reading(LATEST).descend(prefix, bound, (key, value) -> !last.add(key));
      return last.stream().findAny();
    }

    public void put(String key, Object value) {
      change(key, Codec.write(value));
    }

    public void putBytes(String key, byte[] value) {
      change(key, value);
    }

    /** Stores a key with no value. */
    public void mark(String key) {
      change(key, NO_VALUE);
    }

    public void delete(String key) {
      change(key, DELETED);
    }

    /** Makes a change, and undoes all of it if it throws. */
    public <T> T atomically(Supplier<T> change) {
      undos.clear();
      try {
        return change.get();
      } catch (RuntimeException e) {
        Collections.reverse(undos);
        undos.forEach(undo -> changes.compute(undo.key(), (key, later) -> undo.earlier()));
        throw e;
      }
    }

    public void commit() {
      try (WriteBatch batch = new WriteBatch()) {
        // In order, each key's place in memory is found from that of the key before it.
        for (Map.Entry<String, byte[]> change : new TreeMap<>(changes).entrySet()) {
          byte[] key = change.getKey().getBytes(UTF_8);
          if (change.getValue() == DELETED) {
            batch.delete(key);
          } else {
            batch.put(key, change.getValue());
          }
        }
        chain.write(db, UNSYNCED, batch);
      } catch (RocksDBException e) {
        throw new Failure(e);
      }
    }

    private void change(String key, byte[] value) {
      undos.add(new Undo(key, changes.put(key, value)));
    }
  }

  private record Undo(String key, byte @Nullable [] earlier) {}

  private static <T> T call(Call<T> call) {
    try {
      return call.run();
    } catch (RocksDBException e) {
      throw new Failure(e);
    }
  }

  private static void perform(Action action) {
    try {
      action.run();
    } catch (RocksDBException e) {
      throw new Failure(e);
    }
  }
}
