package io.causeline.conformance;

import io.causeline.report.Cause;
import io.causeline.report.Gap;
import io.causeline.truth.EventKind;
import io.causeline.truth.Truth;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Which service each node says that it is, under {@link Twist#SCOPES}. Nodes count from 1. */
final class NodeServices {
  static final String DECLARATION = "applies to service \"docks\", \"customs\"\n";
  private static final String OTHER = "billing";

  /** By the node's name. It lacks those that do not say. */
  final Map<String, String> byName = new HashMap<>();

  NodeServices(long seed, Set<Twist> twists, int nodes) {
    var dice = new Dice(seed, "services");
    for (int node = 1; node <= nodes && twists.contains(Twist.SCOPES); node++) {
      String service =
          node == nodes && dice.percent(70)
              ? OTHER
              : dice.pick(
                  List.of("docks", "docks", "docks", "docks", "customs", "customs", OTHER, ""));
      if (!service.isEmpty()) {
        byName.put("n" + node, service);
      }
    }
  }

  @Nullable String of(int node) {
    return byName.get("n" + node);
  }

  boolean isOutOfScope(String node) {
    return OTHER.equals(byName.get(node));
  }

  /** The keys whose history begins where the rules do not look, which makes it untrue for them. */
  HiddenKeys hiddenKeys(Truth truth) {
    List<Object> keys = new ArrayList<>();
    truth.forEachInCausalOrder(
        event -> {
          if (event.message() != null
              && event.message().simpleName().equals("Open")
              && event.kind() != EventKind.RECEIVE
              && isOutOfScope(event.node().name())) {
            keys.add(event.values().get(0));
          }
        });
    return new HiddenKeys(keys);
  }

  record HiddenKeys(List<Object> keys) {
    boolean include(Map<String, ?> bindings) {
      return keys.stream().anyMatch(key -> Disguise.areShownAs(Map.of("x", key), bindings));
    }

    boolean explain(Gap gap) {
      return gap.cause() == Cause.OUTSIDE_HISTORY
          && gap.keys() != null
          && gap.keys().stream().allMatch(this::include);
    }
  }

  /** No node that the gap names can have had a trigger. */
  boolean isOnlyOfOthers(Gap gap) {
    return gap.cause() != Cause.RULE_CHANGED
        && gap.nodes() != null
        && !gap.nodes().isEmpty()
        && gap.nodes().stream().allMatch(this::isOutOfScope);
  }
}
