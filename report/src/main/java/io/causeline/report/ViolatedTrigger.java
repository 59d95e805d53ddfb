package io.causeline.report;

/**
 * Names a trigger that has just got its first report for one clause. A report's id cannot stand for
 * it: one trigger may have several reports, and two concurrent triggers share one.
 *
 * @param installedAt when its rule's counts began
 * @param code the same on any monitor and in any pass
 * @param settledAt microseconds of cluster time
 * @param assumes whether that report takes something on trust
 */
public record ViolatedTrigger(
    String rule, long installedAt, long code, long settledAt, boolean assumes) {}
