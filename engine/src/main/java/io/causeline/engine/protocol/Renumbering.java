package io.causeline.engine.protocol;

import io.causeline.engine.plan.Check;
import io.causeline.engine.plan.Plan;
import io.causeline.engine.plan.RecordType;
import io.causeline.engine.plan.Slot;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.batch.Definitions;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.Collection;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;

/** Turns the numbers that another engine gave to types and slots into this one's. */
public final class Renumbering {
  private int[] types = new int[0];
  private int[] slots = new int[0];

  /** Engines that have had the same versions of the rules number their slots alike. */
  private boolean slotsAreSame = true;

  private final Int2ObjectMap<String> triggerRules = new Int2ObjectOpenHashMap<>();

  /** Of the slots that have retired, it names only those that {@code isUsed} takes, by their id. */
  public static void write(
      ByteWriter out, Collection<RecordType> types, Plan plan, IntPredicate isUsed) {
    out.varint(types.size());
    types.forEach(type -> type.write(out.varint(type.number)));
    out.varint(plan.slots().size());
    for (Slot slot : plan.slots()) {
      boolean named = !slot.retired || isUsed.test(slot.id);
      Check check = named ? slot.check : null;
      out.text(named ? slot.name : "");
      out.text(slot.part == Slot.Part.TRIGGER && check != null ? check.rule.name() : "");
    }
  }

  public static Renumbering read(ByteReader in, Definitions<RecordType> known, Plan plan) {
    Renumbering renumbering = new Renumbering();
    for (int left = in.count(); left > 0; left--) {
      int number = Cell.type(in.count());
      if (number >= renumbering.types.length) {
        renumbering.types = Arrays.copyOf(renumbering.types, 2 * number + 1);
      }
      renumbering.types[number] = known.get(known.read(in)).number;
    }
    renumbering.slots = new int[Math.min(in.count(), in.remaining()) + 1];
    for (int id = 1; id < renumbering.slots.length; id++) {
      Slot slot = plan.named(in.text());
      String rule = in.text();
      renumbering.slots[id] = slot == null ? 0 : slot.id;
      renumbering.slotsAreSame &= renumbering.slots[id] == id;
      if (slot == null && !rule.isEmpty()) {
        renumbering.triggerRules.put(id, rule);
      }
    }
    return renumbering;
  }

  /**
   * Rewrites one cell. Uses of slots that this engine does not know are dropped.
   *
   * @param dropped is told the rule and the clock of each trigger among them
   */
  public void translate(long[] words, int cell, BiConsumer<String, Long> dropped) {
    long head = words[cell];
    words[cell] = Cell.withType(head, types[Cell.type(head)]);
    if (!slotsAreSame) {
      translateUses(words, cell, dropped);
    }
  }

  private void translateUses(long[] words, int cell, BiConsumer<String, Long> dropped) {
    for (int at = cell + Cell.USES; at < cell + Cell.firstReceiveAt(words[cell]); at++) {
      int theirs = Use.slot(words[at]);
      words[at] = Use.withSlot(words[at], slots[theirs]);
      if (slots[theirs] == 0 && triggerRules.containsKey(theirs)) {
        dropped.accept(triggerRules.get(theirs), words[cell + Cell.CLOCK]);
      }
    }
  }
}
