package io.causeline.ledger.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.ratis.thirdparty.io.netty.channel.epoll.Epoll;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.OpenSsl;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;

/**
 * Unpacks RocksDB's and Netty's native code under the data folder. The system's temporary folder
 * may be mounted noexec, and would keep a copy from each process that was killed.
 */
public final class NativeLibraries {
  private static boolean loaded;

  private NativeLibraries() {}

  /**
   * A resumed TLS session would go on showing the certificate from before a renewal. Netty reads
   * this once, as its TLS code is loaded, so whatever may load that must call this first.
   */
  public static void resumeNoSessions() {
    System.setProperty(
        "org.apache.ratis.thirdparty.io.netty.handler.ssl.openssl.sessionCacheClient", "false");
  }

  /** Only a process's first call counts. Any Netty that is loaded later uses the same folder. */
  public static synchronized void loadFrom(Path dir) throws IOException {
    if (loaded) {
      return;
    }
    String folder = Files.createDirectories(dir).toString();
    System.setProperty("io.netty.native.workdir", folder);
    System.setProperty("org.apache.ratis.thirdparty.io.netty.native.workdir", folder);
    try {
      NativeLibraryLoader.getInstance().loadLibrary(folder);
    } catch (UnsatisfiedLinkError e) {
      throw new IOException(
          "cannot run native code from %s; the data folder must not be mounted noexec (%s)"
              .formatted(dir, e.getMessage()));
    }
    RocksDB.loadLibrary();
    resumeNoSessions();
    // Netty unpacks these at their first use, when the folder may have been emptied.
    OpenSsl.isAvailable();
    Epoll.isAvailable();
    loaded = true;
  }
}
