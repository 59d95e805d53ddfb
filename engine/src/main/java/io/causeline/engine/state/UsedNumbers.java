package io.causeline.engine.state;

import io.causeline.engine.protocol.Cell;
import io.causeline.engine.protocol.Use;
import java.util.BitSet;
import java.util.stream.IntStream;

/** The numbers of the types and slots that some rows use, which their legend must name. */
public final class UsedNumbers {
  private final BitSet types = new BitSet();
  private final boolean[] slots;

  public UsedNumbers(int slotCount) {
    slots = new boolean[slotCount + 1];
  }

  public void add(Row row) {
    long[] words = row.words;
    for (int at = 0; at < row.length; ) {
      long head = words[at];
      if (Notes.isNote(head)) {
        at += Notes.length(head);
        continue;
      }
      types.set(Cell.type(head));
      for (int use = at + Cell.USES; use != at + Cell.firstReceiveAt(head); use++) {
        slots[Use.slot(words[use])] = true;
      }
      at += Cell.length(head);
    }
  }

  public IntStream types() {
    return types.stream();
  }

  public boolean hasSlot(int id) {
    return slots[id];
  }
}
