package io.causeline.ledger;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.causeline.report.Findings;
import io.causeline.wire.Keys;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(90)
class EarlierRulesTest {
  @Test
  void aVersionKeepsItsRulesOnlyUntilItsTimeIsChecked(@TempDir Path dir) throws Exception {
    try (TestCluster cluster = new TestCluster(dir, 1).startAll()) {
      Ledger ledger = cluster.get(0);
      int first = apply(ledger, "one").version();
      long firstEnded = apply(ledger, "two").appliedAt();
      apply(ledger, "three");
      Map<Integer, Long> checked =
          IntStream.range(0, Keys.PARTITIONS).boxed().collect(toMap(it -> it, it -> firstEnded));
      ledger.submit(new Findings(List.of(), List.of(), List.of(), checked, Map.of())).get();

      apply(ledger, "four");

      assertThat(ledger.view().earlierRules())
          .extracting(
              StoredRules::version, it -> it.textOf(NamedSet.DEFAULT), set -> set.rules().size())
          .endsWith(tuple(first, "", 0), tuple(first + 1, "two", 1), tuple(first + 2, "three", 1));
    }
  }

  private static StoredRules apply(Ledger ledger, String name) throws Exception {
    return ledger.applyRules(name, List.of(new StoredRules.Definition(name, name))).get();
  }
}
