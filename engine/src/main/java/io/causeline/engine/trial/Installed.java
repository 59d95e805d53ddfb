package io.causeline.engine.trial;

import io.causeline.engine.host.RuleEdition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the ledger says of the rules that agents have run, and of the names that they have met.
 *
 * @param knownAt a time at which {@code rules} were still the latest
 * @param texts each set's texts, the earliest first, from the one that was in force as the trial's
 *     records begin
 * @param textsKnownFrom before this time, some set had a text that is no longer kept
 */
public record Installed(
    RuleEdition rules, long knownAt, List<Text> texts, long textsKnownFrom, Testimony testimony) {

  /**
   * One text of one set.
   *
   * @param text empty if it removed its set
   * @param rulesVersion that of all rules which it made; null if it was stored by 0.8.0 or earlier
   */
  public record Text(String set, long appliedAt, String text, @Nullable Integer rulesVersion) {}
}
