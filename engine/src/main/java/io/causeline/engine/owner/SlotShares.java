package io.causeline.engine.owner;

import io.causeline.engine.plan.Plan;
import io.causeline.engine.plan.Slot;
import io.causeline.engine.protocol.Cell;
import io.causeline.engine.protocol.Use;
import java.util.Arrays;
import java.util.Map;

/** Divides what cells weigh among the slots that use them, and then among those slots' rules. */
final class SlotShares {
  private double[] bySlot = new double[0];

  void add(long[] words, int cell, double weight) {
    int uses = Cell.uses(words[cell]);
    for (int use = 0; use < uses; use++) {
      int slot = Use.slot(words[cell + Cell.USES + use]);
      if (slot >= bySlot.length) {
        bySlot = Arrays.copyOf(bySlot, 2 * slot + 1);
      }
      bySlot[slot] += weight / uses;
    }
  }

  void clear() {
    Arrays.fill(bySlot, 0);
  }

  void addTo(Map<String, Double> byRule, Plan plan) {
    for (int id = 1; id < bySlot.length; id++) {
      if (bySlot[id] > 0) {
        Slot slot = plan.slot(id);
        double share = bySlot[id] / slot.rules.size();
        slot.rules.forEach(rule -> byRule.merge(rule, share, Double::sum));
      }
    }
  }
}
