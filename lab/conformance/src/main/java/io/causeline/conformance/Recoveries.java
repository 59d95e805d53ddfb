package io.causeline.conformance;

import io.causeline.conformance.Recording.Entry;
import io.causeline.wire.Mark;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Shape;
import io.causeline.wire.Stamp;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Lets a recording's entities recover from the journal of {@link Crossings}. One recovers what a
 * namesake wrote that has stopped, or what a JVM with no agent did. So the ground truth gains no
 * order.
 */
final class Recoveries {
  /** Below the positions of {@link Crossings}. */
  private static final long FIRST_STATE = -(1L << 40);

  private static final long AGE_MILLIS = 100;

  private final Recording recording;
  private final Dice dice;
  private final int foreignPercent;
  private final List<List<Entry>> inOrder = new ArrayList<>();
  private final Map<Entry, Entry> nexts = new HashMap<>();
  private final Shape recovered = Mark.RECOVERED.newShape();

  /** Each incarnation's latest write, and the one that each id has stopped with. */
  private final Map<Recording.Who, Entry> written = new HashMap<>();

  private final Map<Object, Left> left = new HashMap<>();
  private long states = FIRST_STATE;

  private record Left(Entry write, long clock) {}

  private record Placed(int node, Entry entry) {}

  private Recoveries(Recording recording, long seed) {
    this.recording = recording;
    dice = new Dice(seed, "recoveries");
    foreignPercent = dice.pick(0, 10, 50);
    for (List<Entry> entries : recording.nodes) {
      inOrder.add(new ArrayList<>(entries));
      entries.stream()
          .filter(entry -> Stamp.isRecord(entry.previous))
          .forEach(entry -> nexts.put(recording.entry(entry.previous), entry));
    }
  }

  static void addTo(Recording recording, Set<Twist> twists, long seed) {
    if (twists.contains(Twist.RECOVERIES)) {
      var recoveries = new Recoveries(recording, seed);
      // The other service's namesakes have a journal of their own.
      int nodes = recording.nodes.size() - (twists.contains(Twist.OTHER_SERVICE) ? 1 : 0);
      IntStream.range(0, nodes)
          .boxed()
          .flatMap(node -> recording.nodes.get(node).stream().map(it -> new Placed(node, it)))
          .filter(it -> Systems.isEntity(it.entry) && !it.entry.onStrand)
          .sorted(Comparator.comparingLong(it -> it.entry.clock))
          .toList()
          .forEach(recoveries::take);
      recording.reorder(recoveries.inOrder);
    }
  }

  private void take(Placed placed) {
    Entry entry = placed.entry;
    if (entry.kind == RecordKind.START) {
      Left earlier = left.get(entry.who.id());
      if (dice.percent(foreignPercent)) {
        recover(placed, List.of(--states, states));
      } else if (earlier != null && earlier.clock < entry.clock) {
        recover(placed, earlier.write.values.subList(0, 2));
      }
    } else if (entry.kind == RecordKind.STOP) {
      Entry write = written.get(entry.who);
      if (write != null) {
        left.put(entry.who.id(), new Left(write, entry.clock));
      }
    } else if (entry.shape != null && entry.shape.mark().writesJournal()) {
      written.put(entry.who, entry);
    }
  }

  private void recover(Placed last, List<?> stateAndWriter) {
    List<Entry> byId = recording.nodes.get(last.node);
    var added = new Entry(RecordKind.ASIDE, last.entry.who, last.entry.step, false, recovered);
    added.values.addAll(stateAndWriter);
    added.values.add(AGE_MILLIS);
    added.clock = last.entry.clock;
    added.previous = Stamp.record(last.node + 1, byId.indexOf(last.entry));
    added.cause = added.previous;
    added.causeIndex = Stamp.OWN;
    Entry next = nexts.get(last.entry);
    if (next != null) {
      next.previous = Stamp.record(last.node + 1, byId.size());
    }
    byId.add(added);
    List<Entry> entries = inOrder.get(last.node);
    entries.add(entries.indexOf(last.entry) + 1, added);
  }
}
