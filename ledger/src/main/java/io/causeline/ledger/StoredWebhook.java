package io.causeline.ledger;

import org.jspecify.annotations.Nullable;

/**
 * A webhook that was added to the running cluster.
 *
 * @param url often a secret, so it is neither logged nor served
 * @param set null if it gets the news of every set
 */
public record StoredWebhook(String id, String url, @Nullable String set) {
  public static final String CURSORS = "added-webhook-";

  /** How the names of its cursors begin. The ledger drops them with it. */
  public String cursor() {
    return CURSORS + id;
  }

  @Override
  public String toString() {
    return "webhook " + id;
  }
}
