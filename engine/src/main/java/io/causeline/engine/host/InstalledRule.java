package io.causeline.engine.host;

import io.causeline.rules.Rule;

/**
 * A rule that is being checked.
 *
 * @param serial from 1; a rule keeps its state for as long as it keeps its serial
 * @param since the first plan version under which agents capture its events
 * @param installedAt microseconds of cluster time; no earlier trigger is the rule's concern
 */
public record InstalledRule(Rule rule, int serial, int since, long installedAt) {}
