package io.causeline.engine.order;

import io.causeline.engine.plan.Answer;
import io.causeline.engine.protocol.NameRecord;
import io.causeline.engine.protocol.Vertex;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Leads from the ends of actors to those who found their names free, and back. An agent names such
 * an end itself if it can. It cannot for a wildcard, or once it has forgotten the name.
 */
final class FreeNames {
  /** A wildcard under a busy parent can stand for any number of ends. */
  private static final int RECORDS_MAX = 50_000;

  private final KeyedRecords records;

  FreeNames(Graph graph) {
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
    for (long key : NameRecord.keysOfOthers(edge).toArray()) {
      partial |= records.isPartial(key, from, to);
      for (Vertex other : records.around(key, from, to)) {
        if (other.clock >= from && other.clock <= to) {
          Answer fit =
              edge.type.freesName() ? NameRecord.fit(edge, other) : NameRecord.fit(other, edge);
          unsure |= fit == Answer.UNKNOWN;
          if (fit == Answer.YES) {
            others.add(other);
          }
        }
      }
    }
    return new HandOffs.Crossing(others, unsure, partial);
  }
}
