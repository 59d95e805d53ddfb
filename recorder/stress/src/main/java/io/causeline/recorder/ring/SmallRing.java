package io.causeline.recorder.ring;

import io.causeline.recorder.Activity;
import io.causeline.recorder.ActorState;
import io.causeline.recorder.AppliedPlan;
import io.causeline.recorder.Reading;
import io.causeline.recorder.RecordWriter;
import io.causeline.recorder.Recorder;
import io.causeline.recorder.Recording;
import io.causeline.recorder.Registration;
import io.causeline.recorder.RoleReader;
import io.causeline.recorder.Slots;
import io.causeline.recorder.base.Memory;
import io.causeline.wire.CapturePlan;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Stamp;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** A ring of four slots in direct memory, as two processes share it, and a clock that ticks. */
final class SmallRing {
  static final int SLOTS = 4;

  private static final int WORDS = Segment.words(SLOTS);

  private static final RoleReader ROLE = newRole();

  private final Segment segment =
      new Segment(Memory.of(ByteBuffer.allocateDirect(WORDS * Long.BYTES)), SLOTS);
  private final Ring ring = new Ring(segment, 1, 0);
  private final AtomicLong nanos = new AtomicLong();
  private final Reading reading = Reading.withoutFields(ROLE, true, null);

  final SharedClock clock = segment.clock(() -> nanos.addAndGet(1000));
  final RingReader reader = new RingReader(segment);

  private static RoleReader newRole() {
    CapturePlan plan = new CapturePlan(1, List.of("id"), List.of(), List.of(), List.of(), List.of());
    RecordingOrder.Node node = new RecordingOrder.Node(1, 1, 1, 0, 0);
    return new AppliedPlan(new RecordingOrder(1, node, plan, 0, false)).readerOf(actor("role"));
  }

  static ActorState actor(String id) {
    return new ActorState("Dock", id, null, () -> "");
  }

  /** A recorder that writes here, and to which the actor is known. */
  Recorder recorderFor(ActorState actor) {
    RecordWriter recordWriter = new RecordWriter();
    // A role's writers belong to one recording.
    RoleReader role = newRole();
    recordWriter.use(new Recording(new Registration(1, 1, 1, 0, clock, ring), role.appliedPlan));
    actor.generation = 1;
    actor.reader = role;
    return new Recorder(recordWriter, null);
  }

  /** Writes a record whose every part follows from its mark, with an id that overflows its slot. */
  long write(int mark) {
    ActorState actor = actor(idOf(mark));
    actor.step = mark - 1;
    return write(actor, mark);
  }

  long write(ActorState actor, int mark) {
    Activity activity = new Activity();
    activity.latest = Stamp.record(1, mark);
    Payload payload = new Payload();
    reading.pack(actor, null, payload);
    return Slots.write(ring, RecordKind.STEP, activity, actor, reading, payload, mark, mark, clock);
  }

  /** Takes the next record and returns its mark: 0 if there is none, and -1 if it is torn. */
  int take() {
    if (reader.published(reader.claimed(), new Yielding()) == reader.taken()) {
      return 0;
    }
    reader.load(reader.taken() + 1);
    reader.take();
    reader.release();
    if (reader.definesReading()) {
      reader.payload.takeBytes();
    }
    int mark = (int) reader.cause();
    boolean whole =
        reader.step() == mark
            && reader.previous(1) == Stamp.record(1, mark)
            && Stamp.index(reader.tick()) == mark
            && idOf(mark).equals(reader.payload.take());
    return whole ? mark : -1;
  }

  private static String idOf(int mark) {
    return String.valueOf((char) ('a' + mark)).repeat(40);
  }
}
