package io.causeline.engine.order;

import io.causeline.engine.protocol.Question;
import io.causeline.engine.protocol.Vertex;
import io.causeline.engine.protocol.Walk;
import io.causeline.wire.Slices;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/** Finds what many records set off at once, and takes no further step from there. */
public final class Followers {
  private static final int RECORDS_A_QUESTION = 16;

  private final List<Lookup> lookups = new ArrayList<>();

  /** Asks for all that names one of the records as its cause, within so long of it. */
  public Followers(Graph graph, List<Vertex> byClock, long withinMicros) {
    for (int first = 0, end = 1; first < byClock.size(); end++) {
      if (end == byClock.size()
          || end - first == RECORDS_A_QUESTION
          || byClock.get(end).clock > byClock.get(end - 1).clock + withinMicros) {
        ask(graph, byClock.subList(first, end), withinMicros);
        first = end;
      }
    }
  }

  private void ask(Graph graph, List<Vertex> records, long withinMicros) {
    long from = records.get(0).clock;
    long to = records.get(records.size() - 1).clock + withinMicros;
    long[] subjects = records.stream().flatMapToLong(it -> LongStream.of(it.id, 0)).toArray();
    var question =
        new Question(Question.Kind.FUTURE, Walk.CAUSES, new long[0], subjects, from, to, 0);
    lookups.add(graph.ask(question, graph.firstReaching(from), Slices.of(to)));
  }

  /** It throws while it waits. */
  public List<Vertex> await() {
    return lookups.stream().flatMap(lookup -> lookup.await().records.stream()).toList();
  }
}
