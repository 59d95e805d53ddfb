package io.causeline.ledger.disk;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

class WriteChainTest {
  @TempDir Path live;
  @TempDir Path backup;

  @BeforeAll
  static void loadNativeCode() {
    RocksDB.loadLibrary();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void aBackupThatIsUnpackedOverNewerFilesOpensAsItWas(int writesBeforeBackup) throws Exception {
    run("early", writesBeforeBackup);
    copy(live, backup);
    run("middle", 3);
    run("late", 3);

    copy(backup, live);

    try (Database mixed = new Database(live, false)) {
      mixed.verify();
      assertThat(mixed.<Boolean>read(it -> it.has("early0"))).isEqualTo(writesBeforeBackup > 0);
      assertThat(mixed.<Boolean>read(it -> it.has("late0"))).isFalse();
    }
  }

  private void run(String name, int writes) throws RocksDBException {
    try (Database database = new Database(live, true)) {
      database.verify();
      for (int number = 0; number < writes; number++) {
        Database.Writing writing = database.write();
        writing.mark(name + number);
        writing.commit();
      }
    }
  }

  private static void copy(Path from, Path to) throws IOException {
    try (var files = Files.newDirectoryStream(from)) {
      for (Path file : files) {
        Files.copy(file, to.resolve(file.getFileName()), REPLACE_EXISTING);
      }
    }
  }
}
