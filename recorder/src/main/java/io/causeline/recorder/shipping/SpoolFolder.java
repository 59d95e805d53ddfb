package io.causeline.recorder.shipping;

import io.causeline.recorder.Log;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Keeps a live node's own file in its spool folder. A failing disk costs only this. */
final class SpoolFolder {
  /** A few batches are always on their way, and are not worth writing. */
  private static final int IN_FLIGHT = 3;

  private final Path folder;
  private @Nullable Label label;
  private @Nullable SpoolFile own;

  SpoolFolder(Path folder) {
    this.folder = folder;
  }

  /** The note stays until the monitors know of the run, which they do once a node begins. */
  void noteUnheard(UnheardNote note) {
    try {
      own = SpoolFile.create(folder, note);
    } catch (IOException e) {
      warn(e);
    }
  }

  void begin(Identity node, Place ring) {
    end(true);
    label = new Label(node, Boot.ID, ring);
    try {
      own = SpoolFile.create(folder, label);
    } catch (IOException e) {
      warn(e);
    }
  }

  Place placeOf(Identity node) {
    return Place.of(folder, SpoolFile.nameOf(node));
  }

  boolean hasFileOf(Identity node) {
    return Files.exists(folder.resolve(SpoolFile.nameOf(node)));
  }

  /** Called after each batch. After a failure the file stays, and the next call tries again. */
  void keep(Spool spool, long acked, boolean connected) {
    try {
      if (label != null && (!connected || spool.next() - 1 - acked > IN_FLIGHT)) {
        own = own == null ? SpoolFile.create(folder, label) : own;
        own.keep(spool, acked + 1);
      } else if (own != null) {
        own.empty();
      }
    } catch (IOException e) {
      warn(e);
    }
  }

  /** Lets go of the folder, and leaves the node's file there unless nobody needs it. */
  void end(boolean deleteOwn) {
    SpoolFile file = own;
    own = null;
    label = null;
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
