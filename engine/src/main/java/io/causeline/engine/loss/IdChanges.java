package io.causeline.engine.loss;

import io.causeline.wire.Role;
import it.unimi.dsi.fastutil.longs.Long2ObjectArrayMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;

/**
 * When entities started and stopped, by the form of their ids. An entity is known by its id, so its
 * hand-off is not seen if the id was absent at either end, or was hashed at only one.
 */
public final class IdChanges {
  private final Intervals withoutId = new Intervals();

  /** The first and the last time under each {@link Role#idScheme}. */
  private final Long2ObjectMap<long[]> spanByScheme = new Long2ObjectArrayMap<>();

  public void noteStartOrStop(Role role, long clock) {
    // A persistent actor is not known by its name, and so can do without it.
    if (role.idComparable() || role.nature() == Role.Nature.PERSISTENT) {
      widen(role.idScheme(), clock, clock);
    } else {
      withoutId.add(clock, clock);
    }
  }

  public void addAll(IdChanges other) {
    withoutId.addAll(other.withoutId);
    other.spanByScheme.forEach((scheme, span) -> widen(scheme, span[0], span[1]));
  }

  private void widen(long scheme, long from, long to) {
    long[] span = spanByScheme.get(scheme);
    if (span == null) {
      spanByScheme.put(scheme, new long[] {from, to});
    } else {
      span[0] = Math.min(span[0], from);
      span[1] = Math.max(span[1], to);
    }
  }

  public boolean hideHandOff(long from, long to) {
    return withoutId.overlaps(from, to)
        || (spanByScheme.size() > 1
            && spanByScheme.values().stream()
                    .filter(span -> span[0] <= to && span[1] >= from)
                    .count()
                > 1);
  }
}
