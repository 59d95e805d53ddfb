package io.causeline.verifier;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An event that ends a rule's {@code when}, with one set of values for its variables.
 *
 * @param real MAYBE if a condition could not be evaluated
 */
record Trigger(int event, @Nullable Object[] bindings, Answer real) {
  List<@Nullable Object> values() {
    return Arrays.asList(bindings);
  }
}
