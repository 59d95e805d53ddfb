package io.causeline.monitor.study;

import io.causeline.api.Refusal;
import io.causeline.engine.host.Situation;
import io.causeline.engine.trial.Installed;
import io.causeline.engine.trial.Testimony;
import io.causeline.ledger.Ledger;
import io.causeline.ledger.SetVersion;
import io.causeline.ledger.StoredFindings;
import io.causeline.ledger.View;
import io.causeline.ledger.store.SetHistory;
import io.causeline.report.Times;
import io.causeline.report.UnheardJvms;
import io.causeline.wire.Sighting;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Gathers from the ledger what a study must know of the rules that agents have run. */
final class InstalledReader {
  private InstalledReader() {}

  /** It has the sets' texts from the time {@code from} on. */
  static Installed read(Ledger ledger, Situation situation, long from) {
    StoredFindings stored = ledger.archive().proven();
    List<Installed.Text> texts = new ArrayList<>();
    long knownFrom = 0;
    for (String set : stored.setsWithHistory()) {
      List<SetVersion> versions = stored.versionsOf(set, 0);
      for (int at = 0; at < versions.size(); at++) {
        long appliedAt = Times.micros(versions.get(at).appliedAt());
        if (at + 1 == versions.size() || Times.micros(versions.get(at + 1).appliedAt()) > from) {
          String text = textOf(stored, set, versions.get(at));
          texts.add(new Installed.Text(set, appliedAt, text, versions.get(at).rulesVersion()));
          knownFrom =
              at == 0 && versions.size() == SetHistory.KEPT
                  ? Math.max(knownFrom, appliedAt)
                  : knownFrom;
        }
      }
    }
    texts.sort(Comparator.comparingLong(Installed.Text::appliedAt));
    View view = ledger.view();
    if (view.rules().version() != situation.rules().version()) {
      throw Refusal.unavailable("the rules are being changed");
    }
    return new Installed(
        situation.rules(), situation.rosterTime(), texts, knownFrom, new OfLedger(ledger));
  }

  private record OfLedger(Ledger ledger) implements Testimony {
    @Override
    public List<Sighting> catalog() {
      return ledger.archive().catalog();
    }

    @Override
    public Set<String> foundNames() {
      return Set.copyOf(ledger.view().storage().agentNotes().foundNames());
    }

    @Override
    public UnheardJvms unheardJvms() {
      return ledger.view().storage().unheardJvms();
    }
  }

  private static String textOf(StoredFindings stored, String set, SetVersion version) {
    return stored.versionsOf(set, version.version()).stream()
        .flatMap(it -> Stream.ofNullable(it.text()))
        .findAny()
        .orElse("");
  }
}
