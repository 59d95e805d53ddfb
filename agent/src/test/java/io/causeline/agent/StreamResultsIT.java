package io.causeline.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.agent.streams.BatchHooks;
import io.causeline.agent.streams.ElementHooks;
import io.causeline.agent.streams.EndHooks;
import io.causeline.agent.weave.Hook;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A stream's result is caused by all the elements before it, or its causes are unknown. */
class StreamResultsIT {
  @Test
  void noDroppedElementIsForgotten() throws Exception {
    try (FakeMonitor monitor = new FakeMonitor(FakeMonitor.NAMED, FakeMonitor.Manner.KEEPS)) {
      App.Result result =
          App.run(
              List.of(App.agent(monitor, "results")),
              "StreamResultsApp",
              System.getProperty("programs.from", "0"),
              System.getProperty("programs", "200"));

      assertThat(result.errors()).doesNotContain("causeline");
      assertThat(monitor.records().losses()).isEmpty();
      new OrderIT().checkAll(monitor.records(), result);
    }
  }

  /** The build leaves out a few, and {@code -Dall-hooks=true} each. */
  static Stream<String> hooks() {
    if (!Boolean.getBoolean("all-hooks")) {
      return Stream.of("ElementHooks$Offer", "EndHooks$Close");
    }
    return Stream.of(ElementHooks.class, EndHooks.class, BatchHooks.class)
        .flatMap(group -> Stream.of(group.getDeclaredClasses()))
        .filter(hook -> hook.isAnnotationPresent(Hook.class))
        .map(hook -> hook.getName().replaceAll(".*\\.", ""));
  }

  @ParameterizedTest
  @MethodSource("hooks")
  void withoutAHookCausesOnlyBecomeUnknown(String hook, @TempDir Path folder) throws Exception {
    Path jar = AgentWithoutHook.make("../streams/" + hook, folder);
    try (FakeMonitor monitor = new FakeMonitor(FakeMonitor.NAMED, FakeMonitor.Manner.KEEPS)) {
      List<String> options = List.of(App.agent(jar, monitor.address(), "results"), "-Dlenient");
      App.Result result = App.run(options, "StreamResultsApp", "0", "0");

      new OrderIT().checkAll(monitor.records(), result);
    }
  }
}
