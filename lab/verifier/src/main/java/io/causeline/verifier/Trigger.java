package io.causeline.verifier;

import io.causeline.rules.Rule;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An event that ends a rule's {@code when}, with one set of values for its variables.
 *
 * @param real MAYBE if a condition could not be evaluated, or a window was a close call
 * @param earlier the other events of one sequence that makes it a trigger
 */
record Trigger(int event, @Nullable Object[] bindings, Answer real, List<Integer> earlier) {
  Trigger(int event, @Nullable Object[] bindings, Answer real) {
    this(event, bindings, real, List.of());
  }

  List<@Nullable Object> values() {
    return Arrays.asList(bindings);
  }

  /** The values of the {@code when} variables that have one, by name. */
  Map<String, Object> named(Rule rule) {
    Map<String, Object> named = new HashMap<>();
    for (int variable = 0; variable < rule.whenVariableCount(); variable++) {
      Object value = bindings[variable];
      if (value != null) {
        named.put(rule.variables().get(variable), value);
      }
    }
    return named;
  }
}
