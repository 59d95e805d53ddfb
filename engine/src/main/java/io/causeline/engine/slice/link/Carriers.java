package io.causeline.engine.slice.link;

import io.causeline.engine.plan.Plan;
import io.causeline.engine.plan.RecordType;
import io.causeline.engine.plan.Slot;
import io.causeline.engine.protocol.Use;
import io.causeline.engine.protocol.WitnessHints;
import io.causeline.wire.Keys;
import io.causeline.wire.Stamp;
import java.util.ArrayList;
import java.util.List;

/** The {@link WitnessHints.Carrier}s as one linker uses them. Each kind has a bit. */
final class Carriers {
  private static final int KINDS_MAX = Integer.SIZE;

  private final List<String> kinds = new ArrayList<>();
  private final long[] codes;

  /** By slot: the kinds that its events await, and above those the ones that need senders. */
  private final long[] ofSlots;

  Carriers(Plan plan, WitnessHints hints) {
    ofSlots = new long[plan.slots().size() + 1];
    for (WitnessHints.Carrier carrier : hints.carriers()) {
      Slot slot = plan.named(carrier.slot());
      if (slot != null && !kinds.contains(carrier.kind()) && kinds.size() < KINDS_MAX) {
        kinds.add(carrier.kind());
      }
      if (slot != null && slot.check != null && kinds.contains(carrier.kind())) {
        long bit = 1L << kinds.indexOf(carrier.kind());
        ofSlots[slot.id] |= slot.check.clause.through().isEmpty() ? bit : bit | bit << KINDS_MAX;
      }
    }
    codes = kinds.stream().mapToLong(Keys::code).toArray();
  }

  boolean isEmpty() {
    return codes.length == 0;
  }

  boolean areAwaitedBy(Slot slot) {
    return ofSlots[slot.id] != 0;
  }

  void await(EffectWalk walk, int position, long key, long[] uses, int useCount) {
    long awaited = 0;
    for (int use = 0; use < useCount; use++) {
      awaited |= ofSlots[Use.slot(uses[use])];
    }
    for (int left = (int) awaited; left != 0; left &= left - 1) {
      int kind = Integer.numberOfTrailingZeros(left);
      walk.await(position, key, codes[kind], (awaited >>> KINDS_MAX + kind & 1) != 0);
    }
  }

  /** Whether a record of this type is a carrier's, and sure to stand. */
  boolean has(RecordType type) {
    return !type.isUndecided() && type.mayBeStep() && kinds.contains(type.role.kind());
  }

  /** Walks back from each message that a carrier has received. */
  void walk(Records records, List<Handling> types, EffectCells into) {
    long[] byType = new long[types.stream().mapToInt(it -> it.type.number + 1).max().orElse(0)];
    for (Handling handling : types) {
      byType[handling.type.number] = has(handling.type) ? Keys.code(handling.type.role.kind()) : 0;
    }
    long tested = Hops.HAS_CAUSE | Hops.CAUSE_IS_OWN | Hops.ON_STRAND;
    for (int position = 0; position < records.table.size(); position++) {
      if ((records.hops.hop(position) & tested) == Hops.HAS_CAUSE
          && byType[records.typeNumber(position)] != 0
          && records.causeIndex(position) != Stamp.OWN) {
        into.begin(records, position, byType[records.typeNumber(position)]);
      }
    }
  }
}
