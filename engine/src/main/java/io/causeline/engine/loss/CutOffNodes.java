package io.causeline.engine.loss;

import io.causeline.engine.protocol.Announcement;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.NodeRanges;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntPredicate;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Which silent nodes are cut off. Such a node may run on, but its cluster has removed it, and each
 * heard node of its group has since said that it is associated with no silent one.
 *
 * <p>Other silent nodes need not say so. An order that passes through one is in doubt by that one's
 * own loss. A node whose batch has come, with all its records lost, is still silent.
 */
final class CutOffNodes {
  static final long NEVER = Long.MAX_VALUE;

  /** In place of the time of a node's word: it may be associated with a silent node. */
  private static final long IN_TOUCH = 0;

  private final TiedNodes ties;
  private final Int2ObjectMap<Absence> absences = new Int2ObjectOpenHashMap<>(0);

  /** For each heard node, the slice in which it last said that it has no silent peer. */
  private final Int2LongMap words = new Int2LongOpenHashMap(0);

  /** Every slice from this time on has been taken. It is 0 before the first. */
  private long listeningSince;

  /** The silent nodes that slices no longer announce. Few slices change anything for them. */
  private NodeRanges lasting = NodeRanges.NONE;

  /** The other nodes with an absence. */
  private final IntSet announced = new IntOpenHashSet(0);

  private long lastingSince;
  private NodeRanges lastRemoved = NodeRanges.NONE;

  /** What the {@link #lasting} were last reviewed by; null if they must be again. */
  private @Nullable Grounds reviewedBy;

  /** {@code oldWords} has those of a group that are older than some lasting absence. */
  private record Grounds(Int2LongMap oldWords, long ties, boolean hasListenedLong) {}

  private static final class Absence {
    /** The start of the first slice that lacked the node. */
    final long since;

    /** No record of the node has been seen, and no message has passed, after this time. */
    long lastTouch;

    boolean removed;
    boolean cutOff;

    Absence(long since, long lastTouch) {
      this.since = since;
      this.lastTouch = lastTouch;
    }
  }

  CutOffNodes(TiedNodes ties) {
    this.ties = ties;
  }

  long cutOffAt(int node) {
    Absence absence = absences.get(node);
    return absence != null && absence.cutOff ? absence.lastTouch : NEVER;
  }

  /** Call it once a slice has announced a hole for each of these nodes. */
  void setLasting(NodeRanges nodes) {
    lasting.ids().forEach(announced::add);
    announced.removeIf(nodes::contains);
    lasting = nodes;
    lastingSince = nodes.ids().mapToLong(node -> absences.get(node).since).max().orElse(0);
    lastRemoved = NodeRanges.NONE;
    reviewedBy = null;
  }

  /** After time that was not taken, all must be said again. */
  void skip() {
    listeningSince = 0;
  }

  void drop(IntPredicate nodes) {
    absences.keySet().removeIf(nodes);
    announced.removeIf(nodes);
    words.keySet().removeIf(nodes);
  }

  /**
   * Takes the announcements of the slice that begins at {@code start}, after the ties have.
   *
   * @param removed further nodes of which the slice says that their cluster has removed them
   * @return the earliest time from which some node has ceased to count as cut off, or {@link
   *     #NEVER}
   */
  long take(
      long start,
      List<Announcement> announcements,
      NodeRanges removed,
      IntPredicate isLive,
      IntPredicate hasEnded) {
    boolean hasSkipped = listeningSince == 0;
    listeningSince = hasSkipped ? start : listeningSince;
    IntSet silent = noteAnnouncements(start, announcements, isLive);
    if (!removed.isEmpty() && !removed.equals(lastRemoved)) {
      lastRemoved = removed;
      removed.ids().forEach(node -> notePartingFrom(node, 0, /* isRemoved= */ true, silent));
    }
    long withdrawn = NEVER;
    IntSet returned = new IntOpenHashSet(0);
    for (var each = announced.iterator(); each.hasNext(); ) {
      int node = each.nextInt();
      if (!silent.contains(node) && !hasEnded.test(node)) {
        withdrawn = Math.min(withdrawn, cutOffAt(node));
        words.putIfAbsent(node, IN_TOUCH);
        returned.add(node);
        absences.remove(node);
        each.remove();
      }
    }
    if (silent.isEmpty() && lasting.isEmpty()) {
      return withdrawn;
    }
    withdrawn = Math.min(withdrawn, review(start, silent, hasEnded));
    if (hasSkipped) {
      missPartings(silent, node -> true, start);
    }
    returned.forEach((int node) -> missPartings(silent, ofGroup(node), start));
    for (Announcement hole : announcements) {
      if (hole.kind() == Announcement.Kind.MISSING_PIECES && !silent.contains(hole.node())) {
        missPartings(silent, ofGroup(hole.node()), hole.to());
      }
    }
    return withdrawn;
  }

