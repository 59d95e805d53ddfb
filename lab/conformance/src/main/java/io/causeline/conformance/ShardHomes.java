package io.causeline.conformance;

import io.causeline.conformance.Recording.Entry;
import io.causeline.wire.Notice;
import io.causeline.wire.Role;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** When one node hosted each shard of a run. A shard arrives as soon as its last host is done. */
final class ShardHomes {
  private static final int COUNT = 3;

  private record Stay(int shard, long since, long until) {}

  private record Placed(Entry entry, int node) {}

  private final List<Stay> stays = new ArrayList<>();

  ShardHomes(Recording recording, int node) {
    List<Placed> all = new ArrayList<>();
    for (int host = 1; host <= recording.nodes.size(); host++) {
      for (Entry entry : recording.nodes.get(host - 1)) {
        if (entry.who.role().nature() == Role.Nature.ENTITY && !entry.onStrand) {
          all.add(new Placed(entry, host));
        }
      }
    }
    all.sort(Comparator.comparingLong(placed -> placed.entry.clock));
    for (int shard = 0; shard < COUNT; shard++) {
      long since = Agents.JOINED_AT;
      Placed last = null;
      for (Placed next : all) {
        if (shardOf(next.entry.who.id()) != shard) {
          continue;
        } else if (last != null && last.node != next.node) {
          if (last.node == node) {
            stays.add(new Stay(shard, since, last.entry.clock));
          }
          since = last.entry.clock + 1;
        }
        last = next;
      }
      if (last != null && last.node == node) {
        stays.add(new Stay(shard, since, Long.MAX_VALUE));
      }
    }
  }

  static int shardOf(Object id) {
    return Notice.Shards.of(id.toString(), COUNT);
  }

  boolean changesBetween(long after, long through) {
    return stays.stream()
        .anyMatch(
            stay ->
                (stay.since > after && stay.since <= through)
                    || (stay.until >= after && stay.until < through));
  }

  Notice.Shards at(long time) {
    List<Stay> here =
        stays.stream().filter(stay -> stay.since <= time && time <= stay.until).toList();
    return new Notice.Shards(
        "E",
        COUNT,
        here.stream().mapToInt(Stay::shard).toArray(),
        here.stream().mapToLong(Stay::since).toArray());
  }
}
