package io.causeline.agent.trace.services;

import io.causeline.agent.kafka.KafkaPoll;
import io.causeline.agent.streams.StreamActor;
import io.causeline.agent.streams.StreamStage;
import io.causeline.agent.trace.Holder;
import io.causeline.agent.trace.Node;
import io.causeline.agent.trace.actors.TracedActor;
import io.causeline.agent.trace.core.Continuation;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.trace.core.Frames;
import io.causeline.recorder.ElementCauses;
import io.causeline.recorder.Read;
import io.causeline.wire.JournalAge;
import io.causeline.wire.Stamp;
import java.util.Objects;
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

  /** Notes that the Kafka connector's source is about to push this record. */
  public static void emit(Object record) {
    ElementCauses causes = push(record, null);
    StreamStage source = StreamStage.running();
    if (source != null) {
      source.take(causes);
    }
  }

  /**
   * Notes that a stage pushes this with these causes, and returns those that it goes on with. Only
   * the first read is among them: a later one would leave out whoever has passed the element on.
   */
  public static @Nullable ElementCauses push(Object thing, @Nullable ElementCauses causes) {
    if (!(thing instanceof Holder holder && holder.causelineHeld() instanceof Element element)) {
      return causes;
    }
    Frame frame = Frames.current().top();
    StreamActor actor = StreamActor.running();
    if (actor == null) {
      element.readIn(frame, false);
      return ElementCauses.UNKNOWN;
    }
    ElementCauses before = actor.inHand();
    boolean first = element.firstReadAt == 0;
    actor.take(!first ? null : causes != null && causes.isComplete() ? causes : ElementCauses.NONE);
    boolean read = element.readIn(frame, actor.inHand() != null);
    ElementCauses after = !first ? causes : read ? actor.inHandOrUnknown() : ElementCauses.UNKNOWN;
    actor.take(before);
    return after;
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

  /** The {@link JournalAge} of a store's timestamp, or 0 if it is none. */
  public static long ageOf(long timestamp) {
    return timestamp > DATES_BEGIN
        ? JournalAge.of(timestamp, System.currentTimeMillis(), Node.recorder().now() / 1_000)
        : 0;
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
    Node.recorder().crossings().read(frame.context, read.withAge(ageOf(writtenAt)), isCause);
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
    Crossings.readAgain(frame, () -> read.withAge(ageOf(writtenAt)));
  }

  private boolean wasReadBy(Frame frame) {
    return turn == frame.turn() || (stream != null && stream == frame.traced);
  }

  private static boolean canRead(Frame frame) {
    return frame.isRecorded() && !frame.context.isReadingFields();
  }
}
