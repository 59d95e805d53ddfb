package io.causeline.recorder.shipper.spool;

import io.causeline.recorder.base.Boot;
import io.causeline.recorder.base.Log;
import io.causeline.recorder.ring.Identity;
import io.causeline.recorder.shipper.clock.MeasuredClock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Keeps a live node's own file in its spool folder. A failing disk costs only this. */
public final class SpoolFolder {
  /** A few batches are always on their way, and are not worth writing. */
  private static final int IN_FLIGHT = 3;

  private static final long RETRY_NANOS = 1_000_000_000;

  private final Path folder;
  private @Nullable UnheardNote note;
  private long noteAt;
  private @Nullable SpoolFile noteInMemory;
  private @Nullable MeasuredClock clock;
  private @Nullable Label label;
  private @Nullable SpoolFile own;
  private PlanDate plan = PlanDate.NONE;

  public SpoolFolder(Path folder) {
    this.folder = folder;
  }

  /** The note stays until the monitors know of the run, which they do once a node begins. */
  public void noteUnheard(UnheardNote unheard) {
    note = unheard;
    noteAt = System.nanoTime();
    keepNote(noteAt);
  }

  /** Call it often. It tries again to write a note that the disk has refused. */
  public void keepNote(long now) {
    if (note == null || own != null || now - noteAt < 0) {
      return;
    }
    noteAt = now + RETRY_NANOS;
    try {
      own = SpoolFile.create(folder, note);
      letGo(noteInMemory, true);
      noteInMemory = null;
    } catch (IOException e) {
      warn(e);
      keepInMemory(note);
    }
  }

  private void keepInMemory(UnheardNote refused) {
    try {
      noteInMemory =
          noteInMemory != null ? noteInMemory : SpoolFile.createInMemory(folder, refused);
    } catch (IOException e) {
      Log.warn("cannot leave a note of this run in the shared memory either: " + e);
    }
  }

  public void begin(Identity node, Place ring, MeasuredClock itsClock) {
    end(true);
    clock = itsClock;
    label = new Label(node, Boot.ID, ring);
    try {
      own = SpoolFile.create(folder, label);
    } catch (IOException e) {
      warn(e);
    }
  }

  public void notePlan(PlanDate latest) {
    plan = latest;
  }

  public Place placeOf(Identity node) {
    return Place.of(folder, SpoolFile.nameOf(node));
  }

  public boolean hasFileOf(Identity node) {
    return Files.exists(folder.resolve(SpoolFile.nameOf(node)));
  }

  /** Called after each batch. After a failure the file stays, and the next call tries again. */
  public void keep(Spool spool, long acked, boolean connected) {
    try {
      if (label != null && clock != null && (!connected || spool.next() - 1 - acked > IN_FLIGHT)) {
        own = own == null ? SpoolFile.create(folder, label) : own;
        // Monitors that are restored take a spool only from a batch that lists the node's peers.
        own.keep(spool, connected ? acked + 1 : spool.listOfPeersUpTo(acked + 1), clock, plan);
      } else if (own != null) {
        own.empty();
      }
    } catch (IOException e) {
      warn(e);
    }
  }

  /** Lets go of the folder, and leaves the node's file there unless nobody needs it. */
  public void end(boolean deleteOwn) {
    if (!deleteOwn) {
      keepNote(noteAt);
    }
    letGo(own, deleteOwn);
    letGo(noteInMemory, deleteOwn);
    note = null;
    noteInMemory = null;
    own = null;
    label = null;
  }

  private void letGo(@Nullable SpoolFile file, boolean delete) {
    try {
      if (file != null && delete) {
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
