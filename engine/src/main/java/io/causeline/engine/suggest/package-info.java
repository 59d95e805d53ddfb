/**
 * Proposes rules from the flows of one field. A quick reading of the records finds the candidates,
 * and may be wrong. Trials in the real engine then decide what is said of each.
 */
package io.causeline.engine.suggest;
