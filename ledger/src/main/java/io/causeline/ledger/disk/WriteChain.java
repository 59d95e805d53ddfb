package io.causeline.ledger.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Shows whether a database lacks writes from its middle. RocksDB replays any log that it finds, so
 * a backup that is unpacked over newer files opens with the latest writes, and without those
 * between.
 *
 * <p>Each write takes away the numbered key of the write before it, and leaves its own. The first
 * also leaves a key with no number. So a whole database has just those two.
 */
final class WriteChain {
  private static final Logger LOG = LoggerFactory.getLogger(WriteChain.class);
  private static final String PREFIX = "write/";
  private static final byte[] PREFIX_BYTES = PREFIX.getBytes(UTF_8);

  private final boolean whole;
  private long latest;

  WriteChain(RocksDB db) throws RocksDBException {
    List<String> keys = new ArrayList<>();
    try (RocksIterator cursor = db.newIterator()) {
      for (cursor.seek(key("")); cursor.isValid(); cursor.next()) {
        String key = new String(cursor.key(), UTF_8);
        if (!key.startsWith(PREFIX)) {
          break;
        }
        keys.add(key.substring(PREFIX.length()));
      }
      cursor.status();
    }
    whole = keys.isEmpty() || (keys.remove("") && keys.size() == 1);
    latest = keys.stream().mapToLong(Long::parseLong).max().orElse(0);
  }

  /** Deletes the logs that lie beyond a hole, before opening the database makes them part of it. */
  static void dropLogsBeyondHole(Path dir) throws RocksDBException {
    File[] logs =
        Objects.requireNonNullElse(
            dir.toFile().listFiles((in, name) -> name.matches("\\d+\\.log")), new File[0]);
    Arrays.sort(
        logs, Comparator.comparingLong(log -> Long.parseLong(log.getName().replace(".log", ""))));
    for (int last = logs.length - 1; last > 0 && hasHole(dir) && logs[last].delete(); last--) {
      LOG.warn("{} was left from before a backup was unpacked there, and is deleted", logs[last]);
    }
  }

  private static boolean hasHole(Path dir) throws RocksDBException {
    try (Options options = new Options();
        RocksDB db = RocksDB.openReadOnly(options, dir.toString())) {
      return !new WriteChain(db).whole;
    }
  }

  static boolean owns(byte[] key) {
    return key.length >= PREFIX_BYTES.length
        && Arrays.equals(key, 0, PREFIX_BYTES.length, PREFIX_BYTES, 0, PREFIX_BYTES.length);
  }

  /** Whether the database was whole when it was opened. */
  boolean isWhole() {
    return whole;
  }

  synchronized void write(RocksDB db, WriteOptions options, WriteBatch batch)
      throws RocksDBException {
    if (latest == 0) {
      batch.put(key(""), new byte[0]);
    } else {
      // Unlike a plain deletion, this leaves nothing behind once it has met its key.
      batch.singleDelete(key(latest));
    }
    batch.put(key(latest + 1), new byte[0]);
    db.write(options, batch);
    latest++;
  }

  private static byte[] key(Object number) {
    return (PREFIX + number).getBytes(UTF_8);
  }
}
