package io.causeline.api;

import io.causeline.ledger.Changes;
import io.causeline.ledger.Ledger;
import io.causeline.ledger.Member;
import io.causeline.ledger.StoredRules;
import io.causeline.report.Gap;
import io.causeline.report.Story;
import io.causeline.report.StoryQuery;
import io.causeline.report.study.Study;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What the API needs from its monitor. Methods are called from many threads, and may throw a {@link
 * Refusal} or one of the ledger's exceptions.
 */
public interface Backend {

  /** For reports, gaps, switches, cursors and membership. */
  Ledger ledger();

  /** This monitor's view. It answers at once, even with no majority. */
  Status status();

  /** Where this monitor's time has gone, as text for {@code bench/phases}. */
  String phases(long from);

  /**
   * The parts of the overdue gap that a reader at this position of the feed must get at once,
   * though the ledger may not have stored them yet. It does not wait.
   */
  List<Gap> overdueGaps(long position);

  /**
   * Returns within a few seconds, with only the story's progress if need be. That names the job.
   */
  Story story(StoryQuery query, @Nullable String job);

  /** The same for a study, whose progress is a {@code Progress}. */
  Record study(Study study, @Nullable String job);

  /**
   * Compiles and installs a set's file, and waits until it is acknowledged. A bad file changes
   * nothing, and throws {@link Refusal#badInput} with {@code name:line:column: cause}.
   */
  StoredRules applyRules(SetFile file, Changes changes);

  /** Makes these changes that a recovery gave up, all or none. */
  CompletableFuture<Void> applyGivenUp(List<String> ids, boolean restartOthers, Changes changes);

  CompletableFuture<StoredRules> switchRule(String name, boolean on, Changes changes);

  /** Takes the operator's word that the silent nodes of this name have stopped for good. */
  CompletableFuture<Void> nodeGone(String name, Changes changes);

  /** Takes a witness's word that this one silent node has. A namesake may run on. */
  CompletableFuture<Void> runGone(int id, Changes changes);

  /** The member that a monitor's "host:port" stands for. */
  Member member(String address);
}
