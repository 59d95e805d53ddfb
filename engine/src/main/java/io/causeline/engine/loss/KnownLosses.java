package io.causeline.engine.loss;

import io.causeline.report.Outage;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.NodeRanges;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** What all views of one {@link Coverage} share, and a checkpoint keeps. */
final class KnownLosses {
  final LossStore losses = new LossStore();
  final ClockErrors clocks = new ClockErrors();
  final NodeClocks nodeClocks = new NodeClocks(clocks);
  final Standstills standstills = new Standstills();
  final TiedNodes ties = new TiedNodes();
  final CutOffNodes cutOffNodes = new CutOffNodes(ties);
  final Clusters clusters = new Clusters();
  final JournalUse journals = new JournalUse();
  final CrossingUse crossings = new CrossingUse();
  final RecentFates fates = new RecentFates();

  /** The nodes that could use a journal, whatever they have done so far. */
  final IntSet ableToPersist = new IntOpenHashSet(0);

  /** The nodes that may run an incarnation whose start was not recorded under its identity. */
  final IntSet withUnseenStarts = new IntOpenHashSet(0);

  /** The nodes that the last slice lacked altogether. A checkpoint has them among the next. */
  NodeRanges silent = NodeRanges.NONE;

  /** The other nodes of which it lacked a piece. */
  final IntSet lacking = new IntOpenHashSet(0);

  /** The ledger has these, so no checkpoint does. */
  List<Outage> outages = List.of();

  boolean doubtsUnheardRaces;

  /** Nor each node's service, which is null where it is unknown. */
  IntFunction<@Nullable String> services = node -> null;

  final Map<String, UnreadableKeys> unreadableBySlot = new TreeMap<>();

  /** The first and last time at which entities started or stopped, by the form of their ids. */
  final Map<Long, long[]> idSchemes = new TreeMap<>();

  /** By version, the latest time at which an event may have been read under that plan. */
  final NavigableMap<Integer, Long> planUsedThrough = new TreeMap<>();

  long earliestNewLoss = Long.MAX_VALUE;
  long latestLossStart;

  /** Whether a new write calls for a look at the open matches. After a restore all get one. */
  boolean awaitsWrites;

  void write(ByteWriter out) {
    clocks.write(out.varint(latestLossStart));
    nodeClocks.write(out);
    losses.write(out);
    ties.write(out);
    cutOffNodes.write(out);
    clusters.write(out);
    journals.write(out);
    crossings.write(out);
    fates.write(out);
    IntSet allLacking = new IntOpenHashSet(lacking);
    silent.ids().forEach(allLacking::add);
    for (IntSet nodes : List.of(allLacking, withUnseenStarts, ableToPersist)) {
      out.varint(nodes.size());
      nodes.forEach((int node) -> out.varint(node));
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
    nodeClocks.read(in);
    losses.read(in);
    ties.read(in);
    cutOffNodes.read(in);
    clusters.read(in);
    journals.read(in);
    crossings.read(in);
    fates.read(in);
    for (IntSet nodes : List.of(lacking, withUnseenStarts, ableToPersist)) {
      for (int left = in.count(); left > 0; left--) {
        nodes.add(in.count());
      }
    }
    readPlansAndKeys(in);
  }

  /** {@link OldLosses} shares this part. */
  void readPlansAndKeys(ByteReader in) {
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

  /** What only rules for some services need. */
  void writeForScopes(ByteWriter out) {
    ties.writeAssociations(out);
    journals.unmonitored.write(out);
  }

  void readForScopes(ByteReader in) {
    ties.readAssociations(in);
    journals.unmonitored = new UnmonitoredWrites();
    journals.unmonitored.read(in);
  }
}
