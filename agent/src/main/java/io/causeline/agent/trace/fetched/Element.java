package io.causeline.agent.trace.fetched;

import io.causeline.agent.trace.Holder;
import io.causeline.agent.trace.Node;
import io.causeline.agent.trace.core.Continuation;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.core.JournalPlace;
import io.causeline.agent.trace.core.TracedActor;
import io.causeline.agent.trace.services.Crossings;
import io.causeline.recorder.Read;
import io.causeline.wire.Stamp;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What is known of a Kafka record or of a journal's event that has been fetched. Its record or
 * envelope holds it, so that the read is recorded only when that one is handed over.
 */
public final class Element {

  private final Read read;

  /** By a wall clock; 0 if that is unknown. */
  private final long writtenAt;

  /** The commit that the reader had to wait for, if any. All records of a batch share it. */
  private final @Nullable Element commit;

  /** The stream or the turn that has read it last. A race only repeats a read. */
  private @Nullable TracedActor stream;

  private long turn;

  /** The turn that has read it again last. */
  private long laterTurn;

  /** The call that has made it, if it is a Kafka record. */
  public @Nullable KafkaPoll poll;

  /** The clock of its first read, or 0 before that. */
  long firstReadAt;

  public Element(Read read, long writtenAt, @Nullable Element commit) {
    this.read = read;
    this.writtenAt = writtenAt;
    this.commit = commit;
  }

  /** Notes that the application or its stream is handed this, which may be anything. */
  public static void handOver(@Nullable Object thing) {
    if (thing instanceof Holder holder
        && holder.causelineHeld() instanceof Element element
        && !element.isInsidePoll()) {
      element.readIn(Frames.current().top(), false);
    }
  }

  /**
   * Notes that the running code looks inside a record, and so comes after its write. Whether
   * messages have brought the record, or the application's own queue, only the monitors can tell.
   */
  public static void lookAt(Holder holder) {
    if (holder.causelineHeld() instanceof Element element) {
      element.look();
    }
  }

  public void look() {
    Frame frame = Frames.current().top();
    if (!canRead(frame)) {
      return;
    } else if (isInsidePoll()) {
      Objects.requireNonNull(poll).noteLook(this, frame);
    } else if (turn == 0 || hasComeUnseenTo(frame)) {
      readIn(frame, false);
    } else {
      readAgainIn(frame);
    }
  }

  public boolean hasBeenRead() {
    return firstReadAt != 0;
  }

  Read read() {
    return read;
  }

  private boolean isInsidePoll() {
    return poll != null && poll.isRunningHere();
  }

  /** Whether no message or set-up can have brought it, so that a queue must have. */
  private boolean hasComeUnseenTo(Frame frame) {
    Continuation run = frame.continuation;
    return frame.mode == Frame.Mode.THREAD
        || (frame.mode == Frame.Mode.STRAND
            && (run.hasRunLong() || run.isTaskSetUpBefore(firstReadAt)));
  }

  /**
   * Returns whether it has recorded a read.
   *
   * @param isCause whether that is known to cause what the frame goes on to do
   */
  public boolean readIn(Frame frame, boolean isCause) {
    if (!canRead(frame) || (!isCause && wasReadBy(frame))) {
      return false;
    }
    turn = frame.turn();
    stream =
        frame.traced != null && frame.traced.role == TracedActor.Role.OPAQUE ? frame.traced : null;
    if (commit != null) {
      commit.readIn(frame, isCause);
    }
    Crossings.look(frame, () -> recordRead(frame, isCause));
    return true;
  }

  /** Records a read in a frame that is about to send or wait, even one of the framework's. */
  public void readInOpen(Frame frame) {
    if (commit != null) {
      commit.recordRead(frame, false);
    }
    recordRead(frame, false);
  }

  private void recordRead(Frame frame, boolean isCause) {
    Node.recorder()
        .crossings()
        .read(frame.context, read.withAge(JournalPlace.ageOf(writtenAt)), isCause);
    if (firstReadAt == 0) {
      firstReadAt = Stamp.clock(frame.context.stampBits());
    }
  }

  private void readAgainIn(Frame frame) {
    if (laterTurn == frame.turn() || wasReadBy(frame)) {
      return;
    }
    laterTurn = frame.turn();
    if (commit != null) {
      commit.readAgainIn(frame);
    }
    Crossings.readAgain(frame, () -> read.withAge(JournalPlace.ageOf(writtenAt)));
  }

  private boolean wasReadBy(Frame frame) {
    return turn == frame.turn() || (stream != null && stream == frame.traced);
  }

  private static boolean canRead(Frame frame) {
    return frame.isRecorded() && !frame.context.isReadingFields();
  }
}
