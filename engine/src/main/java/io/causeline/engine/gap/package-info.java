/**
 * Turns what was left unchecked into few and narrow gaps. {@link io.causeline.engine.gap.Gaps}
 * makes them all.
 */
package io.causeline.engine.gap;
