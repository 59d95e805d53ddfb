package io.causeline.engine.loss;

import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.List;
import java.util.function.IntPredicate;

/** Which actor systems are known to have been in one cluster. Of all others it is unknown. */
final class Clusters {
  /** A cluster is known by one of its systems. One that is not here is known by itself. */
  private final Long2LongMap bySystem = new Long2LongOpenHashMap(0);

  /** For each member that has been named, the system that last did so. */
  private final Long2LongMap namedBy = new Long2LongOpenHashMap(0);

  static long system(int node, int home) {
    return (long) node << Integer.SIZE | home;
  }

  void note(long system, long member) {
    long other = namedBy.put(member, system);
    if (other != 0 && !areOne(system, other)) {
      long kept = Math.min(of(system), of(other));
      long merged = Math.max(of(system), of(other));
      bySystem.put(merged, merged);
      bySystem
          .long2LongEntrySet()
          .forEach(it -> it.setValue(it.getLongValue() == merged ? kept : it.getLongValue()));
    }
  }

  boolean areOne(long system, long other) {
    return of(system) == of(other);
  }

  private long of(long system) {
    return bySystem.getOrDefault(system, system);
  }

  void drop(IntPredicate nodes) {
    bySystem.keySet().removeIf((long system) -> nodes.test((int) (system >>> Integer.SIZE)));
    namedBy.values().removeIf((long system) -> nodes.test((int) (system >>> Integer.SIZE)));
  }

  void write(ByteWriter out) {
    for (Long2LongMap map : List.of(bySystem, namedBy)) {
      out.varint(map.size());
      map.long2LongEntrySet().forEach(it -> out.varint(it.getLongKey()).varint(it.getLongValue()));
    }
  }

  void read(ByteReader in) {
    for (Long2LongMap map : List.of(bySystem, namedBy)) {
      for (int left = in.count(); left > 0; left--) {
        map.put(in.varint(), in.varint());
      }
    }
  }
}
