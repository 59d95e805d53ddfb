package io.causeline.engine.match;

import io.causeline.engine.state.Cells;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.List;

/** Makes the stored form of what an event will need when the step log no longer has it. */
final class Excerpts {
  private final KeyView view;
  private final Triggers triggers;
  private final Judge judge;
  private final Evidence evidence;
  private final Ruling ruling = new Ruling();

  /** One event often fills several slots of a key, one after another. */
  private long lastExcerptOf;

  private boolean lastExcerptNamed;
  private byte[] lastExcerpt = new byte[0];

  Excerpts(KeyView view, Triggers triggers, Judge judge, Evidence evidence) {
    this.view = view;
    this.triggers = triggers;
    this.judge = judge;
    this.evidence = evidence;
  }

  byte[] of(int cell) {
    Slot slot = view.slot(cell);
    long record = view.record(cell);
    boolean named =
        slot.check != null
            && (slot.check.clause.negated()
                || !slot.check.clause.through().isEmpty()
                || slot.part == Slot.Part.EARLIER);
    if (slot.part != Slot.Part.TRIGGER && record == lastExcerptOf && (lastExcerptNamed || !named)) {
      return lastExcerpt;
    }
    LongLinkedOpenHashSet records = LongLinkedOpenHashSet.of(record);
    if (slot.part == Slot.Part.TRIGGER && slot.check != null) {
      List<Trial> trials = triggers.of(slot.check, cell);
      triggers.rememberCount(slot.check, cell);
      for (Trial bare : trials) {
        boolean keepsState = slot.check.earlier.isEmpty() && !view.cells.is(cell, Cells.SETTLED);
        judge.judge(bare, keepsState ? view.cells.state(cell) : 0, ruling);
        Trial trial = triggers.withValues(bare);
        if (trial != null) {
          evidence.addChainOf(trial, ruling, records);
        }
      }
    }
    lastExcerptOf = record;
    lastExcerptNamed = named;
    lastExcerpt = evidence.excerpt(record, records, named);
    return lastExcerpt;
  }
}
