package io.causeline.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.condition.DisabledIfSystemProperty;

/** Generated programs that use other libraries. Their claims hold whatever the timing is. */
@DisabledIfSystemProperty(named = "framework", matches = ".+")
class LibrariesIT {
  /** How many programs are drawn, besides one for each single operation. */
  private static final String DRAWN = System.getProperty("programs.drawn", "30");

  @TestFactory
  Stream<DynamicTest> strangersStayStrangers() throws Exception {
    return testsOf("StrangersApp", DRAWN);
  }

  @TestFactory
  Stream<DynamicTest> aLookThatFindsWorkDoneIsAWait() throws Exception {
    return testsOf("ReleaseApp", "looks");
  }

  static Stream<DynamicTest> testsOf(String main, String... arguments) throws Exception {
    try (FakeMonitor monitor = new FakeMonitor(FakeMonitor.NAMED, FakeMonitor.Manner.KEEPS)) {
      // With fewer threads than flows, strangers must meet on one.
      List<String> options = List.of(App.agent(monitor, "libraries"), "-XX:ActiveProcessorCount=3");
      App.Result result = App.run(options, main, arguments);
      assertThat(result.errors()).doesNotContain("causeline");
      assertThat(monitor.records().losses()).isEmpty();
      return new OrderIT().testsOf(monitor.records(), result);
    }
  }
}
