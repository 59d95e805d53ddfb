package io.causeline.ledger;

import org.jspecify.annotations.Nullable;

/**
 * A change that a returning monitor had, that a recovery went without, and that did not come back
 * by itself. It is kept until a person applies or discards it.
 *
 * @param id the same on every monitor that had it. Ids sort by time
 * @param made its entry in the given-up record of changes
 * @param why it did not come back
 * @param text for an edit, the set's text, which is empty if the edit cleared the set
 * @param appliable false if only its entry is known, so that a person must repeat it
 */
public record GivenUpChange(
    String id, AuditEntry made, String why, @Nullable String text, boolean appliable) {
  public GivenUpChange because(String reason) {
    return new GivenUpChange(id, made, reason, text, appliable);
  }

  /** Such as "rules apply docks". */
  public String inBrief() {
    return made.action() + " " + (text == null ? made.detail() : made.set());
  }
}
