package io.causeline.recorder;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A live node's dealings with its spool folder: it keeps its own file there, and looks for those of
 * JVMs that have died. A failing disk costs only this.
 */
final class SpoolFolder {
  private static final long SEARCH_EVERY = MILLISECONDS.toNanos(2000);

  /** A few batches are always on their way, and are not worth writing. */
  private static final int IN_FLIGHT = 3;

  private final Path folder;
  private final Dialer dialer;
  private final Supplier<List<String>> monitors;
  private @Nullable SpoolFile own;
  private @Nullable DeadNode dead;
  private long searchAt = System.nanoTime();

  SpoolFolder(Path folder, Dialer dialer, Supplier<List<String>> monitors) {
    this.folder = folder;
    this.dialer = dialer;
    this.monitors = monitors;
  }

  void begin(Identity node) {
    try {
      own = SpoolFile.create(folder, node);
    } catch (IOException e) {
      warn(e);
    }
  }

  /** Called after each batch. */
  void keep(Spool spool, long acked, boolean connected) {
    try {
      if (own != null && (!connected || spool.next() - 1 - acked > IN_FLIGHT)) {
        own.keep(spool, acked + 1);
      } else if (own != null) {
        own.empty();
      }
    } catch (IOException e) {
      warn(e);
      end(true);
    }
  }

  void recover(long now, long cluster, ClusterClock clock) {
    try {
      if (dead == null && now - searchAt >= 0) {
        searchAt = now + SEARCH_EVERY;
        dead = adopt(cluster, clock);
      }
      if (dead != null && !dead.work(now)) {
        dead = null;
        searchAt = now;
      }
    } catch (IOException e) {
      dead = null;
      warn(e);
    }
  }

  private @Nullable DeadNode adopt(long cluster, ClusterClock clock) throws IOException {
    SpoolFile file = SpoolFile.adopt(folder, cluster);
    // A file that cannot be read stays locked, so it is reported once and hides no other.
    return file == null ? null : DeadNode.of(file, dialer, monitors.get(), clock.latestPossible());
  }

  /** Lets go of the folder, and leaves the node's file there unless nobody needs it. */
  void end(boolean deleteOwn) {
    SpoolFile file = own;
    DeadNode recovering = dead;
    own = null;
    dead = null;
    try {
      if (file != null && deleteOwn) {
        file.delete();
      } else if (file != null) {
        file.close();
      }
      if (recovering != null) {
        recovering.abandon();
      }
    } catch (IOException e) {
      warn(e);
    }
  }

  private void warn(IOException cause) {
    Log.warn("cannot use the spool folder " + folder + ": " + cause);
  }
}
