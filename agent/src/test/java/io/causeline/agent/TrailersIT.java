package io.causeline.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** A gRPC call that is answered with headers alone. */
@DisabledIfSystemProperty(named = "framework", matches = ".+")
class TrailersIT {
  @Test
  void itsFailureIsLinkedAndShowsNoStamp(@TempDir Path folder) throws Exception {
    Path key = Files.writeString(folder.resolve("hash.key"), "a key of sixteen bytes or more");
    try (FakeMonitor monitor = new FakeMonitor(FakeMonitor.NAMED, FakeMonitor.Manner.KEEPS)) {
      String agent = App.agent(monitor, "trailers") + ",link-hosts=127.0.0.1,hash-key=" + key;
      App.Result result = App.run(List.of(agent), "TrailersApp");

      assertThat(result.errors()).doesNotContain("causeline");
      assertThat(result.output())
          .filteredOn(line -> line.startsWith("FAILURE"))
          .hasSize(3)
          .noneMatch(line -> line.contains("causeline"));
      new OrderIT().checkAll(monitor.records(), result);
    }
  }
}
