package io.causeline.recorder.shipper;

import io.causeline.wire.BatchHeader;
import io.causeline.wire.Notice;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The news of peers with no agent in batches that no monitor has confirmed. A hole in the batches
 * tells the monitors what this node lost, but nothing about its peers.
 */
final class UnconfirmedPeers {
  private record Told(long batch, Notice.Peer news) {}

  private final List<Told> all = new ArrayList<>();

  void add(BatchHeader batch) {
    for (Notice notice : batch.notices()) {
      if (notice instanceof Notice.Peer news) {
        all.add(new Told(batch.number(), news));
      }
    }
  }

  /** Once the spool has dropped any of it: the first and the last news of each peer. */
  List<Notice.Peer> takeIfDropped(long acked, long oldestKept) {
    all.removeIf(told -> told.batch <= acked);
    if (all.isEmpty() || all.get(0).batch >= oldestKept) {
      return List.of();
    }
    Map<String, Notice.Peer> first = new LinkedHashMap<>();
    Map<String, Notice.Peer> last = new LinkedHashMap<>();
    for (Told told : all) {
      if (first.putIfAbsent(told.news.name(), told.news) != null) {
        last.put(told.news.name(), told.news);
      }
    }
    clear();
    return Stream.concat(first.values().stream(), last.values().stream()).toList();
  }

  void clear() {
    all.clear();
  }
}
