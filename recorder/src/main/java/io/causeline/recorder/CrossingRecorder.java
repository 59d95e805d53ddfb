package io.causeline.recorder;

import static java.util.Objects.requireNonNull;

import io.causeline.recorder.ring.Payload;
import io.causeline.wire.Mark;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Stamp;
import io.causeline.wire.Transport;
import io.causeline.wire.WriteOutcome;
import org.jspecify.annotations.Nullable;

/**
 * Records what carries order between services: journals' queries, Kafka and calls. Unless a method
 * says otherwise, the thread must have entered a step or a strand. Each write and read leaves the
 * stamp of its own record in the context.
 */
public final class CrossingRecorder {
  private static final Marked OUTSIDE = new Numbers(Mark.OUTSIDE, false);
  private static final Marked ANSWERED = new Numbers(Mark.ANSWERED, false, 0);
  private static final Marked SUCCEEDED = new Numbers(Mark.ANSWERED, false, 1);

  private final Recorder recorder;
  private final RecordWriter recordWriter;

  CrossingRecorder(Recorder recorder, RecordWriter recordWriter) {
    this.recorder = recorder;
    this.recordWriter = recordWriter;
  }

  /** Call it before any byte can leave. On a thread that has entered nothing, it is a root. */
  public void write(
      Context context, Transport transport, @Nullable String place, long requestClock) {
    write(context, transport, place, requestClock, 0);
  }

  /** The same for a part of a linked call, with a code of the server's address. */
  public void write(
      Context context,
      Transport transport,
      @Nullable String place,
      long requestClock,
      long address) {
    recorder.send(context, new Write(transport, place, requestClock, address));
  }

  /**
   * Puts what follows after a read.
   *
   * @param traced whether the read is known to cause what follows
   */
  public void read(Context context, Read read, boolean traced) {
    read(context, read, traced, Stamp.NONE, 0);
  }

  /** The same for a read that came with this stamp. */
  public void read(Context context, Read read, boolean traced, long id, long bits) {
    Activity activity = reader(context);
    recordWriter.take(context, activity, RecordKind.JOIN, new Taken(read, traced), id, bits);
    leaveStamp(context, activity);
  }

  /** Puts what follows after the write of an element that this node has read before. */
  public void readAgain(Context context, Read read) {
    recordWriter.take(
        context, reader(context), RecordKind.WAIT, new Taken(read, true), Stamp.NONE, 0);
  }

  private Activity reader(Context context) {
    Activity activity = recorder.entered(context);
    activity.actor = ThreadState.afterRead(requireNonNull(activity.actor));
    return activity;
  }

  /** Records that something has come in that may bring order from outside, by no crossing. */
  public void outside(Context context) {
    recordWriter.take(context, recorder.entered(context), RecordKind.WAIT, OUTSIDE, Stamp.NONE, 0);
  }

  /** Says where the write with this stamp went. Does not change what the thread is doing. */
  public void placed(
      Context context,
      long id,
      long bits,
      long position,
      long proof,
      long producer,
      long topicId,
      WriteOutcome outcome) {
    Marked placed =
        new Numbers(
            Mark.PLACED,
            false,
            position,
            proof,
            outcome.ordinal(),
            Stamp.clock(bits),
            producer,
            topicId);
    noteOfWrite(context, placed, id, bits);
  }

  /** Says that the request with this stamp has been answered. Nor does this change anything. */
  public void answered(Context context, long id, long bits, boolean success) {
    noteOfWrite(context, success ? SUCCEEDED : ANSWERED, id, bits);
  }

  private void noteOfWrite(Context context, Marked note, long id, long bits) {
    if (!Stamp.isRecord(id)) {
      return;
    }
    context.push();
    try {
      Activity activity =
          Recorder.enterStrand(context, recorder.thread(Thread.currentThread().getName()));
      recordWriter.record(context, activity, RecordKind.STRAND, note, id, bits);
    } finally {
      context.pop();
    }
  }

  /**
   * Records that the running actor is about to write an event, which it will have confirmed.
   *
   * @param last the state after its atomic write, or 0 if it is alone in that
   */
  public void awaitedWriting(Context context, JournalState event, long last) {
    recordWriter.ties.hostEntity();
    aside(context, new Numbers(Mark.AWAITED_WRITING, true, event.state(), event.writer(), last));
    Recorder.noteWriting(context.current());
  }

  /** Says what became of such a write. Call it directly after the event's {@code persists}. */
  public void confirmed(
      Context context, JournalState event, WriteOutcome outcome, long writeClock) {
    long[] values = {event.state(), event.writer(), outcome.ordinal(), writeClock};
    aside(context, new Numbers(Mark.CONFIRMED, true, values));
  }

  private void aside(Context context, Marked message) {
    Activity activity = recorder.entered(context);
    recordWriter.mark(context, activity, message);
    leaveStamp(context, activity);
  }

  private static void leaveStamp(Context context, Activity activity) {
    context.leaveStamp(activity.latest, Stamp.tick(activity.clock, 0));
  }

  private static final class Write extends Marked {
    private final Transport transport;
    private final @Nullable String place;
    private final long requestClock;
    private final long address;

    Write(Transport transport, @Nullable String place, long requestClock, long address) {
      super(Mark.WRITE, false);
      this.transport = transport;
      this.place = place;
      this.requestClock = requestClock;
      this.address = address;
    }

    @Override
    public void pack(Payload into, boolean idsWithheld) {
      into.putWhole(transport.ordinal());
      into.put(place);
      into.putWhole(requestClock);
      into.putWhole(address);
    }
  }

  private static final class Taken extends Marked {
    private final Read read;

    Taken(Read read, boolean traced) {
      super(traced ? Mark.READ : Mark.READ_UNTRACED, read.transport() == Transport.JOURNAL);
      this.read = read;
    }

    @Override
    public void pack(Payload into, boolean idsWithheld) {
      boolean withheld = fromIds && idsWithheld;
      into.putWhole(withheld ? 0 : read.position());
      into.putWhole(read.proof());
      into.putWhole(read.transport().ordinal());
      into.put(withheld ? null : read.place());
      into.putWhole(read.partition());
      into.putWhole(read.offset());
      into.putWhole(read.age());
      into.putWhole(read.requestClock());
      into.putWhole(read.producer());
      into.putWhole(read.topicId());
    }
  }

  private static final class Numbers extends Marked {
    private final long[] values;

    Numbers(Mark mark, boolean fromIds, long... values) {
      super(mark, fromIds);
      this.values = values;
    }

    @Override
    public void pack(Payload into, boolean idsWithheld) {
      for (long value : values) {
        into.putWhole(value);
      }
    }
  }
}
