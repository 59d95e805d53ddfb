package io.causeline.simulator;

import io.causeline.truth.Cursor;
import io.causeline.truth.EventKind;
import io.causeline.truth.NodeLog;
import io.causeline.truth.Truth;
import io.causeline.wire.Slices;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;

/** Counts the application's own sends in a tape's ground truth. */
final class MessageCounts {
  private final LongArrayList bySlice = new LongArrayList();

  MessageCounts(Truth truth) {
    for (NodeLog log : truth.nodes()) {
      Cursor at = log.cursor();
      while (at.next()) {
        boolean isSend = at.kind() == EventKind.SEND || at.kind() == EventKind.ROOT;
        if (isSend && !log.schema().messages().get(at.type()).builtIn()) {
          add(bySlice, Slices.of(at.micros() - Tape.START_MICROS), 1);
        }
      }
      add(bySlice, Slices.of(at.micros() - Tape.START_MICROS), 0);
    }
  }

  /** For each second of a tape that has the run once for each of these delays. */
  List<Long> bySecond(List<Long> delaysMicros) {
    var bySecond = new LongArrayList();
    for (long delay : delaysMicros) {
      for (int slice = 0; slice < bySlice.size(); slice++) {
        add(bySecond, (Slices.firstMicro(slice) + delay) / 1_000_000, bySlice.getLong(slice));
      }
    }
    return bySecond;
  }

  private static void add(LongArrayList counts, long place, long more) {
    int at = (int) place;
    counts.size(Math.max(counts.size(), at + 1));
    counts.set(at, counts.getLong(at) + more);
  }
}
