/**
 * Tries rules on recorded traffic. An {@code Engine} of its own judges them, so a trial has the
 * verdicts that the cluster would have had, and shares no state with checking.
 */
package io.causeline.engine.trial;
