package io.causeline.recorder;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.recorder.base.Sites;
import io.causeline.recorder.doubles.MemoryNode;
import io.causeline.recorder.doubles.Transcript;
import io.causeline.wire.CapturePlan;
import io.causeline.wire.ForkedSend;
import io.causeline.wire.Stamp;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Which sends that no rule names get an aside with their line. */
class SourceLinesTest {
  private long micros = 1_000_000_000;
  private final Transcript transcript = new Transcript();
  private final MemoryNode node =
      new MemoryNode(1, CapturePlan.EMPTY, 1 << 10, () -> micros * 1000, transcript::add);
  private final Context context = new Context();

  SourceLinesTest() {
    node.recorder().strand(context, null, BuiltIn.TASK, Stamp.UNKNOWN, 0);
  }

  @Test
  void eachSendOfARareLineGetsOne() {
    assertThat(asidesInAMinute(200)).isEqualTo(300);
  }

  @Test
  void aBusyLineGetsFewAndAllAgainOnceItIsRare() {
    assertThat(asidesInAMinute(5) - SourceLines.AT_ONCE).isBetween(10L, 25L);
    micros += SourceLines.REST_MICROS;
    assertThat(asidesInAMinute(200)).isEqualTo(300);
  }

  @Test
  void aBusyLineGetsAllOnceItHasBeenAFork() {
    asidesInAMinute(5);
    node.forksAre(List.of(new ForkedSend("", "String")));
    micros += SourceLines.REST_MICROS;
    assertThat(asidesInAMinute(5)).isEqualTo(12_000);
  }

  @Test
  void eachOfManyLinesThatSendOneClassGetsOne() {
    for (int line = 1; line <= 300; line++) {
      micros += 200_000;
      node.flush();
      context.site = Sites.of("Shop.java", line);
      node.recorder().send(context, "message");
    }
    micros += 200_000;
    node.flush();
    assertThat(asides()).isEqualTo(300);
  }

  private long asidesInAMinute(int everyMillis) {
    long before = asides();
    for (int millis = 0; millis < 60_000; millis += everyMillis) {
      micros += everyMillis * 1000L;
      node.flush();
      context.site = Sites.of("Shop.java", 1);
      node.recorder().send(context, "message");
    }
    micros += 200_000;
    node.flush();
    return asides() - before;
  }

  private long asides() {
    return transcript.entries().stream().filter(it -> it.message().equals("(line)")).count();
  }
}
