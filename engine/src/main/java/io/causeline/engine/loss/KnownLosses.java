package io.causeline.engine.loss;

import io.causeline.report.Outage;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** What all views of one {@link Coverage} share, and a checkpoint keeps. */
final class KnownLosses {
  final ClockErrors clocks = new ClockErrors();
  final Ties ties = new Ties();
  final Removals removals = new Removals(ties);
  final Clusters clusters = new Clusters();
  final JournalUse journals = new JournalUse();
  final CrossingUse crossings = new CrossingUse();
  final RecentFates fates = new RecentFates();

  /** The nodes that could use a journal, whatever they have done so far. */
  final IntSet ableToPersist = new IntOpenHashSet(0);

  /** The nodes that may run an incarnation whose start was not recorded under its identity. */
  final IntSet withUnseenStarts = new IntOpenHashSet(0);

  /** Where an event that a rule names may be missing. */
  final NodeLosses lostEvents = new NodeLosses();

  final NodeLosses lostSteps = new NodeLosses();

  /** The nodes of which the last slice lacked a piece. */
  final IntSet lacking = new IntOpenHashSet(0);

  /** The ledger has these, so no checkpoint does. */
  List<Outage> outages = List.of();

  final Intervals unknownCauses = new Intervals();
  final Intervals abandonedEntities = new Intervals();
  final Intervals entitiesWithoutId = new Intervals();

  /** The slices that this partition did not take, and of which it knows nothing at all. */
  final Intervals skipped = new Intervals();

  /** Events that this partition had, and dropped for lack of room. */
  final Intervals forgotten = new Intervals();

  final Map<String, Intervals> forgottenBySlot = new TreeMap<>();
  final Map<String, Intervals> stepsWithoutIdByKind = new TreeMap<>();
  final Map<String, UnreadableKeys> unreadableBySlot = new TreeMap<>();

  /** The first and last time at which entities started or stopped, by the form of their ids. */
  final Map<Long, long[]> idSchemes = new TreeMap<>();

  /** By version, the latest time at which an event may have been read under that plan. */
  final NavigableMap<Integer, Long> planUsedThrough = new TreeMap<>();

  long earliestNewLoss = Long.MAX_VALUE;
  long latestLossStart;

  /** Each event that finds no room adds a span to its slot, just when memory is short. */
  Intervals forgottenOf(String slot) {
    return forgottenBySlot.computeIfAbsent(slot, unused -> new Intervals(8));
  }

  static Intervals of(Map<String, Intervals> losses, String name) {
    return losses.computeIfAbsent(name, unused -> new Intervals());
  }

  private List<Intervals> fleetWide() {
    return List.of(unknownCauses, abandonedEntities, entitiesWithoutId, skipped, forgotten);
  }

  void write(ByteWriter out) {
    clocks.write(out.varint(latestLossStart));
    lostEvents.write(out);
    lostSteps.write(out);
    ties.write(out);
    removals.write(out);
    clusters.write(out);
    journals.write(out);
    crossings.write(out);
    fates.write(out);
    for (IntSet nodes : List.of(lacking, withUnseenStarts, ableToPersist)) {
      out.varint(nodes.size());
      nodes.forEach((int node) -> out.varint(node));
    }
    fleetWide().forEach(losses -> losses.write(out));
    for (Map<String, Intervals> named : List.of(forgottenBySlot, stepsWithoutIdByKind)) {
      out.varint(named.size());
      named.forEach((name, losses) -> losses.write(out.text(name)));
    }
    out.varint(unreadableBySlot.size());
    unreadableBySlot.forEach((slot, keys) -> keys.write(out.text(slot)));
    out.varint(idSchemes.size());
    idSchemes.forEach((scheme, span) -> out.int64(scheme).varint(span[0]).varint(span[1]));
    out.varint(planUsedThrough.size());
    planUsedThrough.forEach((version, through) -> out.varint(version).varint(through));
  }

  void read(ByteReader in) {
    latestLossStart = in.varint();
    clocks.read(in);
    lostEvents.read(in);
    lostSteps.read(in);
    ties.read(in);
    removals.read(in);
    clusters.read(in);
    journals.read(in);
    crossings.read(in);
    fates.read(in);
    for (IntSet nodes : List.of(lacking, withUnseenStarts, ableToPersist)) {
      for (int left = in.count(); left > 0; left--) {
        nodes.add(in.count());
      }
    }
    fleetWide().forEach(losses -> losses.read(in));
    for (int left = in.count(); left > 0; left--) {
      forgottenOf(in.text()).read(in);
    }
    for (int left = in.count(); left > 0; left--) {
      of(stepsWithoutIdByKind, in.text()).read(in);
    }
    for (int left = in.count(); left > 0; left--) {
      unreadableBySlot.computeIfAbsent(in.text(), unused -> new UnreadableKeys()).read(in);
    }
    for (int left = in.count(); left > 0; left--) {
      idSchemes.put(in.int64(), new long[] {in.varint(), in.varint()});
    }
    for (int left = in.count(); left > 0; left--) {
      planUsedThrough.put(in.count(), in.varint());
    }
  }
}
