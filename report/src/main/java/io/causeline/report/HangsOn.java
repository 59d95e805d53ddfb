package io.causeline.report;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * What keeps a suspect from being a report.
 *
 * @param gap the id of the gap, or of the incident, under which it was first shown
 * @param reason that gap's
 * @param node the node whose missing records could change the verdict. Of several, the latest
 * @param lostFrom when that node's loss began
 * @param lostBy the cause of that loss
 */
public record HangsOn(
    String gap,
    String reason,
    @Nullable String node,
    @Nullable Instant lostFrom,
    @Nullable Cause lostBy) {}
