package io.causeline.ledger.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * Shows whether a database lacks writes from its middle. RocksDB replays any log that it finds, so
 * a backup that is unpacked over newer files opens with the latest writes, and without those
 * between.
 *
 * <p>Each write takes away the numbered key of the write before it, and leaves its own. The first
 * also leaves a key with no number. So a whole database has just those two.
 */
final class WriteChain {
  static final String PREFIX = "write/";

  private final boolean whole;
  private long latest;

  WriteChain(Database.Reading stored) {
    List<String> keys = new ArrayList<>();
    stored.ascend(PREFIX, "", (key, value) -> keys.add(key));
    whole = keys.isEmpty() || (keys.remove("") && keys.size() == 1);
    latest = keys.stream().mapToLong(Long::parseLong).max().orElse(0);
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
