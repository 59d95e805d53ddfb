package io.causeline.engine.protocol;

import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntPredicate;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Which slices some archives hold. Slices go to the monitors in turn, so a day of one monitor's is
 * a few series with a fixed stride.
 */
public final class Holdings {
  /** A series is its first slice, its last and its stride. */
  private static final int SERIES_WORDS = 3;

  /** By the nodes of which the slices lack a piece. */
  private final Map<IntList, LongArrayList> series = new LinkedHashMap<>(0);

  /** Adds the slices {@code first..last}. Those that come in order take the least room. */
  public void add(IntList lacking, long first, long last) {
    LongArrayList own = of(lacking);
    int at = own.size() - SERIES_WORDS;
    long stride = at < 0 ? 0 : first - own.getLong(at + 1);
    if (stride > 0
        && (first == last || stride == 1)
        && (own.getLong(at) == own.getLong(at + 1) || own.getLong(at + 2) == stride)) {
      own.set(at + 1, last);
      own.set(at + 2, stride);
    } else {
      own.addElements(own.size(), new long[] {first, last, 1});
    }
  }

  /** Adds the series that reach into {@code first..last}. */
  public void addAll(Holdings other, long first, long last) {
    other.series.forEach(
        (lacking, theirs) -> {
          for (int at = 0; at < theirs.size(); at += SERIES_WORDS) {
            if (theirs.getLong(at) <= last && theirs.getLong(at + 1) >= first) {
              LongArrayList own = of(lacking);
              own.addElements(own.size(), theirs.elements(), at, SERIES_WORDS);
            }
          }
        });
  }

  private LongArrayList of(IntList lacking) {
    return series.computeIfAbsent(lacking, unused -> new LongArrayList(SERIES_WORDS));
  }

  /** It is 0 if there is none. */
  public long firstSlice() {
    return series.values().stream().mapToLong(own -> own.getLong(0)).min().orElse(0);
  }

  /** Whether each of {@code first..last} is held, with the pieces of all the nodes that count. */
  public boolean cover(long first, long last, IntPredicate counts) {
    if (first > last || last - first >= Integer.MAX_VALUE) {
      return first > last;
    }
    BitSet held = new BitSet();
    series.forEach(
        (lacking, own) -> {
          if (lacking.intStream().noneMatch(counts)) {
            mark(own, first, last, held);
          }
        });
    return held.nextClearBit(0) > last - first;
  }

  private static void mark(LongArrayList series, long first, long last, BitSet held) {
    for (int at = 0; at < series.size(); at += SERIES_WORDS) {
      long start = series.getLong(at);
      long stride = series.getLong(at + 2);
      long from = start >= first ? start : first + Math.floorMod(start - first, stride);
      long to = Math.min(last, series.getLong(at + 1));
      if (stride == 1 && from <= to) {
        held.set((int) (from - first), (int) (to - first) + 1);
      }
      for (long slice = from; stride > 1 && slice <= to; slice += stride) {
        held.set((int) (slice - first));
      }
    }
  }

  void write(ByteWriter out) {
    out.varint(series.size());
    series.forEach(
        (lacking, own) -> {
          Messages.writeNodes(out, lacking);
          out.varint(own.size());
          own.forEach((long word) -> out.varint(word));
        });
  }

  /** Adds what another's {@link #write} wrote. */
  void read(ByteReader in) {
    for (int left = in.count(); left > 0; left--) {
      of(Messages.nodes(in)).addAll(in.list(ByteReader::varint));
    }
  }
}
