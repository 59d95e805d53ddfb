package io.causeline.agent.trace;

import io.causeline.recorder.Read;
import io.causeline.wire.Stamp;
import org.jspecify.annotations.Nullable;

/**
 * What is known of a Kafka record or of a journal's event that has been fetched. Its record or
 * envelope holds it, so that the read is recorded only when that one is handed over.
 */
public final class Element {
  /** A store that gives an earlier timestamp does not count milliseconds since 1970. */
  private static final long DATES_BEGIN = 1_000_000_000_000L;

  private final Read read;

  /** By a wall clock; 0 if that is unknown. */
  private final long writtenAt;

  /** The commit that the reader had to wait for, if any. All records of a batch share it. */
  private final @Nullable Element commit;

  /** The stream or the turn that has read it last. A race only repeats a read. */
  private @Nullable Cell stream;

  private long turn;

  /** The clock of its first read, or 0 before that. */
  private long firstReadAt;

  Element(Read read, long writtenAt, @Nullable Element commit) {
    this.read = read;
    this.writtenAt = writtenAt;
    this.commit = commit;
  }

  /** Notes that the application or its stream is handed this, which may be anything. */
  public static void handOver(@Nullable Object thing) {
    if (thing instanceof Holder holder && holder.causelineHeld() instanceof Element element) {
      element.readIn(Frames.current().top());
    }
  }

  /**
   * Notes that the running code looks inside a record. That is a read too, if the record may have
   * come to it unseen, as by the application's own queue between two threads.
   */
  public static void lookAt(Holder holder) {
    if (holder.causelineHeld() instanceof Element element) {
      Frame frame = Frames.current().top();
      if (element.turn == 0 || element.mayHaveComeUnseenTo(frame)) {
        element.readIn(frame);
      }
    }
  }

  /** Milliseconds since a store's timestamp, or 0 if it is none. */
  static long ageOf(long timestamp) {
    return timestamp > DATES_BEGIN ? Math.max(1, System.currentTimeMillis() - timestamp) : 0;
  }

  Read read() {
    return read;
  }

  private boolean mayHaveComeUnseenTo(Frame frame) {
    Continuation run = frame.continuation;
    return frame.mode == Frame.Mode.THREAD
        || (frame.mode == Frame.Mode.STRAND
            && (run.hasRunLong() || run.isTaskSetUpBefore(firstReadAt)));
  }

  private void readIn(Frame frame) {
    if (!frame.isRecorded()
        || turn == frame.turn()
        || (stream != null && stream == frame.cell)
        || frame.context.isReadingFields()) {
      return;
    }
    turn = frame.turn();
    stream = frame.cell != null && frame.cell.role == Cell.Role.OPAQUE ? frame.cell : null;
    if (commit != null) {
      commit.readIn(frame);
    }
    Crossings.read(frame, read.withAge(ageOf(writtenAt)), false);
    if (firstReadAt == 0) {
      firstReadAt = Stamp.clock(frame.context.stampBits());
    }
  }
}
