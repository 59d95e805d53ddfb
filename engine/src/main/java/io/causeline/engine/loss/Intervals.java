package io.causeline.engine.loss;

import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A bounded set of inclusive spans of time. When it is full, the oldest spans run together. */
public final class Intervals {
  private final int spansMax;
  private final TreeMap<Long, Long> endByStart = new TreeMap<>();
  private long latest = Long.MIN_VALUE;

  public Intervals() {
    this(4096);
  }

  Intervals(int spansMax) {
    this.spansMax = spansMax;
  }

  /** Returns false if the span only continues one that was already here. */
  public boolean add(long from, long to) {
    if (!endByStart.isEmpty() && endByStart.lastKey() <= from && latest >= from - 1) {
      // The usual case, since a loss that lasts is added to with every slice.
      latest = Math.max(latest, to);
      endByStart.put(endByStart.lastKey(), latest);
      return false;
    }
    Map.Entry<Long, Long> before = endByStart.floorEntry(from);
    boolean continues = before != null && before.getValue() >= from - 1;
    long start = before != null && continues ? before.getKey() : from;
    long end = to;
    Map<Long, Long> swallowed = endByStart.subMap(start, true, to, true);
    for (long otherEnd : swallowed.values()) {
      end = Math.max(end, otherEnd);
    }
    swallowed.clear();
    endByStart.put(start, end);
    latest = Math.max(latest, end);
    if (endByStart.size() > spansMax) {
      long first = endByStart.pollFirstEntry().getKey();
      endByStart.put(first, endByStart.pollFirstEntry().getValue());
    }
    return !continues;
  }

  public void addAll(Intervals other) {
    other.endByStart.forEach(this::add);
  }

  public boolean overlaps(long from, long to) {
    if (from > latest || from > to) {
      return false;
    }
    Map.Entry<Long, Long> span = endByStart.floorEntry(to);
    return span != null && span.getValue() >= from;
  }

  void forEach(BiConsumer<Long, Long> startAndEnd) {
    endByStart.forEach(startAndEnd);
  }

  long latest() {
    return latest;
  }

  long latestStart() {
    return endByStart.lastKey();
  }

  /** The start and the end of the last span that has begun by a time. */
  Map.@Nullable Entry<Long, Long> lastBy(long time) {
    return endByStart.floorEntry(time);
  }

  public void write(ByteWriter out) {
    out.varint(endByStart.size());
    endByStart.forEach((from, to) -> out.varint(from).varint(to));
  }

  public void read(ByteReader in) {
    for (int left = in.count(); left > 0; left--) {
      add(in.varint(), in.varint());
    }
  }
}
