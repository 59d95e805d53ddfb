package io.causeline.wire.batch;

import io.causeline.wire.BatchHeader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Role;
import io.causeline.wire.Shape;
import io.causeline.wire.Stamp;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Lays one batch's records out as {@link Columns}. Each record is {@link #begin}, {@link #newActor}
 * or {@link #knownActor}, {@link #order}, {@link #cause}, {@link #message} and its fields' values.
 */
final class ColumnWriter {
  /** In place of a step: it is what {@link Form#HAS_STEP} implies. */
  static final long IMPLIED = Long.MIN_VALUE;

  // Until they are packed they are only estimated. At worst they take under four times as much.
  private static final int RECORD_BYTES = 12;
  private static final int VALUE_BYTES = 3;

  final LegendWriter legend = new LegendWriter();
  private final Columns columns = new Columns();
  final ValueWriter values = new ValueWriter(columns);
  private final long[] lastCauses = new long[Columns.PEERS];
  Runnable between = () -> {};
  private long firstClock;
  private long lastClock;
  private long sinceLast;
  private long record;
  private long actorsLast;
  private long lastWithNews;
  private int bits;
  private int role;

  /** About how many bytes the records take. It is 0 only if there are none. */
  int size() {
    return RECORD_BYTES * columns.forms.count
        + VALUE_BYTES * columns.sources.count
        + values.otherBytes()
        + legend.usedBytes();
  }

  void begin(long id, RecordKind kind, boolean onStrand, long clock) {
    if (columns.forms.count == 0) {
      firstClock = clock;
      lastClock = clock;
    }
    record = id;
    bits = kind.ordinal() | (onStrand ? 1 << Form.ON_STRAND : 0);
    sinceLast = clock - lastClock;
    lastClock = clock;
  }

  /** Returns the role's number in this batch. */
  int newActor(Role itsRole, @Nullable Object id, long backToFirst, long identity) {
    bits |= 1 << Form.NEW_ACTOR;
    actorsLast = Stamp.NONE;
    role = legend.numberOf(itsRole);
    columns.pauses.add(sinceLast);
    values.add(id);
    if (Form.namesFirstRecord(itsRole)) {
      columns.firstBacks.add(backToFirst);
    } else if (itsRole.nature() == Role.Nature.PERSISTENT) {
      columns.identities.add(identity);
    }
    return role;
  }

  void knownActor(int roleNumber, long backToLast) {
    actorsLast = record - backToLast;
    role = roleNumber;
    if (backToLast == 1) {
      bits |= 1 << Form.SAME_ACTOR;
      columns.ticks.add(sinceLast);
    } else {
      columns.actorBacks.add(backToLast);
      columns.pauses.add(sinceLast);
    }
  }

  void order(long step, long previous) {
    if (step != IMPLIED) {
      bits |= 1 << Form.HAS_STEP;
      columns.steps.add(step);
    }
    if (!Stamp.isRecord(previous)) {
      bits |= previous == Stamp.NONE ? 0 : 1 << Form.PREVIOUS_UNKNOWN;
    } else if (previous == actorsLast) {
      bits |= 1 << Form.PREVIOUS_IS_LAST;
    } else {
      bits |= 1 << Form.PREVIOUS_BACK;
      columns.previousBacks.add(Stamp.seq(record) - Stamp.seq(previous));
    }
  }

  void cause(long cause, int index) {
    if (Stamp.isDated(cause)) {
      bits |= Form.DATED;
      addElsewhere(cause);
      return;
    } else if (!Stamp.isRecord(cause)) {
      bits |= cause == Stamp.NONE ? 0 : 1 << Form.CAUSE_UNKNOWN;
      return;
    }
    int node = Stamp.node(cause);
    if (cause == actorsLast) {
      bits |= 1 << Form.CAUSE_IS_LAST;
    } else if (index == Stamp.OWN || node == Stamp.node(record)) {
      bits |= 1 << Form.CAUSE_BACK;
      columns.causeBacks.add(Stamp.seq(record) - Stamp.seq(cause));
    } else {
      bits |= 1 << Form.CAUSE_ELSEWHERE;
      addElsewhere(cause);
    }
    if (index == Stamp.OWN) {
      bits |= 1 << Form.CAUSE_IS_OWN;
    } else if (index != 0) {
      bits |= 1 << Form.HAS_INDEX;
      columns.causeIndexes.add(index);
    }
  }

  private void addElsewhere(long cause) {
    int node = Stamp.node(cause);
    columns.causeNodes.add(node);
    long last = lastCauses[node & Columns.PEERS - 1];
    lastCauses[node & Columns.PEERS - 1] = cause;
    if (Stamp.node(last) == node) {
      columns.causeAdvances.add(cause - last);
    } else {
      columns.causeSeqs.add(Stamp.seq(cause));
    }
  }

  void news(long clock, long firstRecord) {
    if (clock < lastClock) {
      columns.newsGaps.add(record - (columns.newsGaps.count == 0 ? firstRecord : lastWithNews));
      columns.newsAges.add(Math.min(lastClock - clock, Integer.MAX_VALUE));
      lastWithNews = record;
    }
  }

  void message(@Nullable Shape shape) {
    columns.forms.add(legend.use(bits, role, legend.numberOf(shape)));
  }

  /** Returns the whole batch, and forgets its records. */
  byte[] finish(BatchHeader header, ByteWriter out) {
    out.clear();
    header.write(out);
    if (header.records() > 0) {
      int end = out.size() + Math.max(header.records(), columns.sources.count);
      byte[] itsLegend = legend.finish(columns.forms, size());
      out.blob(itsLegend).signed(firstClock - header.since()).varint(columns.sources.count);
      columns.pack(out, between);
      values.finish(out);
      if (columns.newsGaps.count > 0) {
        columns.newsGaps.pack(out);
        columns.newsAges.pack(out);
      }
      do {
        out.int64(0);
      } while (out.size() < end);
      Arrays.fill(lastCauses, 0);
    }
    return out.toArray();
  }
}
