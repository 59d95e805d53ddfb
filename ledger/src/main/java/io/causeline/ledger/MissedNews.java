package io.causeline.ledger;

import java.util.Map;
import java.util.regex.Pattern;

/**
 * Counts the reports and gaps that webhooks have refused for good, or that were deleted first. The
 * ledger has all of it, so every monitor gives the same total, and no restart lowers it.
 */
public final class MissedNews {
  /** Not a position but a count, which the ledger keeps as it keeps the cursors. */
  public static final String GIVEN_UP = "-given-up";

  /** The same, for all webhooks that have been removed. */
  public static final String OF_REMOVED = "removed-webhooks" + GIVEN_UP;

  private static final View.Missed NONE = new View.Missed(0, 0);

  /** A receiver's first cursor. Its others have a suffix. */
  private static final Pattern RECEIVER =
      Pattern.compile("(added-)?webhook-.*(?<!-gaps|-aside|-given-up)");

  private MissedNews() {}

  /** Of all receivers that the cluster has ever had. */
  public static long total(View view) {
    Map<String, Long> cursors = view.cursors();
    return cursors.getOrDefault(OF_REMOVED, 0L)
        + cursors.keySet().stream()
            .filter(RECEIVER.asMatchPredicate())
            .mapToLong(it -> of(it, cursors, view.storage().missed()))
            .sum();
  }

  /** Of the receiver with this cursor. */
  public static long of(String cursor, Map<String, Long> cursors, Map<String, View.Missed> missed) {
    return missed.getOrDefault(cursor, NONE).reports()
        + missed.getOrDefault(cursor + StoredWebhook.GAPS, NONE).gaps()
        + cursors.getOrDefault(cursor + GIVEN_UP, 0L);
  }
}
