package io.causeline.api;

import java.util.List;

/**
 * A stretch of the change feed.
 *
 * @param next the position to ask after for the next page, on any monitor
 * @param more false once the feed's present end has been reached
 * @param lineage the cluster and the history of it to which the positions belong
 */
public record Page(List<Change> changes, long next, boolean more, String lineage) {}
