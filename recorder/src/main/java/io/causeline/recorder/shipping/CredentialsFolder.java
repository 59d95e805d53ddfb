package io.causeline.recorder.shipping;

import io.causeline.wire.protocol.Credentials;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Credentials that are read again for new connections, so that a renewed certificate is used. */
final class CredentialsFolder {
  private static final long REREAD_AFTER_NANOS = 1_000_000_000;

  private final Path folder;
  private @Nullable Credentials loaded;
  private long loadedAt;

  CredentialsFolder(Path folder) {
    this.folder = folder;
  }

  /** This reads files, so the sender's own thread must not call it. */
  synchronized Credentials current() throws IOException {
    if (loaded == null || System.nanoTime() - loadedAt > REREAD_AFTER_NANOS) {
      loaded = Credentials.load(folder);
      loadedAt = System.nanoTime();
    }
    return loaded;
  }
}
