package io.causeline.recorder.shipper;

import io.causeline.recorder.RecorderConfig;
import io.causeline.recorder.shipper.link.Dialer;
import io.causeline.recorder.shipper.recovery.LeftFile;
import io.causeline.recorder.shipper.recovery.LeftSpool;
import io.causeline.recorder.shipper.recovery.RingFolders;
import io.causeline.recorder.shipper.spool.SegmentFile;
import io.causeline.recorder.shipper.spool.UnheardNote;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Tells the monitors of JVMs that ended without ever joining, one at a time. For each {@link
 * UnheardNote} a node of that name joins, declares all the time since that start lost, and exits.
 */
final class UnheardRuns {
  private record Attempt(LeftSpool file, boolean isNote, long token, LiveNode node) {}

  private final RingFolders rings;
  private final Dialer dialer;

  /** Files that it has told of, and may have failed to remove or mark. */
  private final Set<Path> told = new HashSet<>();

  private @Nullable Attempt attempt;
  private long retryAt = System.nanoTime();

  UnheardRuns(RingFolders rings, Dialer dialer) {
    this.rings = rings;
    this.dialer = dialer;
  }

  void search(RecorderConfig config) throws IOException {
    Path folder = config.spoolFolder();
    if (folder == null || isBusy()) {
      return;
    }
    for (Path path : notesOf(folder)) {
      LeftSpool file = LeftSpool.open(path);
      if (file == null) {
        continue;
      }
      try {
        if (!told.contains(path) && file.tryLock()) {
          begin(file, read(file, config), /* isNote= */ true, config);
          return;
        }
      } finally {
        if (attempt == null) {
          file.close();
        }
      }
    }
  }

  /** Anybody can write to the shared memory, so there not everybody's notes count. */
  private List<Path> notesOf(Path folder) throws IOException {
    List<Path> notes = new ArrayList<>(RingFolders.list(folder, UnheardNote.NAMES));
    String tagged = UnheardNote.NAMES + UnheardNote.tagOf(folder);
    RingFolders.list(SegmentFile.defaultFolder(), tagged).stream()
        .filter(note -> rings.trusts(note, folder))
        .forEach(notes::add);
    return notes;
  }

  /** Returns whether it keeps the locked file. That stays, for it may be another cluster's. */
  boolean tellOfSpool(LeftSpool file, UnheardNote note, RecorderConfig config) {
    if (isBusy() || told.contains(file.path) || file.has(LeftFile.Mark.TOLD)) {
      return false;
    }
    begin(file, note, /* isNote= */ false, config);
    return true;
  }

  private boolean isBusy() {
    return attempt != null || System.nanoTime() - retryAt < 0;
  }

  private static UnheardNote read(LeftSpool file, RecorderConfig config) throws IOException {
    byte[] note = file.firstFrame();
    return note != null
        ? UnheardNote.decode(note)
        : UnheardNote.ofFileName(
            file.path.getFileName().toString(), config.localNanos().getAsLong());
  }

  private void begin(LeftSpool file, UnheardNote note, boolean isNote, RecorderConfig config) {
    attempt = new Attempt(file, isNote, note.token(), StandIn.forRun(note, config, dialer));
  }

  /** Returns whether an attempt is under way. */
  boolean work() throws IOException {
    if (attempt == null) {
      return false;
    }
    attempt.node.work(System.nanoTime());
    if (attempt.node.hasEnded() || attempt.node.isDoneWith(attempt.token)) {
      end();
    }
    return attempt != null;
  }

  /**
   * Leaves the note of a node that has not ended for another finder, which goes on as that node.
   */
  void end() throws IOException {
    Attempt last = attempt;
    attempt = null;
    if (last == null) {
      return;
    }
    last.node.end();
    retryAt = System.nanoTime() + DeadNodeSearch.RETRY_AFTER;
    if (last.node.isDoneWith(last.token)) {
      retryAt = System.nanoTime();
      told.add(last.file.path);
      if (last.isNote) {
        last.file.delete();
        told.remove(last.file.path);
      } else {
        last.file.mark(LeftFile.Mark.TOLD);
      }
    }
    last.file.close();
  }
}
