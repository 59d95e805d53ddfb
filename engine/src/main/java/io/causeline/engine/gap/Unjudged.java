package io.causeline.engine.gap;

import java.util.List;

/**
 * The triggers of a stretch of time that one partition never saw, or has forgotten.
 *
 * @param rules empty for all
 */
public record Unjudged(long from, long to, List<String> rules, String reason) {}
