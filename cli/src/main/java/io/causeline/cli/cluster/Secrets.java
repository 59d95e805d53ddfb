package io.causeline.cli.cluster;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.util.HexFormat;

/** Writes files that only their owner may read. */
public final class Secrets {
  private static final int HASH_KEY_BYTES = 32;

  private Secrets() {}

  /** Replaces the file whole or not at all. A temporary file is private from its start. */
  static void write(Path file, byte[] content) throws IOException {
    Path folder = Files.createDirectories(file.toAbsolutePath().resolveSibling("."));
    Path draft = Files.createTempFile(folder, ".new", null);
    Files.write(draft, content, StandardOpenOption.SYNC);
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
  }

  static void ensureHashKey(Path file) throws IOException {
    if (!Files.exists(file)) {
      write(file, newHashKey());
    }
  }

  public static byte[] newHashKey() {
    byte[] key = new byte[HASH_KEY_BYTES];
    new SecureRandom().nextBytes(key);
    return HexFormat.of().formatHex(key).getBytes(StandardCharsets.US_ASCII);
  }
}
