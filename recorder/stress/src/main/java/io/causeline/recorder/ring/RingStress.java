package io.causeline.recorder.ring;

import static org.openjdk.jcstress.annotations.Expect.ACCEPTABLE;
import static org.openjdk.jcstress.annotations.Expect.FORBIDDEN;

import io.causeline.recorder.ActorState;
import io.causeline.wire.Stamp;
import org.openjdk.jcstress.annotations.Actor;
import org.openjdk.jcstress.annotations.Arbiter;
import org.openjdk.jcstress.annotations.JCStressTest;
import org.openjdk.jcstress.annotations.Outcome;
import org.openjdk.jcstress.annotations.State;
import org.openjdk.jcstress.infra.results.II_Result;
import org.openjdk.jcstress.infra.results.I_Result;
import org.openjdk.jcstress.infra.results.Z_Result;

/** What the sender relies on, whatever the compiler and the processor reorder. */
public final class RingStress {
  private RingStress() {}

  @JCStressTest
  @State
  @Outcome(
      id = {"0", "1"},
      expect = ACCEPTABLE,
      desc = "Not there yet, or whole")
  @Outcome(expect = FORBIDDEN, desc = "Torn")
  public static class APublishedRecordIsWhole {
    private final SmallRing ring = new SmallRing();

    @Actor
    public void write() {
      ring.write(1);
    }

    @Actor
    public void read(I_Result result) {
      // Spinning makes the reader look while the slot is being filled.
      int mark = 0;
      for (int spin = 0; spin < 200 && mark == 0; spin++) {
        mark = ring.take();
      }
      result.r1 = mark;
    }
  }

  @JCStressTest
  @State
  @Outcome(
      id = {"1, 2", "2, 1"},
      expect = ACCEPTABLE,
      desc = "Either order")
  @Outcome(expect = FORBIDDEN, desc = "Lost, torn, or ahead of its reading's definition")
  public static class TwoWritersGetASlotEach {
    private final SmallRing ring = new SmallRing();

    @Actor
    public void one() {
      ring.write(1);
    }

    @Actor
    public void other() {
      ring.write(2);
    }

    @Arbiter
    public void read(II_Result result) {
      int first = ring.take();
      result.r1 = ring.reader.definesReading() ? first : -1;
      result.r2 = ring.take();
    }
  }

  @JCStressTest
  @State
  @Outcome(
      id = {"1, 0", "1, 5"},
      expect = ACCEPTABLE,
      desc = "Refused, or written after the release")
  @Outcome(expect = FORBIDDEN, desc = "Written over a record that was still being read")
  public static class AFullRingIsNotOverwritten {
    private final SmallRing ring = new SmallRing();

    public AFullRingIsNotOverwritten() {
      for (int mark = 1; mark <= SmallRing.SLOTS; mark++) {
        ring.write(mark);
      }
    }

    @Actor
    public void write() {
      ring.write(5);
    }

    @Actor
    public void read(II_Result result) {
      result.r1 = ring.take();
    }

    @Arbiter
    public void readTheRest(II_Result result) {
      boolean whole = ring.take() == 2 && ring.take() == 3 && ring.take() == 4;
      result.r2 = whole ? ring.take() : -1;
    }
  }

  @JCStressTest
  @State
  @Outcome(
      id = "true",
      expect = ACCEPTABLE,
      desc = "Later than every time read before its claim was seen")
  @Outcome(expect = FORBIDDEN, desc = "A watermark would pass the record")
  public static class AnUnseenRecordHasALaterClock {
    private final SmallRing ring = new SmallRing();
    private long time;

    @Actor
    public void write() {
      ring.write(1);
    }

    @Actor
    public void read() {
      for (int spin = 0; spin < 200; spin++) {
        long now = ring.clock.now();
        if (ring.reader.claimed() > 0) {
          return;
        }
        time = now;
      }
    }

    @Arbiter
    public void compare(Z_Result result) {
      ring.take();
      result.r1 = Stamp.clock(ring.reader.tick()) > time;
    }
  }

  @JCStressTest
  @State
  @Outcome(
      id = {"0, 0", "1, 1"},
      expect = ACCEPTABLE,
      desc = "Both name the same first record")
  @Outcome(expect = FORBIDDEN, desc = "One actor has become two")
  public static class AnActorHasOneFirstRecord {
    private final SmallRing ring = new SmallRing();
    private final ActorState actor = SmallRing.actor("shared");

    @Actor
    public void step() {
      ring.write(actor, 1);
    }

    @Actor
    public void continuation() {
      ring.write(actor, 2);
    }

    @Arbiter
    public void read(II_Result result) {
      ring.take();
      result.r1 = (int) ring.reader.firstSeq();
      ring.take();
      result.r2 = (int) ring.reader.firstSeq();
    }
  }
}
