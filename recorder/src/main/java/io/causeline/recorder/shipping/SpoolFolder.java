package io.causeline.recorder.shipping;

import io.causeline.recorder.Log;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Keeps a live node's own file in its spool folder. A failing disk costs only this. */
final class SpoolFolder {
  /** A few batches are always on their way, and are not worth writing. */
  private static final int IN_FLIGHT = 3;

  private final Path folder;
  private @Nullable SpoolFile own;

  SpoolFolder(Path folder) {
    this.folder = folder;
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

  /** Lets go of the folder, and leaves the node's file there unless nobody needs it. */
  void end(boolean deleteOwn) {
    SpoolFile file = own;
    own = null;
    try {
      if (file != null && deleteOwn) {
        file.delete();
      } else if (file != null) {
        file.close();
      }
    } catch (IOException e) {
      warn(e);
    }
  }

  private void warn(IOException cause) {
    Log.warn("cannot use the spool folder " + folder + ": " + cause);
  }
}
