package io.causeline.engine.slice;

import io.causeline.engine.protocol.Remark;
import io.causeline.engine.protocol.StatePrints;
import io.causeline.wire.JournalMark;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gathers what one slice tells every partition's {@code JournalUse}. */
final class JournalRemarks {
  private static final int VALUES_MAX = 8_192;

  private static final class Gathered {
    final List<@Nullable Object> values = new ArrayList<>();
    long from = Long.MAX_VALUE;
    long to;
    long count;

    /** Returns whether there is room for the mark's values. */
    boolean add(long clock) {
      from = Math.min(from, clock);
      to = Math.max(to, clock);
      count++;
      return values.size() < VALUES_MAX;
    }

    void addTo(List<Remark> all, Remark.Kind kind) {
      if (count > 0) {
        all.add(new Remark(kind, 0, from, to, "", "", count, values));
      }
    }
  }

  private final Gathered reached = new Gathered();
  private final Gathered recovered = new Gathered();

  void reached(long state, long clock) {
    if (reached.add(clock)) {
      reached.values.add(StatePrints.of(state, false));
    }
  }

  void recovered(long state, long clock, long ageMillis) {
    if (recovered.add(clock)) {
      recovered.values.add(StatePrints.of(state, ageMillis != 0));
      recovered.values.add(JournalMark.writtenBy(clock, ageMillis));
    }
  }

  /** A recovery may read a write of its own slice, so those come first. */
  void addTo(List<Remark> all) {
    reached.addTo(all, Remark.Kind.STATES_REACHED);
    recovered.addTo(all, Remark.Kind.STATES_RECOVERED);
  }
}
