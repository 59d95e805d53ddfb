package io.causeline.monitor;

import io.causeline.api.Refusal;
import io.causeline.api.SetFile;
import io.causeline.ledger.Author;
import io.causeline.ledger.Basis;
import io.causeline.ledger.Ledger;
import io.causeline.ledger.RefusedException;
import io.causeline.ledger.SetVersion;
import io.causeline.ledger.View;
import io.causeline.ledger.raft.Unmerged;
import io.causeline.report.Findings;
import io.causeline.report.Gap;
import io.causeline.report.Report;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hands the cluster what this monitor had confirmed before it learnt of a recovery without it.
 * Findings merge by their ids. Doing it twice, or on several monitors, changes nothing more.
 */
final class Merger {
  private static final Logger LOG = LoggerFactory.getLogger(Merger.class);
  private static final int FINDINGS_AT_ONCE = 200;

  private final Path ledgerFolder;
  private final Ledger ledger;
  private final Executor thread;

  /** A file can only come while this monitor is not ready. */
  private volatile boolean due = true;

  Merger(Path ledgerFolder, Ledger ledger, Executor thread) {
    this.ledgerFolder = ledgerFolder;
    this.ledger = ledger;
    this.thread = thread;
  }

  void onChange(View view) {
    if (!view.health().ready()) {
      due = true;
    } else if (due) {
      thread.execute(this::mergeAll);
    }
  }

  private void mergeAll() {
    due = false;
    try {
      for (Path file : Unmerged.in(ledgerFolder)) {
        merge(file);
        Files.delete(file);
        LOG.info("what a recovery had given up of this monitor's ledger is merged");
      }
    } catch (IOException | RuntimeException e) {
      due = true;
      LOG.debug("the merge will be tried again", e);
    }
  }

  private void merge(Path file) throws IOException {
    List<Unmerged.Item> findings = new ArrayList<>();
    Unmerged.read(
        file,
        item -> {
          if (item.set() != null) {
            merge(item.set(), Objects.requireNonNull(item.versions()));
          } else if (findings.add(item) && findings.size() == FINDINGS_AT_ONCE) {
            submit(findings);
          }
        });
    submit(findings);
  }

  private void submit(List<Unmerged.Item> items) {
    List<Report> reports = items.stream().flatMap(it -> Stream.ofNullable(it.report())).toList();
    List<Gap> gaps = items.stream().flatMap(it -> Stream.ofNullable(it.gap())).toList();
    ledger.submit(new Findings(reports, gaps, List.of(), Map.of(), Map.of())).join();
    items.clear();
  }

  /** A set takes its given-up text only if nobody has edited it since the two copies parted. */
  private void merge(String set, List<SetVersion> givenUp) {
    long seen = ledger.latestChange();
    SetVersion latest = givenUp.get(givenUp.size() - 1);
    String text = Objects.requireNonNullElse(latest.text(), "");
    List<SetVersion> kept = ledger.archive().versionsOf(set, 0);
    if (text.equals(ledger.view().rules().textOf(set)) || has(kept, latest)) {
      return;
    } else if (!kept.isEmpty() && !has(givenUp, kept.get(kept.size() - 1))) {
      LOG.warn(
          "the rules {} were edited on both sides of a recovery; this is left out: {}", set, text);
      return;
    }
    var basis = new Basis(ThreadLocalRandom.current().nextLong(), seen, seen);
    try {
      new SetEditor(ledger)
          .apply(
              new SetFile(set, set, text, text.isEmpty(), false),
              ledger.changes(basis, Author.MONITORS));
    } catch (Refusal | RefusedException e) {
      if (e instanceof Refusal refusal && refusal.isUnavailable()) {
        throw e;
      }
      LOG.warn("the given-up rules {} cannot be installed ({}): {}", set, e.getMessage(), text);
    }
  }

  private static boolean has(List<SetVersion> history, SetVersion one) {
    return history.stream()
        .anyMatch(it -> it.version() == one.version() && it.appliedAt().equals(one.appliedAt()));
  }
}
