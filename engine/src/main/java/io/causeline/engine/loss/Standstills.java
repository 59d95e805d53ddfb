package io.causeline.engine.loss;

import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.Notice.Standstill;
import java.util.ArrayList;
import java.util.List;

/** The time that nodes have seen pass while cluster time stood still. */
public final class Standstills {
  /** With more, the two oldest count as one. */
  private static final int KEPT_APART = 64;

  /** Their ends rise. */
  private final List<Standstill> all = new ArrayList<>();

  /** The last one's end, which is read for every deadline. */
  private long latest = -1;

  void add(long from, long to, long micros) {
    latest = Math.max(latest, to);
    all.add(new Standstill(from, latest, micros));
    if (all.size() > KEPT_APART) {
      Standstill first = all.remove(0);
      Standstill next = all.get(0);
      long begins = Math.min(first.from(), next.from());
      all.set(0, new Standstill(begins, next.to(), first.micros() + next.micros()));
    }
  }

  /** How much further apart two events may have been than their clocks say. */
  public long between(long clock, long other) {
    long from = Math.min(clock, other);
    return from > latest ? 0 : sum(from, Math.max(clock, other));
  }

  private long sum(long from, long to) {
    long micros = 0;
    for (int at = all.size() - 1; at >= 0 && all.get(at).to() >= from; at--) {
      micros += all.get(at).from() <= to ? all.get(at).micros() : 0;
    }
    return micros;
  }

  public void write(ByteWriter out) {
    out.varint(all.size());
    all.forEach(each -> out.varint(each.from()).varint(each.to()).varint(each.micros()));
  }

  public void read(ByteReader in) {
    for (int left = in.count(); left > 0; left--) {
      add(in.varint(), in.varint(), in.varint());
    }
  }
}
