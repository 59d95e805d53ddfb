package io.causeline.agent;

import io.causeline.recorder.doubles.Transcript.Entry;
import io.causeline.wire.Mark;
import io.causeline.wire.RecordKind;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A run's records, in which each read is linked to the write of its position and proof. */
final class Positions {
  private final Records records;
  private final Map<Long, Entry> byId = new HashMap<>();
  private final Map<List<?>, Long> writes = new HashMap<>();

  Positions(Records records) {
    this.records = records;
    for (Entry entry : records.all()) {
      byId.put(entry.id(), entry);
      if (markOf(entry) == Mark.PLACED) {
        writes.put(values(entry, "position", "proof", "producer", "topicId"), entry.cause());
      } else if (markOf(entry).writesJournal()) {
        writes.put(values(entry, "state", "writer"), entry.id());
      }
    }
    writes.remove(List.of(0L, 0L));
    writes.remove(List.of(0L, 0L, 0L, 0L));
  }

  static Mark markOf(Entry entry) {
    return entry.shape() == null ? Mark.NONE : entry.shape().mark();
  }

  static List<@Nullable Object> values(Entry entry, String... fields) {
    return Arrays.stream(fields).<@Nullable Object>map(entry.fields()::get).toList();
  }

  List<Entry> marked(Mark mark) {
    return records.all().stream().filter(entry -> markOf(entry) == mark).toList();
  }

  /** All that comes before the step of the errand with this id. */
  List<Entry> before(String errand) {
    Entry step =
        records.of(RecordKind.STEP).stream()
            .filter(entry -> errand.equals(entry.fields().get("id")))
            .findFirst()
            .orElseThrow(() -> new AssertionError("no step for " + errand));
    Set<Long> seen = new HashSet<>();
    ArrayDeque<Long> next = new ArrayDeque<>(List.of(step.cause()));
    while (!next.isEmpty()) {
      Entry at = byId.get(next.pop());
      if (at != null && seen.add(at.id())) {
        next.addAll(List.of(at.previous(), at.cause()));
        if (at.message().equals("(read)")) {
          next.add(writes.getOrDefault(values(at, "position", "proof"), 0L));
          next.add(writes.getOrDefault(values(at, "position", "proof", "producer", "topicId"), 0L));
        }
      }
    }
    return records.all().stream().filter(entry -> seen.contains(entry.id())).toList();
  }
}
