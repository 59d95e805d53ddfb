package io.causeline.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;

/**
 * A stretch of the change feed.
 *
 * @param next the position to ask after for the next page, on any monitor
 * @param more false once the feed's present end has been reached
 * @param lineage the cluster and the history of it to which the positions belong
 * @param stalled whether the ledger stands still, so that this has only the overdue gap
 */
public record Page(
    List<Change> changes,
    long next,
    boolean more,
    String lineage,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean stalled) {
  public Page(List<Change> changes, long next, boolean more, String lineage) {
    this(changes, next, more, lineage, false);
  }

  /** The same place in the feed, with other changes. */
  public Page with(List<Change> others) {
    return new Page(others, next, more, lineage, stalled);
  }
}
