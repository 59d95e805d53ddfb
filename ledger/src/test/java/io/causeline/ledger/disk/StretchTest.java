package io.causeline.ledger.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StretchTest {
  /** Java and RocksDB order the last two differently. */
  private static final String[] PREFIXES = {"a/", "report/", "z/", "\uffee", "\ud83d\ude00"};

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 40, 30_000})
  void aPatchedDatabaseEqualsTheOtherAndHasWrittenOnlyWhatDiffered(int changes, @TempDir Path dir)
      throws Exception {
    Random random = new Random(changes);
    try (DataFolder folder = new DataFolder(dir);
        Database theirs = new Database(folder.store(), true)) {
      change(theirs, 20_000, random);
      Path copy = folder.scratch();
      theirs.copyTo(copy);
      change(theirs, changes, random);
      var written = new AtomicLong();
      try (Database own = new Database(copy, Database.Use.PREPARE)) {
        change(own, changes, random);

        for (String from = ""; from != null; ) {
          for (Stretch stretch : Stretch.of(theirs, from)) {
            if (!stretch.isAlikeIn(own)) {
              stretch.replaceIn(own, stretch.rowsIn(theirs), written::addAndGet);
            }
            from = stretch.end();
          }
        }
      }

      try (Database patched = new Database(copy, false)) {
        patched.verify();
        assertThat(rowsOf(patched).equals(rowsOf(theirs))).isTrue();
      }
      assertThat(written.get()).isLessThanOrEqualTo(2L * changes * 1_020);
    }
  }

  private static void change(Database database, int rows, Random random) {
    Database.Writing writing = database.write();
    for (int i = 0; i < rows; i++) {
      String key = PREFIXES[random.nextInt(PREFIXES.length)] + random.nextInt(6_000);
      byte[] value = new byte[random.nextInt(4) == 0 ? 0 : random.nextInt(1_000)];
      random.nextBytes(value);
      if (random.nextInt(5) == 0) {
        writing.delete(key);
      } else {
        writing.putBytes(key, value);
      }
    }
    writing.commit();
  }

  private static Map<String, String> rowsOf(Database database) {
    Map<String, String> rows = new TreeMap<>();
    return database.read(
        reading -> {
          reading.ascend(
              "", "", (key, value) -> rows.put(key, HexFormat.of().formatHex(value)) == null);
          rows.keySet().removeIf(key -> key.startsWith("write/"));
          return rows;
        });
  }
}
