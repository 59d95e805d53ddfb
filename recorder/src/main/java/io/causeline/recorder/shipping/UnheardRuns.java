package io.causeline.recorder.shipping;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.causeline.recorder.RecorderConfig;
import io.causeline.recorder.ring.Losses;
import io.causeline.recorder.ring.RecordingOrder;
import io.causeline.recorder.ring.Ring;
import io.causeline.recorder.ring.Segment;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Tells the monitors of JVMs that ended without ever joining, one at a time. For each {@link
 * UnheardNote} a node of that name joins, declares all the time since that start lost, and exits.
 */
final class UnheardRuns {
  private static final long ATTEMPT_MAX = SECONDS.toNanos(15);

  /** Stands for the application, which has ended. */
  private record Ended(Segment segment) implements RecordingOrder.Follower {
    @Override
    public void follow(RecordingOrder assignment) {
      segment.noteFollowed(assignment.number());
    }

    @Override
    public void unassign() {}

    @Override
    public void stop() {
      segment.noteExit();
    }
  }

  private record Attempt(LeftSpool note, LiveNode node) {}

  private final Dialer dialer;
  private @Nullable Attempt attempt;
  private long retryAt = System.nanoTime();

  UnheardRuns(Dialer dialer) {
    this.dialer = dialer;
  }

  void search(RecorderConfig config) throws IOException {
    Path folder = config.spoolFolder();
    if (folder == null || attempt != null || System.nanoTime() - retryAt < 0) {
      return;
    }
    for (Path path : RingFolders.list(folder, UnheardNote.NAMES)) {
      LeftSpool file = LeftSpool.open(path);
      if (file == null) {
        continue;
      }
      try {
        byte[] note = file.tryLock() ? file.firstFrame() : null;
        if (note != null) {
          attempt = new Attempt(file, standIn(UnheardNote.decode(note), config));
          return;
        }
      } finally {
        if (attempt == null) {
          file.close();
        }
      }
    }
  }

  private LiveNode standIn(UnheardNote note, RecorderConfig own) {
    var config =
        new RecorderConfig(
            note.name(),
            own.monitors(),
            own.credentials(),
            own.hashKey(),
            /* spoolFolder= */ null,
            Ring.RECORDS_MIN,
            Spool.BYTES_MIN,
            own.clockSkewMicros(),
            /* container= */ null);
    Segment segment = Segment.onHeap(Ring.RECORDS_MIN);
    new Losses(segment.memory).missed();
    long since = note.since(config.localNanos().getAsLong());
    var node = new LiveNode(config, segment, new Ended(segment), since, RingFolders.NONE, dialer);
    node.waitToBeHeard();
    node.beginClosing(System.nanoTime() + ATTEMPT_MAX);
    return node;
  }

  void work() throws IOException {
    if (attempt == null) {
      return;
    }
    attempt.node.work(System.nanoTime());
    if (attempt.node.hasEnded()) {
      end();
    }
  }

  /** Leaves a note that the monitors have not heard for another finder. */
  void end() throws IOException {
    Attempt last = attempt;
    attempt = null;
    if (last == null) {
      return;
    }
    last.node.end();
    retryAt = System.nanoTime() + DeadNodeSearch.RETRY_AFTER;
    if (last.node.wasHeard()) {
      // It is emptied first, so that a note which cannot be removed is not told again.
      last.note.channel.truncate(0);
      last.note.delete();
      retryAt = System.nanoTime();
    }
    last.note.close();
  }
}
