package io.causeline.engine.loss;

import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntPredicate;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** The times of one partition's losses, by what they can hide. */
final class LossStore {
  /** Each event that finds no room adds a span to its slot, just when memory is short. */
  private static final int SPANS_OF_SLOT_MAX = 8;

  // Each Hidden is in exactly one of these.
  private final Map<Hidden, NodeLosses> byNode = new EnumMap<>(Hidden.class);
  private final Map<Hidden, Map<String, Intervals>> bySubject = new EnumMap<>(Hidden.class);
  private final Map<Hidden, Intervals> fleetWide = new EnumMap<>(Hidden.class);

  /** By {@link Hidden}, for what has no subject: its times on any node. Each trigger reads them. */
  private final Intervals[] anywhere = new Intervals[Hidden.values().length];

  private final NodeLosses events;
  private final NodeLosses steps;
  private final NodeLosses owed;

  LossStore() {
    for (Hidden hidden : Hidden.values()) {
      switch (hidden) {
        case EVENTS, STEPS, OWED, OWED_STEPS, OWED_RECEIVES ->
            byNode.put(hidden, new NodeLosses(hidden));
        case STEP_IDS, STATE_OF_SLOT -> bySubject.put(hidden, new TreeMap<>());
        default -> fleetWide.put(hidden, new Intervals());
      }
      anywhere[hidden.ordinal()] =
          byNode.containsKey(hidden) ? ofNodes(hidden).ofAll : fleetWide.get(hidden);
    }
    events = ofNodes(Hidden.EVENTS);
    steps = ofNodes(Hidden.STEPS);
    owed = ofNodes(Hidden.OWED);
  }

  /** Returns false if it only continues a loss of the same thing, node and subject. */
  boolean add(Loss loss) {
    Hidden hidden = loss.hides();
    if (byNode.containsKey(hidden)) {
      return ofNodes(hidden).add(loss);
    }
    Intervals times = fleetWide.get(hidden);
    return (times != null ? times : ofSubject(hidden, loss.subject())).add(loss.from(), loss.to());
  }

  /** For what has no subject. */
  boolean hide(Hidden hidden, long from, long to) {
    return anywhere[hidden.ordinal()].overlaps(from, to);
  }

  /** For events and steps, which are kept by node. */
  boolean hide(Hidden hidden, long from, long to, IntPredicate nodes) {
    return ofNodes(hidden).overlaps(from, to, nodes);
  }

  boolean hide(Hidden hidden, String subject, long from, long to) {
    Map<String, Intervals> all = subjects(hidden);
    Intervals times = all.isEmpty() ? null : all.get(subject);
    return times != null && times.overlaps(from, to);
  }

  /** For what has no subject. */
  List<Loss> all(Hidden hidden) {
    Intervals times = fleetWide.get(hidden);
    if (times == null) {
      return ofNodes(hidden).all(0, Long.MAX_VALUE);
    }
    List<Loss> losses = new ArrayList<>();
    times.forEach((from, to) -> losses.add(Loss.of(hidden, from, to)));
    return losses;
  }

  boolean namesNode(int node) {
    return byNode.values().stream().anyMatch(losses -> losses.names(node));
  }

  boolean anyIsOfNode() {
    return !events.isEmpty() || !steps.isEmpty() || !owed.isEmpty();
  }

  @Nullable Loss latest(
      Hidden hidden, long from, long to, BiPredicate<Integer, Long> nodeAndStart) {
    return ofNodes(hidden).latest(from, to, nodeAndStart);
  }

  /** Of each node that has such a loss in this time, the last. */
  List<Loss> ofEachNode(Hidden hidden, long from, long to) {
    return ofNodes(hidden).ofEach(from, to);
  }

  NodeLosses ofNodes(Hidden hidden) {
    return Objects.requireNonNull(byNode.get(hidden));
  }

  private Map<String, Intervals> subjects(Hidden hidden) {
    return Objects.requireNonNull(bySubject.get(hidden));
  }

  private Intervals ofSubject(Hidden hidden, String subject) {
    return subjects(hidden)
        .computeIfAbsent(
            subject,
            unused ->
                hidden == Hidden.STATE_OF_SLOT
                    ? new Intervals(SPANS_OF_SLOT_MAX)
                    : new Intervals());
  }

  void write(ByteWriter out) {
    byNode.values().forEach(losses -> losses.write(out));
    fleetWide.values().forEach(times -> times.write(out));
    for (Map<String, Intervals> subjects : bySubject.values()) {
      out.varint(subjects.size());
      subjects.forEach((subject, times) -> times.write(out.text(subject)));
    }
  }

  void read(ByteReader in) {
    byNode.values().forEach(losses -> losses.read(in));
    fleetWide.values().forEach(times -> times.read(in));
    for (Hidden hidden : bySubject.keySet()) {
      for (int left = in.count(); left > 0; left--) {
        ofSubject(hidden, in.text()).read(in);
      }
    }
  }
}
