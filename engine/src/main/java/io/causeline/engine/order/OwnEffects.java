package io.causeline.engine.order;

import io.causeline.engine.protocol.CrossingRecord;
import io.causeline.engine.protocol.Vertex;
import io.causeline.engine.protocol.Walk;
import io.causeline.wire.RecordKind;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What one record has set off. A cone also holds what only comes after it: its step's later sends,
 * whoever just waited for a result, and other requests that found a result cached.
 */
public final class OwnEffects {
  /** A callback reads its few inputs at its beginning. */
  private static final int READS_MAX = 4;

  private final Graph graph;
  private final Vertex first;
  private final Map<Long, Effect> effects = new LinkedHashMap<>();
  private boolean cutShort;

  /** It throws while it waits. */
  OwnEffects(Graph graph, Cone cone, int limit, boolean mayHaveMore) {
    this.graph = graph;
    first = cone.reached.inOrder.get(0).record;
    cutShort = mayHaveMore;
    effects.put(first.id, new Effect(first, List.of()));
    // The cone may have reached a join by one way before it had the other.
    List<Reached.Visit> byClock =
        cone.reached.inOrder.stream()
            .limit(limit)
            .skip(1)
            .sorted((one, other) -> Vertex.BY_CLOCK.compare(one.record, other.record))
            .toList();
    NotYet.afterAll(byClock, this::add);
    // Clocks can tie between nodes, and fall at an early read.
    for (int before = 0; before < effects.size(); ) {
      before = effects.size();
      NotYet.afterAll(byClock, this::add);
    }
  }

  /** The first record, and then each after those that it follows. */
  public List<Effect> all() {
    return List.copyOf(effects.values());
  }

  /** Whether there may be more. */
  public boolean isCutShort() {
    return cutShort;
  }

  private void add(Reached.Visit visit) {
    Vertex record = visit.record;
    if (effects.containsKey(record.id)) {
      return;
    }
    LongArrayList earlier = LongArrayList.of(record.cause);
    if (Walk.CAUSES.followsPrevious(record.causeIndex, record.onStrand, record.type)) {
      earlier.add(record.previous);
    }
    if (visit.from != null) {
      earlier.add(visit.from.record.id);
    }
    List<Effect> from = new ArrayList<>();
    for (long id : earlier.longStream().distinct().toArray()) {
      Effect effect = effects.get(id);
      if (effect != null && passesCause(effect.record, record)) {
        from.add(effect);
      }
    }
    if (!from.isEmpty()) {
      // A stream's later steps may hand its element on.
      cutShort |= record.type.isUndecided() || record.type.hidesCauses();
      if (!record.type.isUndecided()) {
        effects.put(record.id, new Effect(record, from));
      }
    }
  }

  private boolean passesCause(Vertex earlier, Vertex next) {
    boolean byMessage = next.receivesMessage() && next.cause == earlier.id;
    if (byMessage
        && (next.kind() == RecordKind.WAIT || next.type.followsEnd() || isCached(earlier, next))) {
      return false;
    }
    // A send causes only its own receives.
    return earlier.id != first.id
        || first.type.causesWhatFollows()
        || (byMessage && next.causeIndex == 0)
        || CrossingRecord.isAnyRead(next.type);
  }

  /** Whether other work has set a callback up for a result that was there already. */
  private boolean isCached(Vertex result, Vertex read) {
    Vertex setUp = read.onStrand && read.kind() == RecordKind.JOIN ? setUpOf(read) : null;
    return setUp != null
        && setUp.clock > result.clock
        && !effects.containsKey(setUp.id)
        && !(setUp.actor == first.actor && setUp.step == first.step);
  }

  private @Nullable Vertex setUpOf(Vertex read) {
    Vertex at = read;
    for (int left = READS_MAX; left > 0 && at != null && at.type.readsResult(); left--) {
      at = graph.findForChain(at.previous, read.clock);
    }
    return at != null && at.type.beginsStrand() ? graph.findForChain(at.cause, read.clock) : null;
  }
}
