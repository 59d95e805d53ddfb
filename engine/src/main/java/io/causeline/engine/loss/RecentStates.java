package io.causeline.engine.loss;

import io.causeline.engine.host.EngineConfig;
import io.causeline.engine.protocol.Outline;
import io.causeline.engine.protocol.Recovered;
import io.causeline.engine.protocol.Remark;
import io.causeline.wire.Slices;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * The states that monitored actors have reached lately, for all of one monitor's partitions. If a
 * recovered state was written in that time and is not here, something unmonitored may have written
 * it. That holds near a loss too, since nothing tells a write whose record was lost from another's.
 */
public final class RecentStates {
  private static final int GENERATIONS = 4;
  private static final int BYTES_PER_STATE = 8;

  private static final class Generation {
    final IntSet prints = new IntOpenHashSet();
    long through;
  }

  /**
   * What a slice's recoveries show.
   *
   * @param unmonitoredUntil the time until which an unmonitored writer was at work, or 0
   * @param forgotten those that a monitored actor may have written by {@code forgottenThrough}
   */
  public record Finding(long unmonitoredUntil, List<Recovered> forgotten, long forgottenThrough) {}

  private final long generationMax;
  private final Deque<Generation> generations = new ArrayDeque<>();
  private long nextSlice;

  /** States that were reached up to this time may be missing. It is 0 while none is. */
  private long lacksThrough;

  public RecentStates(EngineConfig config) {
    generationMax = Math.max(1, config.sliceBytes / 32 / GENERATIONS / BYTES_PER_STATE);
  }

  /**
   * Takes a slice, which it may have had before.
   *
   * @param firstJoin no record is earlier
   */
  public Finding take(Outline outline, long firstJoin) {
    long end = Slices.lastMicro(outline.extent().lastSlice());
    if (outline.extent().slice() > Math.max(nextSlice, Slices.of(firstJoin))) {
      lacksThrough = Math.max(lacksThrough, end);
    }
    nextSlice = Math.max(nextSlice, outline.extent().lastSlice() + 1);
    List<Recovered> recovered = List.of();
    for (Remark remark : outline.remarks()) {
      if (remark.kind() == Remark.Kind.STATES_REACHED) {
        add(remark);
      } else if (remark.kind() == Remark.Kind.STATES_RECOVERED) {
        recovered = Recovered.in(remark);
      }
    }
    return explain(recovered);
  }

  private void add(Remark reached) {
    boolean whole = reached.number() == reached.key().size();
    for (int at = 0; at < reached.key().size(); at++) {
      long state = reached.numberAt(at);
      if (!has(state)) {
        Generation newest = withRoom();
        newest.prints.add(printOf(state));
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

  private boolean has(long state) {
    for (Generation generation : generations) {
      if (generation.prints.contains(printOf(state))) {
        return true;
      }
    }
    return false;
  }

  /** The low bits are the print of {@link JournalUse}. */
  private static int printOf(long state) {
    return (int) (state >>> Integer.SIZE);
  }

  private Finding explain(List<Recovered> recovered) {
    long until = 0;
    List<Recovered> forgotten = new ArrayList<>();
    for (Recovered recovery : recovered) {
      if (has(recovery.state())) {
        continue;
      }
      if (lacksThrough == 0 || lacksThrough < recovery.writtenSince()) {
        until = Math.max(until, recovery.writtenBy());
      } else {
        forgotten.add(recovery);
      }
    }
    return new Finding(until, forgotten, lacksThrough);
  }
}
