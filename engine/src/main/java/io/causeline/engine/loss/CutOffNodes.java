package io.causeline.engine.loss;

import io.causeline.engine.protocol.Announcement;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntPredicate;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;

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

  /** After time that was not taken, all must be said again. */
  void skip() {
    listeningSince = 0;
  }

  void drop(IntPredicate nodes) {
    absences.keySet().removeIf(nodes);
    words.keySet().removeIf(nodes);
  }

  /**
   * Takes the announcements of the slice that begins at {@code start}, after the ties have.
   *
   * @return the earliest time from which some node has ceased to count as cut off, or {@link
   *     #NEVER}
   */
  long take(
      long start, List<Announcement> announcements, IntPredicate isLive, IntPredicate hasEnded) {
    boolean hasSkipped = listeningSince == 0;
    listeningSince = hasSkipped ? start : listeningSince;
    IntSet silent = noteAnnouncements(start, announcements, isLive);
    long withdrawn = NEVER;
    IntSet returned = new IntOpenHashSet(0);
    for (var each = absences.int2ObjectEntrySet().iterator(); each.hasNext(); ) {
      var entry = each.next();
      int node = entry.getIntKey();
      if (!silent.contains(node) && !hasEnded.test(node)) {
        withdrawn = Math.min(withdrawn, cutOffAt(node));
        words.putIfAbsent(node, IN_TOUCH);
        returned.add(node);
        each.remove();
      }
    }
    if (silent.isEmpty()) {
      return withdrawn;
    }
    withdrawn = Math.min(withdrawn, review(start, silent, hasEnded));
    missPartings(silent, node -> hasSkipped, start);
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
    for (int node : silent) {
      if (concerned.test(node)) {
        Absence absence = absences.get(node);
        absence.lastTouch = Math.max(absence.lastTouch, until);
      }
    }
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
        absences.computeIfAbsent(node, unused -> new Absence(start, announcement.from()));
      }
    }
    for (Announcement announcement : announcements) {
      if (announcement.kind() == Announcement.Kind.PARTED && silent.contains(announcement.node())) {
        Absence absence = absences.get(announcement.node());
        absence.lastTouch = Math.max(absence.lastTouch, announcement.to());
        absence.removed |= announcement.number() != 0;
      }
    }
    return silent;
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
    long withdrawn = NEVER;
    for (int node : silent) {
      Absence absence = absences.get(node);
      long before = cutOffAt(node);
      int group = ties.groupOf(node);
      if (oldestLastWord.getOrDefault(group, NEVER) < absence.since) {
        // A node has ended that may have been in touch with it until then.
        absence.lastTouch = Math.max(absence.lastTouch, start);
      }
      absence.cutOff =
          absence.removed
              && start - listeningSince >= Coverage.TIES_HEAL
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
    }
  }
}
