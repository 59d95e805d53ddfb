package io.causeline.conformance;

import io.causeline.conformance.Recording.Entry;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Role;
import io.causeline.wire.Stamp;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Changes a recording to that of agents which ship a step or a set-up before it has ended. Some
 * steps become tentative, and some are added and withdrawn, of which the ground truth has no trace.
 */
final class SlowSteps {
  private final Recording recording;
  private final Set<Twist> twists;
  private final Dice dice;
  private final int percent;
  private final int longestMillis;

  /** The clock of the first record that names each one. */
  private final Map<Entry, Long> namedAt = new HashMap<>();

  private final Map<Entry, Entry> nexts = new HashMap<>();

  private SlowSteps(Recording recording, Set<Twist> twists, long seed) {
    this.recording = recording;
    this.twists = twists;
    dice = new Dice(seed, "slow steps");
    percent = dice.pick(5, 20, 60);
    // Only the archives still have a step that is so old, but such a case is slow.
    longestMillis = dice.percent(10) ? 140_000 : 20_000;
    for (Entry entry : recording.nodes.stream().flatMap(List::stream).toList()) {
      if (Stamp.isRecord(entry.cause)) {
        namedAt.merge(recording.entry(entry.cause), entry.clock, Math::min);
      }
      if (Stamp.isRecord(entry.previous)) {
        namedAt.merge(recording.entry(entry.previous), entry.clock, Math::min);
        nexts.put(recording.entry(entry.previous), entry);
      }
    }
  }

  static void addTo(Recording recording, Set<Twist> twists, long seed) {
    if (twists.contains(Twist.SLOW_STEPS)) {
      var steps = new SlowSteps(recording, twists, seed);
      List<List<Entry>> changed = new ArrayList<>();
      for (int node = 1; node <= recording.nodes.size(); node++) {
        changed.add(steps.new Node(node).slowDown());
      }
      recording.reorder(changed);
    }
  }

  /** The role of an actor that may yet be of any kind that is not sharded. */
  static Role provisional(Role role) {
    return role.mayBecome(
        Stream.concat(role.kinds().stream(), Stream.of("W", "Hub", "Named")).distinct().toList());
  }

  /**
   * A new record goes to the end of its node's, which gives it an id, and to its place in order.
   */
  private final class Node {
    final int number;
    final List<Entry> byId;
    final List<Entry> inOrder;
    final long end;

    Node(int number) {
      this.number = number;
      byId = recording.nodes.get(number - 1);
      inOrder = new ArrayList<>(byId);
      end = twists.contains(Twist.REMOVED_NODE) ? byId.get(byId.size() - 1).clock : Long.MAX_VALUE;
    }

    List<Entry> slowDown() {
      List<Entry> real = List.copyOf(byId);
      List<Entry> steps = real.stream().filter(entry -> entry.kind == RecordKind.STEP).toList();
      for (Entry entry : real) {
        Entry next = nexts.get(entry);
        Entry last = entry;
        boolean endless = false;
        if (entry.kind == RecordKind.STEP && dice.percent(percent)) {
          entry.kind = RecordKind.TENTATIVE;
          endless = !namedAt.containsKey(entry) && neverEnds();
          last =
              endless
                  ? entry
                  : addOutcome(RecordKind.CONFIRMED, entry, namedAt.getOrDefault(entry, end));
        } else if (entry.kind == RecordKind.START && !Systems.isEntity(entry) && dice.percent(50)) {
          slowDownSetUp(entry);
        }
        boolean idles = next == null ? entry.kind != RecordKind.STOP : next.kind == RecordKind.STEP;
        if (idles && !entry.onStrand && !entry.provisional && !endless && dice.percent(percent)) {
          addWithdrawn(entry, last, next == null ? Math.max(end, last.clock) : next.clock, steps);
        }
      }
      return inOrder;
    }

    private boolean neverEnds() {
      return twists.contains(Twist.ENDLESS_STEPS) && dice.percent(60);
    }

    private void slowDownSetUp(Entry start) {
      List<Entry> setUp = new ArrayList<>();
      Entry after = start;
      for (; after != null && after.kind != RecordKind.STEP; after = nexts.get(after)) {
        after.provisional = true;
        setUp.add(after);
      }
      if (after != null || !neverEnds()) {
        long by = after == null ? end : after.clock;
        setUp.forEach(entry -> addOutcome(RecordKind.CONFIRMED, entry, by));
      }
    }

    /** Its message is one that has been sent by then, and that some actor of the node receives. */
    private void addWithdrawn(Entry previous, Entry after, long by, List<Entry> steps) {
      long clock =
          dice.between(after.clock, Math.min(by, after.clock + dice.pick(1, 30, 900) * 1_000L));
      List<Entry> sent =
          steps.stream()
              .filter(
                  step -> Stamp.isRecord(step.cause) && recording.entry(step.cause).clock < clock)
              // No stamp names a step before its outcome.
              .filter(step -> step.causeIndex == 0 || step.clock < clock)
              .sorted(Comparator.comparingLong(step -> recording.entry(step.cause).clock))
              .toList();
      if (!sent.isEmpty()) {
        Entry like = sent.get(sent.size() - 1 - dice.below(Math.min(4, sent.size())));
        var step =
            new Entry(RecordKind.TENTATIVE, previous.who, previous.step + 1, false, like.shape);
        step.previous = idOf(previous);
        step.cause = like.cause;
        step.causeIndex = like.causeIndex;
        step.values.addAll(like.values);
        add(step, clock, after);
        if (nexts.containsKey(previous) || !neverEnds()) {
          addOutcome(RecordKind.WITHDRAWN, step, by);
        }
      }
    }

    private Entry addOutcome(RecordKind kind, Entry of, long by) {
      int millis =
          twists.contains(Twist.STUCK_STEPS)
              ? dice.pick(700, 8_000, 12_000, longestMillis)
              : dice.pick(1, 150, 700, 3_000, 6_000);
      var outcome = new Entry(kind, of.who, 0, true, null);
      outcome.cause = idOf(of);
      outcome.causeIndex = Stamp.OWN;
      add(outcome, Math.min(by, of.clock + millis * 1_000L), of);
      return outcome;
    }

    private void add(Entry entry, long clock, Entry after) {
      entry.clock = clock;
      byId.add(entry);
      int at = inOrder.indexOf(after) + 1;
      while (at < inOrder.size() && inOrder.get(at).clock < clock) {
        at++;
      }
      inOrder.add(at, entry);
    }

    private long idOf(Entry entry) {
      return Stamp.record(number, byId.indexOf(entry));
    }
  }
}
