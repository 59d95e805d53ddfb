package io.causeline.engine.state;

import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.List;
import java.util.stream.LongStream;

/** The records of the triggers whose suspects the ledger has. Any number of partitions share it. */
public final class SuspectedTriggers {
  public static final SuspectedTriggers NONE = new SuspectedTriggers(List.of(), Long.MAX_VALUE);

  private final LongLinkedOpenHashSet records = new LongLinkedOpenHashSet();

  /** Suspects that were settled before this time were not read. */
  final long from;

  /** Takes the ids of all, as reports have them, the newest first. */
  public SuspectedTriggers(List<String> eventIds) {
    this(eventIds, 0);
  }

  public SuspectedTriggers(List<String> eventIds, long from) {
    this.from = from;
    for (String eventId : eventIds) {
      String[] parts = eventId.split("[-.]", -1);
      records.add(Stamp.record(Integer.parseInt(parts[0]), Long.parseLong(parts[1])));
    }
  }

  public boolean contains(long record) {
    return records.contains(record);
  }

  LongStream newest(int most) {
    return records.longStream().limit(most);
  }
}
