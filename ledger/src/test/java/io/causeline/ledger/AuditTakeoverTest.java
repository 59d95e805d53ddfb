package io.causeline.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(90)
class AuditTakeoverTest {
  private static final Author ANA = new Author("ana", null, "a1", null, "why");

  @Test
  void aChangeThatIsRepeatedToTheNextLeaderHasOneEntryAndARevocationHolds(@TempDir Path dir)
      throws Exception {
    try (TestCluster cluster = new TestCluster(dir, 3).startAll()) {
      int first = cluster.leader();
      int one = (first + 1) % 3;
      int other = (first + 2) % 3;
      long began = cluster.get(first).latestChange();
      cluster.get(first).changes(new Basis(1, began, began), ANA).switchFleet(false).get();

      cluster.stop(first);
      cluster.await("a new leader", () -> isLedByAnother(cluster, one, first));
      cluster.awaitReady(one, other);
      Ledger next = cluster.get(one);
      next.changes(new Basis(1, began, next.latestChange()), ANA).switchFleet(false).get();
      var leaked = new Revocation("a1", "ana", Instant.now().plusSeconds(60));
      changes(next, 2, Author.MONITORS).revoke(List.of(leaked)).get();

      assertThatThrownBy(() -> changes(cluster.get(other), 3, ANA).switchFleet(true).get())
          .hasMessageContaining("revoked");
      cluster.start(first);
      cluster.awaitReady();
      for (int at = 0; at < 3; at++) {
        assertThat(cluster.get(at).archive().audit(null, Long.MAX_VALUE, 9))
            .map(it -> it.number() + " " + it.by() + " " + it.action() + " " + it.detail())
            .containsExactly("2 (the monitors) revoke ana (a1)", "1 ana off fleet");
        assertThat(cluster.get(at).view().storage().revoked()).containsExactly("a1");
      }
    }
  }

  private static boolean isLedByAnother(TestCluster cluster, int asked, int stopped) {
    String leader = cluster.get(asked).view().health().leader();
    return leader != null && !leader.equals(cluster.member(stopped).name());
  }

  private static Changes changes(Ledger ledger, long id, Author author) {
    long seen = ledger.latestChange();
    return ledger.changes(new Basis(id, seen, seen), author);
  }
}
