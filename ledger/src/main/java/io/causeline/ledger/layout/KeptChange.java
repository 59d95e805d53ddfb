package io.causeline.ledger.layout;

import io.causeline.ledger.GivenUpChange;
import org.jspecify.annotations.Nullable;

/**
 * A {@link GivenUpChange} as it is stored.
 *
 * @param topic what it changes. A later change of the same topic takes its place
 * @param command null for an edit, which is compiled when it is applied, and if it is not known
 */
public record KeptChange(GivenUpChange change, String topic, @Nullable Command command) {
  public KeptChange because(String reason) {
    return new KeptChange(change.because(reason), topic, command);
  }
}