  /** A summary does not say when a node parted, so one that was not heard may have until now. */
  private void missPartings(IntSet silent, IntPredicate concerned, long until) {
    IntStream.concat(silent.intStream(), lasting.ids())
        .filter(concerned)
        .mapToObj(absences::get)
        .forEach(absence -> absence.lastTouch = Math.max(absence.lastTouch, until));
  }

  private IntPredicate ofGroup(int node) {
    return other -> ties.groupOf(other) == ties.groupOf(node);
  }

  /** Returns the nodes that are silent in this slice. */
  private IntSet noteAnnouncements(
      long start, List<Announcement> announcements, IntPredicate isLive) {
    IntSet silent = new IntOpenHashSet(0);
    for (Announcement announcement : announcements) {
      if (announcement.kind() == Announcement.Kind.TIES_SAID) {
        words.put(announcement.node(), announcement.number() == 0 ? start : IN_TOUCH);
      } else if (announcement.kind() == Announcement.Kind.IN_TOUCH) {
        words.put(announcement.node(), IN_TOUCH);
      }
    }
    for (Announcement announcement : announcements) {
      int node = announcement.node();
      if (announcement.kind() == Announcement.Kind.MISSING_PIECES && isLive.test(node)) {
        words.put(node, IN_TOUCH);
      } else if (announcement.kind() == Announcement.Kind.MISSING_PIECES
          || announcement.kind() == Announcement.Kind.ABSENT) {
        silent.add(node);
        words.remove(node);
        announced.add(node);
        absences.computeIfAbsent(node, unused -> new Absence(start, announcement.from()));
      }
    }
    for (Announcement announcement : announcements) {
      if (announcement.kind() == Announcement.Kind.PARTED) {
        notePartingFrom(announcement.node(), announcement.to(), announcement.number() != 0, silent);
      }
    }
    return silent;
  }

  private void notePartingFrom(int node, long by, boolean isRemoved, IntSet silent) {
    if (silent.contains(node) || lasting.contains(node)) {
      Absence absence = absences.get(node);
      reviewedBy = isRemoved && !absence.removed ? null : reviewedBy;
      absence.lastTouch = Math.max(absence.lastTouch, by);
      absence.removed |= isRemoved;
    }
  }

  private long review(long start, IntSet silent, IntPredicate hasEnded) {
    Int2LongMap oldestWord = new Int2LongOpenHashMap();
    Int2LongMap oldestLastWord = new Int2LongOpenHashMap();
    for (var each = words.int2LongEntrySet().iterator(); each.hasNext(); ) {
      var word = each.next();
      boolean last = hasEnded.test(word.getIntKey());
      (last ? oldestLastWord : oldestWord)
          .mergeLong(ties.groupOf(word.getIntKey()), word.getLongValue(), Math::min);
      if (last) {
        each.remove();
      }
    }
    boolean hasListenedLong = start - listeningSince >= Coverage.TIES_HEAL;
    var grounds = new Grounds(new Int2LongOpenHashMap(oldestWord), ties.changes(), hasListenedLong);
    grounds.oldWords.values().removeIf(word -> word >= lastingSince);
    IntList due = new IntArrayList(silent);
    if (!grounds.equals(reviewedBy) || !oldestLastWord.isEmpty()) {
      reviewedBy = grounds;
      lasting.ids().forEach(due::add);
    }
    long withdrawn = NEVER;
    for (int node : due) {
      Absence absence = absences.get(node);
      long before = cutOffAt(node);
      int group = ties.groupOf(node);
      if (oldestLastWord.getOrDefault(group, NEVER) < absence.since) {
        // A node has ended that may have been in touch with it until then.
        absence.lastTouch = Math.max(absence.lastTouch, start);
      }
      absence.cutOff =
          absence.removed
              && hasListenedLong
              && oldestWord.getOrDefault(group, NEVER) >= absence.since;
      withdrawn = cutOffAt(node) > before ? Math.min(withdrawn, before) : withdrawn;
    }
    return withdrawn;
  }

  void write(ByteWriter out) {
    out.varint(listeningSince).varint(words.size());
    words.forEach((node, word) -> out.varint(node).varint(word));
    out.varint(absences.size());
    absences.forEach(
        (node, absence) -> {
          out.varint(node).varint(absence.since).varint(absence.lastTouch);
          out.int8(absence.removed ? 1 : 0).int8(absence.cutOff ? 1 : 0);
        });
  }

  void read(ByteReader in) {
    listeningSince = in.varint();
    for (int left = in.count(); left > 0; left--) {
      words.put(in.count(), in.varint());
    }
    for (int left = in.count(); left > 0; left--) {
      int node = in.count();
      Absence absence = new Absence(in.varint(), in.varint());
      absence.removed = in.int8() != 0;
      absence.cutOff = in.int8() != 0;
      absences.put(node, absence);
      announced.add(node);
    }
  }
}
