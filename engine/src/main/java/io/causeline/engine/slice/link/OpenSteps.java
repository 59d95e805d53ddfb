package io.causeline.engine.slice.link;

import io.causeline.engine.protocol.Cell;
import io.causeline.engine.protocol.Messages;
import io.causeline.engine.protocol.Use;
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
    int partition;

    /** Places among the drafts at first, and then among the partition's cells. */
    int cell;

    int use;
    long next;
    int stepsLeft;
  }

  private final List<Walk> open = new ArrayList<>();
  private int placed;
  private SliceCells finished = SliceCells.NONE;
  private long[] unfinished = new long[0];

  /** Takes the walk that has just left the slice, for a use among the drafts. */
  void add(int use, StepsBack back) {
    Walk walk = new Walk();
    walk.use = use;
    walk.next = back.record;
    walk.stepsLeft = back.stepsLeft;
    open.add(walk);
  }

  /** Says where the draft in {@code from..to-1} has become a cell. Drafts must come in order. */
  void place(int from, int to, int partition, int cell) {
    for (; placed < open.size() && open.get(placed).use < to; placed++) {
      Walk walk = open.get(placed);
      walk.partition = partition;
      walk.cell = cell;
      walk.use += cell - from;
    }
  }

  /** Takes the cells that it changes when replies come. */
  void writeTo(SliceCells byPartition, OpenCells others) {
    finished = byPartition;
    unfinished = others.words;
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
      boolean isOpen = walk.partition == CellWriter.OPEN;
      long[] words = isOpen ? unfinished : finished.words;
      int start = isOpen ? 0 : finished.start(walk.partition);
      int cell = start + walk.cell;
      words[start + walk.use] =
          Use.withStepsBack(
              words[start + walk.use],
              words[cell + Cell.ID] - walk.next,
              words[cell + Cell.CLOCK] - in.int64());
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
