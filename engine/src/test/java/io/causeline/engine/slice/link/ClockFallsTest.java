package io.causeline.engine.slice.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.protocol.Messages;
import io.causeline.engine.protocol.Outline;
import io.causeline.rules.RuleException;
import io.causeline.wire.ByteReader;
import io.causeline.wire.Slices;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What a slice says of falling clocks. */
class ClockFallsTest extends OneSliceOwner {
  private final Map<Long, Long> noFallWithin = new HashMap<>();

  ClockFallsTest() throws RuleException {}

  @Test
  void anExitInAPieceWithNoRecordsMayHideAFall() {
    startAt(START + 10, 1);
    node.flush();
    now += 10;
    node.recorder().close();
    now += Slices.MICROS;

    ask(FIRST);
    linkAll();

    assertThat(noFallWithin.get(FIRST)).isNegative();
  }

  /** Another slice may state a larger error than this one, and a key owner goes by the worst. */
  @Test
  void aSliceWithExactClocksStillAnswersForAnErrorOfSomeMilliseconds() {
    recordTwoSlices();

    ask(FIRST);
    ask(FIRST + 1);
    linkAll();

    assertThat(noFallWithin.get(FIRST + 1)).isGreaterThan(20_000);
  }

  @Test
  void aSliceAnswersForALargeErrorOfTheOneBefore() {
    errorOfFirstSlice = 40_000;
    recordTwoSlices();

    ask(FIRST);
    ask(FIRST + 1);
    linkAll();

    assertThat(noFallWithin.get(FIRST + 1)).isGreaterThanOrEqualTo(errorOfFirstSlice);
  }

  @Test
  void aSliceWaitsForTheOneBeforeWhileThatIsBeingLinked() {
    recordTwoSlices();

    ask(FIRST);
    Runnable slow = linking.remove(0);
    ask(FIRST + 1);
    for (int turn = 0; turn < 15; turn++) {
      now += Slices.MICROS;
      linkAll();
    }
    slow.run();
    linkAll();

    assertThat(noFallWithin.get(FIRST + 1)).isGreaterThan(20_000);
  }

  private void recordTwoSlices() {
    startAt(START + Slices.MICROS - 10, 1);
    now += 20;
    node.flush();
    for (int entity = 2; entity < 50; entity++) {
      startAt(now + 1, entity);
    }
    now += 2 * Slices.MICROS;
    node.flush();
  }

  @Override
  public void toKeyOwner(String monitor, byte[] message) {
    ByteReader in = new ByteReader(message);
    assertThat(Messages.next(in)).isEqualTo(Messages.Part.CELLS);
    in.int8();
    long slice = Outline.read(in).extent().slice();
    in.blob();
    noFallWithin.put(slice, in.signed());
  }
}
