package io.causeline.monitor;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class BurstReserveTest {
  private static final long MOST = 5_000_000_000L;

  private long now;
  private long messages;
  private boolean hasRoom = true;
  private long taken;
  private final BurstReserve reserve =
      new BurstReserve(MOST, () -> messages, () -> hasRoom, (from, to) -> taken += to - from, 0);

  @Test
  void whatIsTakenGoesByTheHighestRateUpToTheLimit() {
    assertThat(takenAfter(19_000)).isZero();
    assertThat(takenAfter(60_000)).isEqualTo(4_500_000_000L);
    assertThat(takenAfter(30_000)).isEqualTo(4_500_000_000L);
    assertThat(takenAfter(300_000)).isEqualTo(MOST);
  }

  @Test
  void nothingIsTakenFromAMachineThatIsShortOfMemory() {
    hasRoom = false;

    assertThat(takenAfter(300_000)).isZero();
    assertThat(new MemoryPlan(8L << 30, 8L << 30).reservedHeapBytesMax()).isZero();
    assertThat(new MemoryPlan(1, Long.MAX_VALUE).machineHasRoom()).isFalse();
  }

  @Test
  void aHeapThatMayShrinkIsLeftAlone() {
    assertThat(HeapPages.ofThisProcess()).isNull();
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aMonitorsHeapGetsItsMemoryAndKeepsItsContent() throws Exception {
    Process child =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@../cli/src/dist/jvm.options",
                "@../cli/src/dist/monitor.options",
                "-Xmx256m",
                "-cp",
                System.getProperty("java.class.path"),
                Child.class.getName())
            .redirectErrorStream(true)
            .start();

    assertThat(new String(child.getInputStream().readAllBytes(), UTF_8))
        .containsPattern("gained 2\\d\\d MB, intact true");
  }

  private long takenAfter(long rate) {
    for (long end = now + 15_000_000; now < end; ) {
      long wait = reserve.tick(now);
      now += wait;
      messages += rate * wait / 1_000_000;
    }
    return taken;
  }

  static final class Child {
    private Child() {}

    public static void main(String[] args) throws IOException {
      HeapPages heap = Objects.requireNonNull(HeapPages.ofThisProcess());
      int[] content = new int[1 << 20];
      Arrays.fill(content, 7);
      System.gc();
      long before = residentMegabytes();
      heap.touch(0, 100 << 20);
      heap.touch(100 << 20, 256 << 20);
      System.out.println(
          "gained "
              + (residentMegabytes() - before)
              + " MB, intact "
              + Arrays.stream(content).allMatch(value -> value == 7));
    }

    private static long residentMegabytes() throws IOException {
      String status = Files.readString(Path.of("/proc/self/status"));
      return Long.parseLong(status.replaceAll("(?s).*RssAnon:\\s*(\\d+).*", "$1")) >> 10;
    }
  }
}
