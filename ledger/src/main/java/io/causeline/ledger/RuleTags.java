package io.causeline.ledger;

import java.util.Map;

/**
 * Whom a rule's reports alert. A change of these leaves the rule's state as it is.
 *
 * @param shadow true if they alert nobody
 */
public record RuleTags(String set, Map<String, String> labels, boolean shadow) {
  public static final RuleTags NONE = new RuleTags(NamedSet.DEFAULT, Map.of(), false);
}
