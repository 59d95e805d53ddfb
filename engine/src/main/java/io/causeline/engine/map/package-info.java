/** Counts who sends what to whom in recorded traffic. */
package io.causeline.engine.map;
