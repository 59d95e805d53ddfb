package io.causeline.replay;

import io.causeline.report.Gap;
import io.causeline.report.RuleCounts;
import java.util.List;
import java.util.Map;

/**
 * What the engine made of a whole run, apart from its reports.
 *
 * @param counts by rule name, in the order of the rule file
 */
public record Outcome(long messages, Map<String, RuleCounts> counts, List<Gap> gaps) {}
