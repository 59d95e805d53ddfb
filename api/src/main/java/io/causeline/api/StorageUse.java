package io.causeline.api;

import io.causeline.ledger.Retention;

/**
 * What the cluster keeps.
 *
 * @param reportBytes about how much of each voter's disk the reports take
 */
public record StorageUse(
    Retention retention, long reports, long reportBytes, long gaps, int nodes) {}
