package io.causeline.recorder.shipper.link;

import io.causeline.wire.protocol.Credentials;
import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.Certificate;
import org.jspecify.annotations.Nullable;

/** Credentials that are read again for new connections, so that a renewed certificate is used. */
public final class CredentialsFolder {
  private static final long REREAD_AFTER_NANOS = 1_000_000_000;

  private final Path folder;
  private volatile @Nullable Credentials loaded;
  private long loadedAt;

  public CredentialsFolder(Path folder) {
    this.folder = folder;
  }

  /** This reads files, so the sender's own thread must not call it. */
  synchronized Credentials current() throws IOException {
    Credentials present = loaded;
    if (present == null || System.nanoTime() - loadedAt > REREAD_AFTER_NANOS) {
      present = Credentials.load(folder);
      loaded = present;
      loadedAt = System.nanoTime();
    }
    return present;
  }

  /** Looks for a renewal, for {@link #lastCertificate}. It reads files too. */
  void reread() {
    try {
      current();
    } catch (IOException perhapsHalfCopied) {
      // The next connection that needs the files says what is wrong with them.
    }
  }

  @Nullable Certificate lastCertificate() {
    Credentials last = loaded;
    return last == null ? null : last.chain()[0];
  }
}
