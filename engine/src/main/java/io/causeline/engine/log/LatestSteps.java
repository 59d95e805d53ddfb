package io.causeline.engine.log;

import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;

/** The latest step of each actor that a step window could name, for one stripe of addresses. */
public final class LatestSteps {
  private static final int NAMESAKES_MAX = 8;

  private final StepLog log;
  private final RecordIndex latest = new RecordIndex();
  private final Long2LongOpenHashMap sharedUntil = new Long2LongOpenHashMap();
  private final Long2ObjectOpenHashMap<LongArrayList> namesakes = new Long2ObjectOpenHashMap<>();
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
          addNamesake(words[at], known.clock > added.clock ? step : before);
        }
      }
    }
  }

  private void addNamesake(long address, long step) {
    LongArrayList steps = namesakes.computeIfAbsent(address, unused -> new LongArrayList());
    steps.add(step);
    if (steps.size() > NAMESAKES_MAX) {
      steps.removeLong(0);
    }
  }

  /** The last steps of the actors that had this address before the latest did. */
  public List<Long> ofNamesakes(long address) {
    return namesakes.getOrDefault(address, LongArrayList.of());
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
    namesakes.values().removeIf(steps -> log.isExpired(steps.topLong()));
  }
}
