package io.causeline.ledger;

import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A webhook that was added to the running cluster.
 *
 * @param url often a secret, so it is neither logged nor served
 * @param set null if it gets the news of every set
 */
public record StoredWebhook(String id, String url, @Nullable String set) {
  /** After a cursor, it names the list of what the receiver has failed on through its own fault. */
  public static final String FAILED = "-failed";

  /** After a cursor, it names the one for gaps. */
  public static final String GAPS = "-gaps";

  /** After a cursor, it names one that stayed behind such items, before format 12. */
  public static final String ASIDE = "-aside";

  /** A URL that ends so gets reports with their values. */
  public static final String WITH_VALUES = "#values";

  public static final String CURSORS = "added-webhook-";

  /** The id is random: every reader sees it, and could test guesses of the URL against a digest. */
  public static StoredWebhook withNewId(String url, @Nullable String set) {
    return new StoredWebhook(
        UUID.randomUUID().toString().replace("-", "").substring(0, 12), url, set);
  }

  /** A URL's fragment is never sent, so it makes no difference. */
  public boolean hasSetAndUrlOf(StoredWebhook other) {
    return Objects.equals(set, other.set)
        && url.split("#", 2)[0].equals(other.url.split("#", 2)[0]);
  }

  /** What a change of it is a change of. Each attempt to add it draws another id. */
  public String subject() {
    return "webhook of " + Objects.toString(set, "every set") + " at " + url.split("#", 2)[0];
  }

  /** How the names of its cursors begin. The ledger drops them with it. */
  public String cursor() {
    return CURSORS + id;
  }

  @Override
  public String toString() {
    return "webhook " + id;
  }
}
