package io.causeline.engine.loss;

import io.causeline.engine.protocol.Outline;
import io.causeline.engine.protocol.Remark;
import io.causeline.engine.protocol.StatePrints;
import io.causeline.wire.JournalMark;
import io.causeline.wire.Slices;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The states that monitored actors have reached lately, for all of one monitor's partitions. If a
 * recovered state was written in that time and is not here, something unmonitored wrote it.
 */
public final class RecentStates {
  private static final int GENERATIONS = 4;
  private static final int BYTES_PER_STATE = 8;

  private static final class Generation {
    final IntSet prints = new IntOpenHashSet();
    long through;
  }

  private final long generationMax;
  private final Deque<Generation> generations = new ArrayDeque<>();
  private long nextSlice;

  /** States that were reached up to this time may be missing. It is 0 while none is. */
  private long lacksThrough;

  public RecentStates(long bytes) {
    generationMax = Math.max(1, bytes / GENERATIONS / BYTES_PER_STATE);
  }

  /**
   * Takes a slice, which it may have had before.
   *
   * @param firstJoin no record is earlier
   * @param coverage that of a pass which has taken this slice
   * @return the time until which its recoveries show an unmonitored writer at work, or 0
   */
  public synchronized long take(Outline outline, long firstJoin, Coverage coverage) {
    long end = Slices.lastMicro(outline.extent().lastSlice());
    if (outline.extent().slice() > Math.max(nextSlice, Slices.of(firstJoin))) {
      lacksThrough = Math.max(lacksThrough, end);
    }
    nextSlice = Math.max(nextSlice, outline.extent().lastSlice() + 1);
    long until = 0;
    for (Remark remark : outline.remarks()) {
      if (remark.kind() == Remark.Kind.STATES_REACHED) {
        add(remark);
      } else if (remark.kind() == Remark.Kind.STATES_RECOVERED) {
        until = unexplainedUntil(remark, coverage);
      }
    }
    return until;
  }

  private void add(Remark reached) {
    boolean whole = reached.number() == reached.key().size();
    for (int at = 0; at < reached.key().size(); at++) {
      long prints = JournalUse.number(reached.key(), at);
      whole &= StatePrints.hasLong(prints);
      if (!has(prints)) {
        Generation newest = withRoom();
        newest.prints.add(StatePrints.longOf(prints));
        newest.through = Math.max(newest.through, reached.to());
      }
    }
    lacksThrough = whole ? lacksThrough : Math.max(lacksThrough, reached.to());
  }

  private Generation withRoom() {
    if (generations.isEmpty() || generations.getLast().prints.size() >= generationMax) {
      generations.addLast(new Generation());
    }
    if (generations.size() > GENERATIONS) {
      lacksThrough = Math.max(lacksThrough, generations.removeFirst().through);
    }
    return generations.getLast();
  }

  private boolean has(long prints) {
    for (Generation generation : generations) {
      if (generation.prints.contains(StatePrints.longOf(prints))) {
        return true;
      }
    }
    return false;
  }

  private long unexplainedUntil(Remark recovered, Coverage coverage) {
    long until = 0;
    for (int at = 0; at < recovered.key().size(); at += 2) {
      long prints = JournalUse.number(recovered.key(), at);
      long writtenBy = JournalUse.number(recovered.key(), at + 1);
      long since = StatePrints.isDated(prints) ? JournalMark.writtenSince(writtenBy) : 0;
      if (writtenBy > until
          && StatePrints.hasLong(prints)
          && (lacksThrough == 0 || lacksThrough < since)
          && !has(prints)
          && !coverage.mayHaveLostWrite(since, writtenBy)) {
        until = writtenBy;
      }
    }
    return until;
  }
}
