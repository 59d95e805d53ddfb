package io.causeline.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.host.EngineConfig;
import io.causeline.engine.host.RuleEdition;
import io.causeline.report.NodeState;
import io.causeline.rules.RuleCompiler;
import io.causeline.rules.RuleException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ManySilentNodesTest {
  private static final long START = 1_000_000_000;

  /** The open find review-4-unbounded. */
  @Test
  @ExpectedToFail(value = "review-4-unbounded", withExceptions = AssertionError.class)
  void aCheckpointDoesNotGrowWithEveryDeadNode() throws RuleException {
    assertThat(checkpointBytes(8_000)).isLessThan(2 * checkpointBytes(2_000));
  }

  private static int checkpointBytes(int silentNodes) throws RuleException {
    Engine engine = new Engine(new EngineConfig(256 << 20));
    engine.install(
        RuleEdition.NONE.next(RuleCompiler.compile("r", Freight.PAID).rules(), 1, START - 1));
    List<NodeState> nodes =
        IntStream.rangeClosed(1, silentNodes)
            .mapToObj(id -> new NodeState(id, "job-" + id, START, NodeState.Status.SILENT, START))
            .toList();
    for (int second = 0; second < 3; second++) {
      engine.roster(nodes, START + second * 1_000_000L);
      engine.advance();
    }
    return engine.checkpoint(0, true).bytes().length;
  }
}
