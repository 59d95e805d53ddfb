package io.causeline.engine.slice;

import io.causeline.engine.plan.Plan;
import io.causeline.engine.protocol.Cell;
import io.causeline.engine.protocol.Messages;
import io.causeline.engine.protocol.Use;
import io.causeline.rules.Clause;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The walks of {@link StepsBack} that go on in an earlier slice. It writes the request to that
 * slice's owner, and puts the reply into the cells.
 */
final class OpenSteps {
  private static final class Walk {
    final long[] words;
    final int cell;
    final int use;
    long next;
    int stepsLeft;

    Walk(long[] words, int cell, int use) {
      this.words = words;
      this.cell = cell;
      this.use = use;
    }
  }

  private final List<Walk> open = new ArrayList<>();

  /** Takes finished cells, each after its key. It changes them when replies come. */
  void addAll(long[] words, Records records, Plan plan) {
    StepsBack back = new StepsBack();
    for (int cell = 1; cell < words.length; cell += Cell.length(words[cell]) + 1) {
      int end = (words[cell] & Cell.ON_STRAND) != 0 ? 0 : cell + Cell.firstReceiveAt(words[cell]);
      for (int use = cell + Cell.USES; use < end; use++) {
        int steps = plan.slot(Use.slot(words[use])).steps;
        if (steps == Clause.NONE) {
          continue;
        }
        back.walk(records, records.table.position(words[cell + Cell.ID]), steps);
        if (back.stepsLeft >= 0 && WitnessExchange.mayFind(records.table, back.record)) {
          Walk walk = new Walk(words, cell, use);
          walk.next = back.record;
          walk.stepsLeft = back.stepsLeft;
          open.add(walk);
        }
      }
    }
  }

  int size() {
    return open.size();
  }

  void writeRequest(ByteWriter out) {
    LongArrayList words = new LongArrayList(2 * open.size());
    for (Walk walk : open) {
      words.add(walk.next);
      words.add(walk.stepsLeft);
    }
    out.varint(words.size()).words(words.elements(), 0, words.size());
  }

  /** Returns how many walks the reply has taken further. */
  int takeReply(ByteReader in) {
    int found = 0;
    for (int number = in.count(); number > 0; number = in.count(), found++) {
      Walk walk = open.get(number - 1);
      walk.next = in.int64();
      walk.stepsLeft = (int) in.signed();
      long[] words = walk.words;
      words[walk.use] =
          Use.withStepsBack(
              words[walk.use],
              words[walk.cell + Cell.ID] - walk.next,
              words[walk.cell + Cell.CLOCK] - in.int64());
    }
    open.removeIf(walk -> walk.stepsLeft < 0);
    return found;
  }

  /** What a later slice's owner has asked. */
  static final class Asked {
    private final long[] walks;

    Asked(ByteReader in) {
      walks = Messages.words(in);
    }

    /** It names each walk by its number in the request, from 1, and ends with 0. */
    void reply(@Nullable Records records, ByteWriter out) {
      StepsBack back = new StepsBack();
      for (int at = 0; records != null && at + 1 < walks.length; at += 2) {
        int position = records.table.position(walks[at]);
        if (position != PieceTable.ELSEWHERE && records.has(position)) {
          back.walk(records, position, (int) walks[at + 1]);
          out.varint(at / 2 + 1).int64(back.record).signed(back.stepsLeft).int64(back.clock);
        }
      }
      out.varint(0);
    }
  }
}
