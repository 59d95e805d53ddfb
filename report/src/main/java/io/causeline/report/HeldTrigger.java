package io.causeline.report;

/**
 * An example of a trigger that was checked and held. It shows that a version does have triggers.
 *
 * @param clause its {@link InstalledClause#fingerprint}
 * @param deploy that of the trigger's node
 * @param at microseconds of cluster time
 */
public record HeldTrigger(String rule, String clause, ServiceVersion deploy, long at) {}
