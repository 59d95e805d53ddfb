package io.causeline.ledger.raft;

import io.causeline.ledger.Codec;
import io.causeline.ledger.disk.DataFolder;
import io.causeline.ledger.group.Position;
import io.causeline.ledger.store.Store;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.rocksdb.RocksDBException;

/**
 * A copy of a store of which a recovery gave up some. It stays in the ledger's folder until the
 * monitor has handed that in. Its files are hard links, so to make it takes next to no room or
 * time.
 *
 * @param sharedThrough the last change of the feed that the cluster is sure to have had
 * @param committedEntries how many entries of its record of changes are known to be committed
 */
public record Unmerged(long sharedThrough, long committedEntries) {
  private static final String NAME = "unmerged-";
  private static final String OWN_FILE = "parting";

  /** Takes a copy from the scratch folder, and adds the entries that only the log holds. */
  static void keep(Path copy, Replica.Tail tail, long sharedThrough, long fork, DataFolder folder)
      throws IOException, RocksDBException {
    Position marked = folder.marked();
    Position end;
    try (Store whole = Store.ofCopy(copy)) {
      Position applied = whole.summary().applied();
      long generation = applied.generation();
      // A starting state may hold entries that no majority ever had.
      var committed = new AtomicLong(applied.index() < 0 ? 0 : whole.recordedChanges());
      tail.feed(
          entry -> {
            whole.apply(entry);
            if (marked.equals(new Position(generation, entry.getTerm(), entry.getIndex()))) {
              committed.set(whole.recordedChanges());
            }
          });
      whole.sync();
      end = whole.summary().applied();
      Files.write(
          copy.resolve(OWN_FILE), Codec.write(new Unmerged(sharedThrough, committed.get())));
    }
    DataFolder.syncAll(copy);
    folder.keep(copy, NAME + end.generation() + "-" + end.index() + "-" + fork);
  }

  /** Folders, and any file that release 0.8.0 left. */
  public static List<Path> in(Path ledgerFolder) throws IOException {
    return DataFolder.list(ledgerFolder).stream()
        .filter(file -> file.getFileName().toString().startsWith(NAME))
        .sorted()
        .toList();
  }

  public static Unmerged read(Path copy) throws IOException {
    return Codec.read(Files.readAllBytes(copy.resolve(OWN_FILE)), Unmerged.class);
  }
}
