package io.causeline.recorder.shipper;

import static io.causeline.recorder.shipper.Priority.HOLD_MAX;
import static io.causeline.recorder.shipper.Priority.HOLD_MIN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.causeline.recorder.Await;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class PriorityTest implements Priority.Scheduler {
  private static final long STEP = 100_000_000;
  private static final String IDLE_POLICY = "5";

  private final Priority priority = new Priority(this, 0);
  private long now;
  private boolean low;
  private boolean canRaise = true;

  @Override
  public boolean lower() {
    low = true;
    return true;
  }

  @Override
  public boolean raise() {
    low &= !canRaise;
    return canRaise;
  }

  @Test
  void aSenderThatFallsBehindIsRaisedAndTriedAgainMoreAndMoreSeldom() {
    List<Long> holds = new ArrayList<>();
    for (int tries = 0; tries < 6; tries++) {
      holds.add(keepUpUntilLowered() / HOLD_MIN);
      step(true);
      assertThat(low).isFalse();
    }
    assertThat(holds).containsExactly(1L, 2L, 4L, 8L, 16L, 16L);

    keepUpUntilLowered();
    now += HOLD_MAX;
    step(true);
    assertThat(keepUpUntilLowered()).isEqualTo(HOLD_MIN);
  }

  @Test
  void isNotLoweredWhileBehind() {
    while (now < HOLD_MAX) {
      step(true);
      assertThat(low).isFalse();
    }
    assertThat(keepUpUntilLowered()).isEqualTo(HOLD_MIN);
  }

  @Test
  void staysRaisedAtTheEndEvenIfRaisingFailsAtFirst() {
    keepUpUntilLowered();
    canRaise = false;
    priority.end(now);
    canRaise = true;
    while (now < 2 * HOLD_MAX) {
      step(false);
      assertThat(low).isFalse();
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void linuxLowersTheSenderAloneAndRaisesItAgain() throws Exception {
    var trial = new ProcessBuilder("sh", "-c", "chrt -i 0 chrt -o 0 true && chrt -a -p $$");
    assumeTrue(trial.start().waitFor() == 0, "this user cannot leave the idle class");
    IdleClass idle = new IdleClass();
    Sender sender = Sender.start();
    try {
      Await.until("it is lowered", idle::lower);
      assertThat(idleThreads()).containsExactly("causeline-sende");
      assertThat(idle.raise()).isTrue();
      assertThat(idleThreads()).isEmpty();
    } finally {
      sender.close();
    }
  }

  private static List<String> idleThreads() throws IOException {
    List<String> names = new ArrayList<>();
    try (var threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path thread : threads) {
        try {
          if (IdleClass.policyOf(thread).equals(IDLE_POLICY)) {
            names.add(Files.readString(thread.resolve("comm")).strip());
          }
        } catch (IOException endedMeanwhile) {
          // Only threads that live on matter.
        }
      }
    }
    return names;
  }

  private long keepUpUntilLowered() {
    long from = now;
    while (!low) {
      assertThat(now - from).isLessThan(HOLD_MAX);
      step(false);
    }
    return now - from;
  }

  private void step(boolean behind) {
    now += STEP;
    priority.adjust(now, behind);
  }
}
