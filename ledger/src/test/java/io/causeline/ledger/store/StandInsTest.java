package io.causeline.ledger.store;

import static io.causeline.report.NodeState.Status.EXITED;
import static io.causeline.report.NodeState.Status.GONE;
import static io.causeline.report.NodeState.Status.LIVE;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.ledger.StoredRules;
import io.causeline.ledger.layout.Command;
import io.causeline.report.Cause;
import io.causeline.report.NodeState;
import io.causeline.report.Times;
import io.causeline.wire.ContainerRun;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StandInsTest {
  private static final long MINUTE = 60_000_000;
  private static final Command EXPECT =
      new Command.ExpectNode(
          "shop", new ContainerRun("uid/app", "boot", 5_000, ContainerRun.RUNS), MINUTE);

  private OneStore store;

  @BeforeEach
  void open(@TempDir Path dir) throws Exception {
    store = new OneStore(dir);
    store.apply(new Command.ApplyRules("", List.of(new StoredRules.Definition("paid", "f"))));
  }

  @AfterEach
  void close() throws Exception {
    store.close();
  }

  @Test
  void oneNodeStandsInUnderAGapUntilTheContainersAgentJoins() {
    join("earlier", "uid/app boot 4999");
    store.apply(EXPECT);
    long begunAt = store.now - MINUTE;
    store.apply(EXPECT);
    join("neighbour", "uid/sidecar boot 6000");
    assertThat(states()).containsExactly(LIVE, LIVE, LIVE);
    var gaps = store.query(it -> it.gapsAfter(0, 9));
    // Nothing is ever checked here, so the gap for overdue time is open too.
    assertThat(gaps)
        .filteredOn(change -> change.value().cause() != Cause.BEHIND)
        .map(change -> Times.micros(change.value().from()))
        .containsExactly(begunAt);

    join("own", "uid/app boot 6000");

    assertThat(states()).containsExactly(LIVE, GONE, LIVE, LIVE);
  }

  @Test
  void noneStandsInForAJvmThatHasComeAndGoneOrIsForgotten() {
    join("own", "uid/app boot 6000");
    store.apply(new Command.SetNodeStatus(1, EXITED, store.now));
    store.apply(EXPECT);
    assertThat(states()).containsExactly(EXITED);

    store.apply(new Command.Expire(List.of(), List.of(), List.of(1)));
    store.apply(EXPECT);

    assertThat(states()).isEmpty();
  }

  @Test
  void anotherContainersForgottenNodeDoesNotHideOneThatRuns() {
    join("other", "other/app boot 6000");
    store.apply(new Command.SetNodeStatus(1, EXITED, store.now));
    store.apply(new Command.Expire(List.of(), List.of(), List.of(1)));

    store.apply(EXPECT);

    assertThat(states()).hasSize(1);
  }

  @Test
  void oneForARunThatHasEndedIsGoneAtOnceWhateverElseHasItsPodsName() {
    store.apply(new Command.RegisterNode("the finder of an earlier run", "shop", 0, 0, null));

    store.apply(new Command.ExpectNode("shop", new ContainerRun("uid/app", "b", 5, 9), MINUTE));

    assertThat(states()).containsExactly(LIVE, GONE);
  }

  private void join(String run, String origin) {
    store.apply(new Command.RegisterNode(run, "shop", 0, 0, origin));
  }

  private List<NodeState.Status> states() {
    return store.view().roster().stream().map(NodeState::status).toList();
  }
}
