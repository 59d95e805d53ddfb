package io.causeline.engine.judge;

import io.causeline.engine.plan.Check;
import io.causeline.engine.plan.Plan;
import io.causeline.engine.plan.Slot;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.Slices;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The counts that one partition has yet to say. Each is kept under the time of the run at which it
 * became true, which is the same in a replay. They are said with the time through which the
 * partition is checked, so its next owner knows which the ledger has.
 */
public final class Counts {
  /** What is counted for each clause. */
  public enum Kind {
    TRIGGERS,
    HELD,
    VIOLATED,
    UNCHECKED,
    ASSUMED,
    SUSPECTED
  }

  public static final int KINDS = Kind.values().length;

  /** By the end of a slice, and then by clause and {@link Kind}. */
  private final NavigableMap<Long, long[]> bySlice = new TreeMap<>();

  private long[] current = new long[0];
  private long currentEnd;

  /** A sum that {@link #take} gave, so that it can be written. */
  public static Counts of(long[] sum) {
    Counts counts = new Counts();
    counts.bySlice.put(Slices.lastMicro(0), sum);
    return counts;
  }

  /** One kind of a sum that {@link #take} gave, over all clauses. */
  public static long total(long[] sum, Kind kind) {
    long total = 0;
    for (int at = kind.ordinal(); at < sum.length; at += KINDS) {
      total += sum[at];
    }
    return total;
  }

  /** Returns the sum, which may be the first array. */
  public static long[] plus(long[] counts, long[] more, int sign) {
    long[] sum = counts.length < more.length ? Arrays.copyOf(counts, more.length) : counts;
    for (int at = 0; at < more.length; at++) {
      sum[at] += sign * more[at];
    }
    return sum;
  }

  void add(long time, Check check, Kind kind, long amount) {
    int at = check.index * KINDS + kind.ordinal();
    if (time > currentEnd || time <= currentEnd - Slices.MICROS || at >= current.length) {
      currentEnd = Slices.lastMicro(Slices.of(time));
      long[] known = bySlice.get(currentEnd);
      current = known == null ? new long[0] : known;
      if (at >= current.length) {
        current = Arrays.copyOf(current, 2 * (check.index + 8) * KINDS);
        bySlice.put(currentEnd, current);
      }
    }
    current[at] += amount;
  }

  /** Removes the counts up to a time, and returns the sum of those after an earlier one. */
  public long[] take(long after, long through) {
    long[] sum = new long[0];
    while (!bySlice.isEmpty() && bySlice.firstKey() <= through) {
      var slice = bySlice.pollFirstEntry();
      sum = slice.getKey() > after ? plus(sum, slice.getValue(), 1) : sum;
      currentEnd = 0;
    }
    return sum;
  }

  public void write(ByteWriter out, Plan plan) {
    for (Check check : plan.checksEver()) {
      out.text(check.trigger.name);
      bySlice.forEach(
          (end, counts) -> {
            for (int kind = 0; kind < KINDS; kind++) {
              int at = check.index * KINDS + kind;
              if (at < counts.length && counts[at] != 0) {
                out.varint(counts[at]).int8(kind).varint(end);
              }
            }
          });
      out.varint(0);
    }
    out.text("");
  }

  /** What is read takes the place of all that was here. */
  public void read(ByteReader in, Plan plan) {
    take(0, Long.MAX_VALUE);
    for (String name = in.text(); !name.isEmpty(); name = in.text()) {
      Slot trigger = plan.named(name);
      for (long amount = in.varint(); amount > 0; amount = in.varint()) {
        Kind kind = in.oneOf(Kind.values());
        long end = in.varint();
        if (trigger != null && trigger.check != null) {
          add(end, trigger.check, kind, amount);
        }
      }
    }
  }
}
