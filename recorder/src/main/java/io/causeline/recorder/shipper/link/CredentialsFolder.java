package io.causeline.recorder.shipper.link;

import io.causeline.wire.protocol.Credentials;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.Certificate;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Credentials that are read again for new connections, so that a renewed certificate is used. */
public final class CredentialsFolder {
  private static final long REREAD_AFTER_NANOS = 1_000_000_000;
  private static final List<String> FILES =
      List.of(Credentials.AUTHORITY_FILE, Credentials.CERTIFICATE_FILE, Credentials.KEY_FILE);

  private final Path folder;
  private volatile @Nullable Credentials loaded;
  private long loadedAt;

  /** What the files held just before that was loaded. */
  private List<ByteBuffer> loadedFrom = List.of();

  public CredentialsFolder(Path folder) {
    this.folder = folder;
  }

  /** This reads files, so the sender's own thread must not call it. */
  synchronized Credentials current() throws IOException {
    Credentials present = loaded;
    if (present == null || System.nanoTime() - loadedAt > REREAD_AFTER_NANOS) {
      // Loading signs with the key, which takes one of the application's cores for milliseconds.
      List<ByteBuffer> files = contents();
      if (present == null || files.isEmpty() || !files.equals(loadedFrom)) {
        present = Credentials.load(folder);
        loaded = present;
        loadedFrom = files;
      }
      loadedAt = System.nanoTime();
    }
    return present;
  }

  /** Empty if a file cannot be read. {@link Credentials#load} then says why. */
  private List<ByteBuffer> contents() {
    List<ByteBuffer> all = new ArrayList<>();
    try {
      for (String name : FILES) {
        all.add(ByteBuffer.wrap(Files.readAllBytes(folder.resolve(name))));
      }
      return all;
    } catch (IOException unreadable) {
      return List.of();
    }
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
