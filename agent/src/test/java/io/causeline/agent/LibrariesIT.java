package io.causeline.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.condition.DisabledIfSystemProperty;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/** Generated programs that use other libraries. Their claims hold whatever the timing is. */
@DisabledIfSystemProperty(named = "framework", matches = ".+")
class LibrariesIT {
  /** How many programs are drawn, besides one for each single operation. */
  private static final String DRAWN = System.getProperty("programs.drawn", "30");

  @TestFactory
  Stream<DynamicTest> strangersStayStrangers() throws Exception {
    return testsOf("StrangersApp");
  }

  @TestFactory
  Stream<DynamicTest> aLookIsAWaitAndAChannelsHandlerIsACallback() throws Exception {
    return testsOf("ReleaseApp", "looks", "channels");
  }

  @TestFactory
  Stream<DynamicTest> waitsAreNeverRaces() throws Exception {
    return testsOf("ReleaseApp", "cats-waits", "zio-waits", "blocking");
  }

  /** {@code agent/scala-3} compiles the programs, and puts them in this folder beside the jars. */
  @TestFactory
  @EnabledIfSystemProperty(named = "effects", matches = ".+")
  Stream<DynamicTest> alsoForScala3() throws Exception {
    String folder = System.getProperty("effects");
    String classPath = folder + "/classes" + File.pathSeparator + App.classPath(folder);
    return testsOn(classPath, "ReleaseApp", "cats", "zio", "cats-waits", "zio-waits");
  }

  private static Stream<DynamicTest> testsOf(String main, String... arguments) throws Exception {
    return testsOn(App.classPath(), main, arguments);
  }

  private static Stream<DynamicTest> testsOn(String classPath, String main, String... arguments)
      throws Exception {
    // With fewer threads than flows, strangers must meet on one.
    List<String> options = new ArrayList<>(List.of("-XX:ActiveProcessorCount=3"));
    options.add("-Dprograms.drawn=" + DRAWN);
    try (FakeMonitor monitor = new FakeMonitor(FakeMonitor.NAMED, FakeMonitor.Manner.KEEPS)) {
      options.add(App.agent(monitor, "libraries"));
      try (App app = new App(options, classPath, main, arguments)) {
        App.Result result = app.finish();
        assertThat(result.errors()).doesNotContain("causeline");
        assertThat(monitor.records().losses()).isEmpty();
        return new OrderIT().testsOf(monitor.records(), result);
      }
    }
  }
}
