package io.causeline.engine.trial;

import io.causeline.engine.host.RuleEdition;
import io.causeline.wire.Sighting;
import java.util.List;
import java.util.Set;

/**
 * What the ledger says of the rules that agents have run, and of the names that they have met.
 *
 * @param knownAt a time at which {@code rules} were still the latest
 * @param texts each set's texts, the earliest first, from the one that was in force as the trial's
 *     records begin
 * @param textsKnownFrom before this time, some set had a text that is no longer kept
 * @param foundNames names of the rules' that some JVM has had
 */
public record Installed(
    RuleEdition rules,
    long knownAt,
    List<Text> texts,
    long textsKnownFrom,
    List<Sighting> catalog,
    Set<String> foundNames) {

  /** It is empty if it removed its set. */
  public record Text(String set, long appliedAt, String text) {}
}
