package io.causeline.engine.log;

import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** The latest step of each actor that a step window could name, for one stripe of addresses. */
public final class LatestSteps {
  private final StepLog log;
  private final RecordIndex latest = new RecordIndex();
  private final Long2LongOpenHashMap sharedUntil = new Long2LongOpenHashMap();
  private final Vertex known = new Vertex();
  private final Vertex added = new Vertex();

  LatestSteps(StepLog log) {
    this.log = log;
  }

  /** Takes pairs of an address and a step, which is negated if the actor is no entity. */
  public void add(LongArrayList pairs) {
    long[] words = pairs.elements();
    for (int at = 0; at < pairs.size(); at += 2) {
      latest.fetchAhead(pairs, at);
      long step = Math.abs(words[at + 1]);
      long before = latest.put(words[at], step);
      boolean surelySame = words[at + 1] > 0 && Stamp.node(before) == Stamp.node(step);
      if (!surelySame && log.load(before, known) && log.load(step, added)) {
        if (known.clock > added.clock) {
          latest.put(words[at], before);
        }
        if (known.actor != added.actor) {
          sharedUntil.mergeLong(words[at], Math.min(known.clock, added.clock), Math::max);
        }
      }
    }
  }

  /** {@link Stamp#NONE} if the step log has no step of it. */
  public long of(long address) {
    return latest.get(address);
  }

  /** Whether two actors with this address have taken steps since {@code clock}. */
  public boolean isShared(long address, long clock) {
    return sharedUntil.get(address) >= clock;
  }

  void purge() {
    latest.values().removeIf(log::isExpired);
    latest.trim(2 * latest.size());
    sharedUntil.keySet().removeIf(address -> !latest.containsKey(address));
  }
}
