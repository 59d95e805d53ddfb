package io.causeline.engine.host;

/**
 * A rule that was changed, removed or switched off.
 *
 * @param endedAt microseconds of cluster time
 */
public record EndedRule(InstalledRule installed, long endedAt) {}
