package io.causeline.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/** The agent keeps nothing alive that the JDK or Scala would have released. */
class HeapIT {
  /** For classes that load. Each program would keep at least 8 MB if it kept its history. */
  private static final long SLACK_BYTES = 1 << 20;

  /** Without it, a full collection leaves some garbage where it lies. */
  private static final String COMPACT = "-XX:MarkSweepAlwaysCompactCount=1";

  /** Ten times the size may allocate twenty times as much, since a tree also gets deeper. */
  private static boolean outgrowsItsSize(String line) {
    String[] words = line.split(" ", -1);
    return Long.parseLong(words[3]) > 20 * Long.parseLong(words[2]);
  }

  @TestFactory
  Stream<DynamicTest> theHeapLeftIsTheSameWithAndWithoutTheAgent() throws Exception {
    App.Result alone = App.run(List.of(COMPACT), "HeapApp");
    try (FakeMonitor monitor = new FakeMonitor(FakeMonitor.PLAIN, FakeMonitor.Manner.DISCARDS)) {
      App.Result watched = App.run(List.of(COMPACT, App.agent(monitor, "heap")), "HeapApp");
      assertThat(watched.errors()).doesNotContain("causeline");
      assertThat(watched.output())
          .filteredOn(line -> line.startsWith("ALLOCATED "))
          .isNotEmpty()
          .filteredOn(HeapIT::outgrowsItsSize)
          .isEmpty();
      List<String> programs =
          alone.output().stream()
              .filter(line -> line.matches("\\w+ -?\\d+"))
              .map(line -> line.substring(0, line.indexOf(' ')))
              .toList();
      assertThat(programs).contains("lastValue", "scalaQueue");
      return programs.stream()
          .map(
              name ->
                  DynamicTest.dynamicTest(
                      name,
                      () ->
                          assertThat(Long.parseLong(watched.value(name)))
                              .as(name)
                              .isLessThan(Long.parseLong(alone.value(name)) + SLACK_BYTES)));
    }
  }
}
