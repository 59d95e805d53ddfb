package io.causeline.ledger.service;

import io.causeline.ledger.Codec;
import io.causeline.ledger.disk.DataFolder;
import io.causeline.ledger.layout.Command;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Entries for the record of changes that were made while the ledger could store nothing. Each is a
 * file until the ledger has it, so that no crash loses who has founded or recovered the cluster.
 */
final class OwedNotes {
  private static final Logger LOG = LoggerFactory.getLogger(OwedNotes.class);
  private static final String PREFIX = "note-";

  private final DataFolder folder;
  private final Path dir;
  private final Set<Command.Noted> unsent = ConcurrentHashMap.newKeySet();

  OwedNotes(DataFolder folder, Path dir) throws IOException {
    this.folder = folder;
    this.dir = dir;
    for (Path file : DataFolder.list(dir)) {
      if (file.getFileName().toString().startsWith(PREFIX)) {
        unsent.add((Command.Noted) Codec.read(Files.readAllBytes(file), Command.class));
      }
    }
  }

  void add(Command.Noted noted) {
    try {
      Path draft = Files.write(folder.scratch(), Codec.write(noted));
      DataFolder.syncAll(draft);
      folder.keep(draft, nameOf(noted));
      Files.deleteIfExists(draft);
    } catch (IOException e) {
      // A full disk must not keep the operator from recovering.
      LOG.warn("a crash would now lose the record of '{}': {}", noted.action(), e.toString());
    }
    unsent.add(noted);
  }

  /** Call it whenever the ledger can store. It takes a repeat only once. */
  void send(Function<byte[], CompletableFuture<?>> store) {
    for (Command.Noted noted : List.copyOf(unsent)) {
      unsent.remove(noted);
      var unused =
          store
              .apply(Codec.write(noted))
              .whenComplete(
                  (stored, failure) -> {
                    if (failure != null) {
                      unsent.add(noted);
                    } else if (!dir.resolve(nameOf(noted)).toFile().delete()) {
                      LOG.debug("the note of '{}' had no file", noted.action());
                    }
                  });
    }
  }

  private static String nameOf(Command.Noted noted) {
    return PREFIX + Codec.digest(Codec.write(noted));
  }
}
