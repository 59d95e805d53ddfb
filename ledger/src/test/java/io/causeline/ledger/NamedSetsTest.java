package io.causeline.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.ledger.layout.Command;
import io.causeline.ledger.store.OneStore;
import io.causeline.ledger.store.SetHistory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NamedSetsTest {
  private OneStore store;

  @BeforeEach
  void open(@TempDir Path dir) throws Exception {
    store = new OneStore(dir);
  }

  @AfterEach
  void close() throws Exception {
    store.close();
  }

  /** In a cluster where only this set has rules, of which it has one that is named by its text. */
  private Command edit(String set, String text) {
    List<StoredRules.Definition> rules =
        text.isEmpty() ? List.of() : List.of(new StoredRules.Definition(text, ""));
    var tags = Map.of(text, new RuleTags(set, Map.of("team", set), false));
    return new Command.EditSet(
        new SetEdit(set, text, rules, tags, store.view().rules().versionsBeside(set)));
  }

  @Test
  void aSetCountsItsOwnVersionsAndKeepsTheLatestThroughItsRemoval() throws Exception {
    store.apply(edit("payments", "paid"));
    for (int version = 1; version <= SetHistory.KEPT; version++) {
      store.apply(edit("docks", "r" + version));
      store.apply(edit("docks", "r" + version));
    }
    store.apply(edit("docks", ""));
    store.reopen();

    List<SetVersion> history = store.query(archive -> archive.versionsOf("docks", 2));
    assertThat(history).hasSize(SetHistory.KEPT);
    assertThat(history.get(0).text()).isEqualTo("r2");
    assertThat(history.get(SetHistory.KEPT - 1).rules()).isEmpty();
    assertThat(store.view().rules().versionsBeside("")).isEqualTo(Map.of("payments", 1));
    assertThat(store.view().rules().tagsOf("r7").set()).isEqualTo("docks");
    store.apply(edit("docks", "again"));
    assertThat(store.view().rules().versionsBeside("payments"))
        .isEqualTo(Map.of("docks", SetHistory.KEPT + 2));
  }

  @Test
  void aDeletedGapCountsAsMissedOnlyWhileItIsSetAside() {
    List<Long> changes = new ArrayList<>();
    List<String> ids = List.of("taken-later", "refused");
    for (String id : ids) {
      store.apply(
          new Command.Submit(Samples.findings(List.of(), List.of(Samples.gap(id, Samples.START)))));
      changes.add(store.view().sequence());
    }
    store.apply(new Command.SetAside("hook", changes.get(1), changes));
    store.apply(new Command.AdvanceCursor("hook", changes.get(1)));
    store.apply(new Command.SetAside("hook", changes.get(0), List.of()));

    store.apply(new Command.Expire(List.of(), ids, List.of()));

    assertThat(store.view().storage().missedBy("hook").gaps()).isEqualTo(1);
  }

  @Test
  void anEditThatWasCompiledWithAnOlderNeighbourChangesNothing() {
    Command late = edit("docks", "cleared");
    store.apply(edit("payments", "paid"));
    StoredRules before = store.view().rules();

    assertThat(store.apply(late)).isEqualTo(SetEdit.STALE);
    assertThat(store.view().rules()).isSameAs(before);
  }

  @Test
  void aRemovedWebhookLeavesNoCursorEvenIfOneComesLate() throws Exception {
    var webhook = new StoredWebhook("a1", "http://127.0.0.1/secret", "docks");
    store.apply(new Command.AddWebhook(webhook));
    store.apply(new Command.AdvanceCursor(webhook.cursor() + "-gaps", 1));
    store.reopen();
    assertThat(store.view().webhooks()).containsExactly(webhook);
    assertThat(store.view().cursors()).hasSize(1);

    store.apply(new Command.RemoveWebhook("a1"));
    store.apply(new Command.AdvanceCursor(webhook.cursor(), 2));

    assertThat(store.view().cursors()).isEmpty();
    assertThat(store.apply(new Command.RemoveWebhook("a1"))).isEqualTo("no webhook has the id a1");
  }
}
