package io.causeline.engine.state;

import io.causeline.engine.protocol.Cell;
import io.causeline.engine.protocol.Use;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/** The types and slots that some rows use, and how old each slot's oldest events are. */
public final class RowSurvey {
  private static final int STATES = Use.state(-1) + 1;

  private final BitSet types = new BitSet();

  /** By slot, and then by {@link Use#state}. */
  private final long[] oldest;

  public RowSurvey(int slotCount) {
    oldest = new long[(slotCount + 1) * STATES];
    Arrays.fill(oldest, Rows.NEVER);
  }

  public static RowSurvey of(Rows rows, long[] keys, int slotCount) {
    var survey = new RowSurvey(slotCount);
    Row row = new Row();
    for (int at = 0; at < keys.length; at++) {
      rows.readAhead(keys, at, keys.length, row);
      rows.load(keys[at], row);
      survey.add(row);
    }
    return survey;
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
      long clock = words[at + Cell.CLOCK];
      for (int use = at + Cell.USES; use != at + Cell.firstReceiveAt(head); use++) {
        int place = Use.slot(words[use]) * STATES + Use.state(words[use]);
        oldest[place] = Math.min(oldest[place], clock);
      }
      at += Cell.length(head);
    }
  }

  public IntStream types() {
    return types.stream();
  }

  public boolean hasSlot(int slot) {
    return IntStream.range(0, STATES).anyMatch(state -> oldest(slot, state) != Rows.NEVER);
  }

  /** {@link Rows#NEVER} if there is no such use. */
  public long oldest(int slot, int state) {
    return oldest[slot * STATES + state];
  }
}
