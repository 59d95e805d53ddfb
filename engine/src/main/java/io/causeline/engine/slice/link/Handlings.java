package io.causeline.engine.slice.link;

import io.causeline.engine.plan.Plan;
import io.causeline.engine.plan.RecordTypes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One linker's {@link Handling} of each type, by its number. They last as long as the rules. */
final class Handlings {
  /** Those of the slice at hand. */
  final List<Handling> seen = new ArrayList<>();

  private final RecordTypes types;
  private Plan plan = new Plan();
  private @Nullable Handling[] all = new Handling[0];

  /** 0 for a type that the slice at hand has not had yet. */
  private long[] traits = new long[0];

  Handlings(RecordTypes types) {
    this.types = types;
  }

  void beginSlice(Plan rules) {
    if (!rules.equals(plan)) {
      Arrays.fill(all, null);
    }
    plan = rules;
    seen.forEach(handling -> traits[handling.type.number] = 0);
    seen.clear();
  }

  /** By type: 0, or beyond the end, until the slice at hand has {@linkplain #meet met} it. */
  long[] traits() {
    return traits;
  }

  /** For a type that has been met. */
  Handling of(int type) {
    return Objects.requireNonNull(all[type]);
  }

  int planVersionNeeded() {
    return seen.stream().mapToInt(handling -> handling.type.planVersion()).max().orElse(0);
  }

  void meet(int type) {
    if (type >= all.length) {
      all = Arrays.copyOf(all, 2 * type);
      traits = Arrays.copyOf(traits, 2 * type);
    }
    Handling known = all[type];
    Handling handling = known != null ? known : new Handling(types.get(type), plan);
    handling.beginSlice();
    all[type] = handling;
    traits[type] = handling.traits;
    seen.add(handling);
  }
}
