package io.causeline.ledger.service;

import io.causeline.ledger.Codec;
import io.causeline.ledger.RefusedException;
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
 * What was asked while the ledger could store nothing: who has founded or recovered the cluster,
 * and the revocations that came with that. Each is a file until the ledger has it.
 */
final class OwedNotes {
  private static final Logger LOG = LoggerFactory.getLogger(OwedNotes.class);
  private static final String PREFIX = "note-";

  private final DataFolder folder;
  private final Path dir;
  private final Set<Command> unsent = ConcurrentHashMap.newKeySet();
  private final Set<String> revoked = ConcurrentHashMap.newKeySet();

  OwedNotes(DataFolder folder, Path dir) throws IOException {
    this.folder = folder;
    this.dir = dir;
    for (Path file : DataFolder.list(dir)) {
      if (file.getFileName().toString().startsWith(PREFIX)) {
        owe(Codec.read(Files.readAllBytes(file), Command.class));
      }
    }
  }

  void add(Command noted) {
    try {
      Path draft = Files.write(folder.scratch(), Codec.write(noted));
      DataFolder.syncAll(draft);
      folder.keep(draft, nameOf(noted));
      Files.deleteIfExists(draft);
    } catch (IOException e) {
      // A full disk must not keep the operator from recovering.
      LOG.warn("a crash would now lose {}: {}", noted, e.toString());
    }
    owe(noted);
  }

  private void owe(Command noted) {
    if (noted instanceof Command.Revoke revoke) {
      revoke.certificates().forEach(it -> revoked.add(it.serial()));
    }
    unsent.add(noted);
  }

  boolean revokes(String serial) {
    return revoked.contains(serial);
  }

  /** Call it whenever the ledger can store. It takes a repeat only once. */
  void send(Function<byte[], CompletableFuture<?>> store) {
    for (Command noted : List.copyOf(unsent)) {
      unsent.remove(noted);
      var unused =
          store
              .apply(Codec.write(noted))
              .whenComplete(
                  (stored, failure) -> {
                    if (failure != null && !isRefusal(failure)) {
                      unsent.add(noted);
                    } else if (!dir.resolve(nameOf(noted)).toFile().delete()) {
                      LOG.debug("{} had no file", noted);
                    }
                  });
    }
  }

  private static boolean isRefusal(Throwable failure) {
    return failure instanceof RefusedException || failure.getCause() instanceof RefusedException;
  }

  private static String nameOf(Command noted) {
    return PREFIX + Codec.digest(Codec.write(noted));
  }
}
