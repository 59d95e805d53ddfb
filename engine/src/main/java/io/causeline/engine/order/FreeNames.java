package io.causeline.engine.order;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import io.causeline.engine.plan.Answer;
import io.causeline.engine.protocol.NameRecord;
import io.causeline.engine.protocol.NameRecord.Name;
import io.causeline.engine.protocol.Vertex;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Leads from the ends of actors to those who found their names free, and back. An agent names such
 * an end itself if it can. It cannot for a wildcard, or once it has forgotten the name.
 */
final class FreeNames {
  /** A wildcard under a busy parent can stand for any number of ends. */
  private static final int RECORDS_MAX = 50_000;

  private static final int WORK_PER_NAME = 2;

  private record Comparison(long key, Name name) {}

  /** A record, with its {@link NameRecord#until} if it is a finder. */
  private record Side(Vertex record, long until) {
    Side(Vertex record) {
      this(record, record.type.freesName() ? 0 : NameRecord.until(record));
    }

    boolean isInTimeWith(Side other) {
      return record.type.freesName()
          ? NameRecord.isInTime(record, other.record, other.until)
          : NameRecord.isInTime(other.record, record, until);
    }
  }

  /** The records whose names fit another, and those whose names may, by name. */
  private record Fitting(List<List<Side>> sure, List<List<Side>> unsure) {}

  private final Graph graph;
  private final KeyedRecords records;

  // What has been worked out for the time that was asked about last.
  private long from;
  private long to;
  private final Map<Long, Map<Name, List<Side>>> byName = new HashMap<>();
  private final Map<Comparison, Fitting> compared = new HashMap<>();

  FreeNames(Graph graph) {
    this.graph = graph;
    records = new KeyedRecords(graph, RECORDS_MAX);
  }

  /** Asks at once what {@link #across} needs for all these. Returns whether it is here. */
  boolean want(Stream<Vertex> edges, long from, long to) {
    return records.want(edges.flatMapToLong(NameRecord::keysOfOthers), from, to);
  }

  boolean isHere(Vertex edge, long from, long to) {
    return NameRecord.keysOfOthers(edge).allMatch(key -> records.isHere(key, from, to));
  }

  /** It throws while it waits. */
  HandOffs.Crossing across(Vertex edge, long from, long to) {
    List<Vertex> others = new ArrayList<>();
    boolean unsure = false;
    boolean partial = false;
    if (from != this.from || to != this.to) {
      this.from = from;
      this.to = to;
      byName.clear();
      compared.clear();
    }
    Side own = new Side(edge);
    for (long key : NameRecord.keysOfOthers(edge).toArray()) {
      partial |= records.isPartial(key, from, to);
      Fitting fitting =
          compared.computeIfAbsent(
              new Comparison(key, Name.of(edge)), it -> compare(it, edge.type.freesName()));
      others.addAll(inTimeWith(own, fitting.sure));
      unsure |= !inTimeWith(own, fitting.unsure).isEmpty();
    }
    return new HandOffs.Crossing(others, unsure, partial);
  }

  private Fitting compare(Comparison comparison, boolean isFreed) {
    Map<Name, List<Side>> all = byName.computeIfAbsent(comparison.key, this::group);
    graph.spendOnPairs((long) WORK_PER_NAME * all.size());
    Fitting fitting = new Fitting(new ArrayList<>(), new ArrayList<>());
    all.forEach(
        (name, sides) -> {
          Answer fit =
              isFreed
                  ? NameRecord.fit(comparison.name, name)
                  : NameRecord.fit(name, comparison.name);
          if (fit != Answer.NO) {
            (fit == Answer.YES ? fitting.sure : fitting.unsure).add(sides);
          }
        });
    return fitting;
  }

  private Map<Name, List<Side>> group(long key) {
    List<Vertex> all = records.around(key, from, to);
    graph.spendOnPairs((long) WORK_PER_NAME * all.size());
    return all.stream()
        .filter(record -> record.clock >= from && record.clock <= to)
        .collect(groupingBy(Name::of, LinkedHashMap::new, mapping(Side::new, toList())));
  }

  private List<Vertex> inTimeWith(Side own, List<List<Side>> candidates) {
    graph.spendOnPairs(candidates.stream().mapToLong(List::size).sum());
    return candidates.stream()
        .flatMap(List::stream)
        .filter(own::isInTimeWith)
        .map(Side::record)
        .sorted(Vertex.BY_CLOCK)
        .toList();
  }
}
