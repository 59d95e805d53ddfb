package io.causeline.recorder.fields;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.recorder.Context;
import io.causeline.recorder.Locator;
import io.causeline.recorder.RecorderTest;
import io.causeline.recorder.doubles.MemoryNode;
import io.causeline.wire.CapturePlan.Capture;
import io.causeline.wire.EventKind;
import java.util.List;
import org.junit.jupiter.api.Test;

class SourceLinesTest implements Locator {
  private long micros = 1_000_000_000;
  private int stacksRead;

  @Test
  void aRareSendAlwaysHasItsStackRead() {
    sendForAnHour(12_000);
    assertThat(stacksRead).isEqualTo(300);
  }

  @Test
  void aFrequentSendFromOneLineHasItReadEverMoreSeldom() {
    sendForAnHour(150);
    assertThat(stacksRead - SourceLines.READ_AT_ONCE).isBetween(20, 30);
  }

  private void sendForAnHour(int everyMillis) {
    var plan = RecorderTest.plan(1, List.of(), new Capture(EventKind.SEND, null, null, List.of()));
    MemoryNode node = new MemoryNode(1, plan, 1 << 8, () -> micros * 1000, batch -> {});
    Context context = new Context();
    node.recorder().locateWith(this);
    node.recorder().thread(context, "main");
    for (int millis = 0; millis < 3_600_000; millis += everyMillis) {
      micros += everyMillis * 1000L;
      node.flush();
      node.recorder().send(context, "message");
    }
  }

  @Override
  public String ofSend(StackTraceElement[] stack) {
    stacksRead++;
    return "Shop.java:1";
  }

  @Override
  public String ofFailure(StackTraceElement[] stack) {
    return ofSend(stack);
  }
}
