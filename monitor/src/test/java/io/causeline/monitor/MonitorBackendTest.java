package io.causeline.monitor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.causeline.ledger.Ledger;
import io.causeline.ledger.LedgerConfig;
import io.causeline.ledger.Member;
import io.causeline.ledger.StoredRules;
import io.causeline.ledger.service.RaftLedger;
import io.causeline.monitor.peer.ClusterClock;
import io.causeline.report.InstalledClause;
import io.causeline.report.Times;
import io.causeline.rules.Rule;
import io.causeline.rules.RuleCompiler;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MonitorBackendTest {
  @Test
  void aRuleThatTheFirstReleaseStoredBeginsAfreshWhenItIsSwitchedOn(@TempDir Path dir)
      throws Exception {
    Member self = WithMonitors.unusedAddress().member();
    Rule rule = RuleCompiler.compile("", WithMonitors.RULES).rules().get(0);
    var config =
        new LedgerConfig(dir, self, List.of(self), null, () -> Times.micros(Instant.now()));
    try (Ledger ledger = RaftLedger.open(config)) {
      ledger.allowFounding();
      await().atMost(Duration.ofMinutes(1)).until(() -> ledger.view().health().ready());
      var backend =
          new MonitorBackend(
              ledger,
              new ClusterClock(System::nanoTime),
              Assertions::fail,
              view -> Assertions.fail(),
              (query, job) -> Assertions.fail(),
              (study, job) -> Assertions.fail(),
              from -> Assertions.fail());
      var withoutClauses = new StoredRules.Definition(rule.name(), rule.fingerprint());
      ledger.applyRules(WithMonitors.RULES, List.of(withoutClauses)).get();
      int off = backend.switchRule(rule.name(), false, ledger).get().version();
      await().atMost(Duration.ofMinutes(1)).until(() -> ledger.view().rules().version() == off);

      StoredRules on = backend.switchRule(rule.name(), true, ledger).get();

      assertThat(on.rules().get(0).clausesOf(rule.clauseFingerprints()))
          .extracting(InstalledClause::installedAt)
          .containsExactly(on.appliedAt());
    }
  }
}
