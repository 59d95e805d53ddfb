package io.causeline.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.wire.BatchHeader;
import io.causeline.wire.Notice;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What agents say of a member that leaves its cluster, and joins again from the same JVM. */
class LinksIT {
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  @Test
  void aLinkEndsWithAQuarantineOrAnActorSystemAndOpensWithEachHandshake() throws Exception {
    try (FakeMonitor monitor = new FakeMonitor(FakeMonitor.PLAIN, FakeMonitor.Manner.KEEPS);
        App stays = member(monitor, "a");
        App leaves = member(monitor, "b")) {
      String port = stays.ask("await 0");
      stays.ask("join " + port);
      leaves.ask("join " + port);
      leaves.ask("await 2");
      leaves.ask("leave");
      awaitPartings(monitor, "a", List.of("removed"));
      awaitPartings(monitor, "b", List.of("parted", "removed"));

      leaves.ask("twin join " + port);
      awaitPartings(monitor, "a", List.of("none"));
      awaitPartings(monitor, "b", List.of("none"));
    }
  }

  private static App member(FakeMonitor monitor, String name) throws Exception {
    List<String> options = new ArrayList<>(List.of(App.agent(monitor, name)));
    options.addAll(App.setting("cluster.quarantine-removed-node-after=100ms"));
    return new App(options, App.classPath(), "MemberApp", name, "0");
  }

  private static void awaitPartings(FakeMonitor monitor, String node, List<String> wanted)
      throws InterruptedException {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (!wanted.contains(lastWord(monitor, node)) && deadline - System.nanoTime() > 0) {
      Thread.sleep(20);
    }
    assertThat(lastWord(monitor, node)).as(node).isIn(wanted);
  }

  private static String lastWord(FakeMonitor monitor, String node) {
    String word = "nothing yet";
    for (BatchHeader batch : monitor.transcript(node).headers()) {
      for (Notice notice : batch.notices()) {
        if (notice instanceof Notice.Ties ties) {
          word =
              ties.removed().runs() > 0 ? "removed" : ties.parted().runs() > 0 ? "parted" : "none";
        } else if (notice instanceof Notice.Associated) {
          word = "none";
        } else if (notice instanceof Notice.Parted parted) {
          word = parted.removed() ? "removed" : "parted";
        }
      }
    }
    return word;
  }
}
