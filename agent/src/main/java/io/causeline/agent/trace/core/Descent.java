package io.causeline.agent.trace.core;

import org.jspecify.annotations.Nullable;

/**
 * Some of the records that cause a strand's send by way of strands of one owner: an actor, or a
 * request. A continuation of that owner which has the send gains nothing from them, neither order,
 * nor causes, nor a path for a {@code through}. So it needs no record to name them.
 *
 * <p>See journal/decisions/records-only-where-order-branches.md.
 */
public final class Descent {
  private static final int RECORDS_MAX = 12;

  /** The step's own callbacks wait longest, so its first records are never pushed out. */
  private static final int OLDEST_KEPT = 4;

  /** The turn that has set the first of these strands up. A turn has one owner. */
  final long family;

  /** In ascending order. */
  private final long[] records;

  private int count;

  /** A later record of the owner's that has only waited for this send, and so has the same past. */
  private volatile long twin;

  private Descent(long family, int room) {
    this.family = family;
    records = new long[Math.min(room, RECORDS_MAX)];
  }

  /** That of a strand which has received this set-up and these sends. */
  public static Descent of(SetUp setUp, @Nullable Completion inputs) {
    long family = setUp.descent == null ? setUp.turn : setUp.descent.family;
    int room = roomFor(setUp.descent);
    for (Completion input = inputs; input != null; input = input.also) {
      room += input.descent != null && input.descent.family == family ? roomFor(input.descent) : 0;
    }
    Descent all = new Descent(family, room);
    all.add(setUp.descent, setUp.record);
    for (Completion input = inputs; input != null; input = input.also) {
      if (input.descent != null && input.descent.family == family) {
        all.add(input.descent, input.record);
      }
    }
    return all;
  }

  /** That of the same strand's later records. */
  public Descent after(long record) {
    Descent later = new Descent(family, roomFor(this));
    later.add(this, record);
    return later;
  }

  boolean has(long record) {
    for (int at = count - 1; at >= 0 && records[at] >= record; at--) {
      if (records[at] == record) {
        return true;
      }
    }
    return record == twin;
  }

  /** Whether a send with this descent brings all that the other would. */
  static boolean covers(@Nullable Descent descent, Completion send) {
    return descent != null && send.isPlain() && descent.has(send.record);
  }

  void noteTwin(long record) {
    twin = record;
  }

  private static int roomFor(@Nullable Descent earlier) {
    return earlier == null ? 1 : earlier.count + 1;
  }

  private void add(@Nullable Descent earlier, long record) {
    if (earlier != null && count == 0) {
      count = earlier.count;
      System.arraycopy(earlier.records, 0, records, 0, count);
    } else if (earlier != null) {
      for (int at = 0; at < earlier.count; at++) {
        add(earlier.records[at]);
      }
    }
    add(record);
  }

  private void add(long record) {
    int at = count;
    while (at > 0 && records[at - 1] > record) {
      at--;
    }
    if (at > 0 && records[at - 1] == record) {
      return;
    } else if (count < records.length) {
      System.arraycopy(records, at, records, at + 1, count++ - at);
      records[at] = record;
    } else if (at > OLDEST_KEPT) {
      System.arraycopy(records, OLDEST_KEPT + 1, records, OLDEST_KEPT, at - 1 - OLDEST_KEPT);
      records[at - 1] = record;
    }
  }
}
