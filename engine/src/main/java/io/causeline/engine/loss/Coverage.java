package io.causeline.engine.loss;

import io.causeline.engine.host.Timing;
import io.causeline.engine.plan.Check;
import io.causeline.engine.plan.Slot;
import io.causeline.engine.protocol.Announcement;
import io.causeline.engine.protocol.Channels;
import io.causeline.engine.protocol.Groups;
import io.causeline.report.Outage;
import io.causeline.rules.Clause;
import io.causeline.rules.Relation;
import io.causeline.rules.Services;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.Homes;
import io.causeline.wire.Keys;
import io.causeline.wire.NodeRanges;
import io.causeline.wire.Notice;
import io.causeline.wire.Shape;
import io.causeline.wire.Slices;
import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.ints.IntPredicate;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The losses that one partition has met. Each is widened by the clocks' error. A view of them
 * {@link #seenFrom} one node leaves out those of nodes that no order can have joined to it, and
 * those that a removed node has had since it was cut off. A view for some services also leaves out
 * the other services' nodes that no association joins to it: see {@link #ignoresLossSince}.
 */
public final class Coverage {
  /** In place of a node: every loss counts. */
  public static final int EVERYWHERE = -1;

  /** So long after a loss, what it hid of a node's ties has been said again. */
  static final long TIES_HEAL = Notice.Ties.REPEAT_MICROS + Slices.MICROS;

  /** The error of a clock whose records are lost is not known. */
  private static final long LOST_CLOCKS_REACH = 2 * Timing.CLOCK_ERROR_MAX + Slices.MICROS;

  /** In place of a slot's name: see {@link #forgetOldRow}. */
  private static final String OLD_ROWS = "(old rows)";

  public final ClockErrors clocks;
  public final NodeClocks nodeClocks;
  public final Standstills standstills;

  private final KnownLosses known;
  private final int viewer;
  private final Services services;

  public Coverage() {
    this(new KnownLosses(), EVERYWHERE, Services.ALL);
  }

  private Coverage(KnownLosses known, int viewer, Services services) {
    this.services = services;
    this.known = known;
    this.viewer = viewer;
    clocks = known.clocks;
    nodeClocks = known.nodeClocks;
    standstills = known.standstills;
  }

  /** Takes what a slice's outline says. */
  public void add(Announcement announcement) {
    long from = announcement.from();
    long to = announcement.to();
    Loss.of(announcement).forEach(this::addLoss);
    switch (announcement.kind()) {
      case TIES_SAID -> known.ties.noteSpoken(announcement.node());
      case TIED -> noteTie(known.ties.tie(announcement.node(), (int) announcement.number()), from);
      case HOSTS -> noteTie(known.ties.noteHost(announcement.node()), from);
      case CLUSTER -> {
        long system = Clusters.system(announcement.node(), (int) announcement.number());
        announcement.key().forEach(member -> known.clusters.note(system, Keys.code(member)));
      }
      case CAN_PERSIST -> known.ableToPersist.add(announcement.node());
      case STATES_REACHED -> known.journals.addReached(announcement);
      case STATES_RECOVERED -> {
        known.crossings.add(announcement);
        noteUnmonitoredWrite(announcement.node(), known.journals.addRecovered(announcement));
      }
      case CHANNEL_WRITTEN, POSITION_SCHEME -> noteWritten(announcement);
      case CHANNEL_READ, CHANNEL_EXITED, WRITES_OPENED, WRITES_SETTLED ->
          known.crossings.add(announcement);
      case UNSEEN_START -> known.withUnseenStarts.add(announcement.node());
      case ID_SCHEME -> {
        long[] span =
            known.idSchemes.computeIfAbsent(announcement.number(), unused -> new long[] {from, to});
        span[0] = Math.min(span[0], from);
        span[1] = Math.max(span[1], to);
      }
      case ID_SCHEME_IN_USE -> prolongIdScheme(announcement.number(), to);
      case STANDSTILL -> {
        long skew = clocks.skewSince(from);
        standstills.add(Math.max(0, from - skew), to + skew, announcement.number());
      }
      case PLAN_USED -> notePlanUsed(announcement);
      case UNREADABLE_KEY, UNRECORDED -> {
        long skew = clocks.skewSince(from);
        String slot = announcement.subject();
        boolean isUnrecorded = announcement.kind() == Announcement.Kind.UNRECORDED;
        long start = Math.max(0, from - skew);
        if (isUnrecorded && announcement.number() != 0) {
          unreadable(slot).add(List.of(), start, Clause.FOREVER);
          unreadable(Shape.unrecorded(slot)).add(List.of(), start, Clause.FOREVER);
        } else {
          unreadable(isUnrecorded ? Shape.unrecorded(slot) : slot)
              .add(announcement.key(), start, to + skew);
        }
        noteNewLoss(from);
      }
      default -> {}
    }
  }

  private UnreadableKeys unreadable(String slot) {
    return known.unreadableBySlot.computeIfAbsent(slot, unused -> new UnreadableKeys());
  }

  /** A write may join open matches to a lost node that is otherwise unrelated. */
  private void noteWritten(Announcement written) {
    if (known.awaitsWrites) {
      known.awaitsWrites = false;
      noteNewLoss(written.from());
    }
    known.crossings.add(written);
  }

  /** Has the open matches looked at again once something is written after this time. */
  public void awaitWritesAfter(long time) {
    known.awaitsWrites = true;
    if (known.crossings.wasAnyWritten(time + 1, Long.MAX_VALUE)) {
      noteNewLoss(time + 1);
    }
  }

  public CrossingUse crossings() {
    return known.crossings;
  }

  /**
   * How long before a {@code persists} of this time, or later, a query or a recovery may have read
   * its event. The read itself may be lost.
   */
  public long readEarlyBy(long time) {
    return readEarlyBy(time, known.crossings.writtenEarlierBy(time));
  }

  /**
   * How long before one {@code persists} its write may have begun. Its confirmation is recorded
   * right after it, so a write that is still open later is another's, unless that was lost.
   *
   * @param judgedAt no verdict rests on the answer before this time
   */
  public long writtenEarlierBy(long record, long clock, long judgedAt) {
    long confirmedBy = clock + Timing.RETRY;
    return judgedAt >= confirmedBy && !hasLost(Stamp.node(record), clock, confirmedBy)
        ? known.crossings.confirmedWithin(clock)
        : known.crossings.writtenEarlierBy(clock);
  }

  /** As {@link #readEarlyBy(long)}, if the write began at most {@code longest} before. */
  public long readEarlyBy(long time, long longest) {
    long from = time - longest - clocks.skewSince(time - longest);
    boolean may =
        longest != 0
            && (known.crossings.wasRead(Channels.JOURNAL, from, Long.MAX_VALUE)
                || known.crossings.mayHaveRecovered(from)
                || mayLackRead(from, time));
    return may ? longest : 0;
  }

  /** Whether a crossing may have been read in this time, unknown to {@link #crossings}. */
  public boolean mayLackRead(long from, long to) {
    return anyNodeLacksRecords(from, to) || lacksState(from, to);
  }

  /** Whether a path within this time may take a crossing. */
  public boolean mayCross(long from, long to) {
    return known.crossings.wasAnyRead(from, to)
        && (known.crossings.mayJoin(from, to) || anyNodeLacksRecords(from, to));
  }

  /** Whether any node may have read a crossing up to this time. */
  public boolean mayHaveReadBy(long time) {
    return known.crossings.wasAnyRead(0, time);
  }

  /** A crossing joins nodes that are not tied, so this takes no view. */
  public boolean anyNodeLacksRecords(long from, long to) {
    return known.losses.hide(Hidden.EVENTS, from, to)
        || mayHaveRunUnheard(from, to)
        || known.losses.hide(Hidden.STEPS, from, to)
        || known.losses.hide(Hidden.OWED, from, to)
        || known.losses.hide(Hidden.SLICES, from, to);
  }

  /** Whether a write of this time may not be found by its position. */
  public boolean mayLackWrite(long from, long to) {
    return anyNodeLacksRecords(from, to) || lacksState(from, to) || idsHideHandOff(from, to);
  }

  /** Whether any node may have lost an event of a slot, which a crossing could order with any. */
  public boolean anyNodeLostEvents(Slot slot, long from, long to) {
    return hidesEvents(slot, EVERYWHERE, from, to) || mayHaveRunUnheard(from, to);
  }

  private boolean hidesEvents(Slot slot, int seer, long from, long to) {
    return hidesEvents(Hidden.EVENTS, slot, seer, from, to)
        || (slot.mayBeOwed && hidesEvents(Hidden.OWED, slot, seer, from, to))
        || (slot.namesReceives && hidesEvents(Hidden.OWED_RECEIVES, slot, seer, from, to));
  }

  /** No event of another service is the slot's, however its node is joined to the seer. */
  private boolean hidesEvents(Hidden hidden, Slot slot, int seer, long from, long to) {
    if (!known.losses.hide(hidden, from, to)) {
      return false;
    }
    Services wanted = slot.selector.services();
    IntPredicate isOwn = node -> wanted.isAll() || wanted.include(known.services.apply(node));
    return seer == EVERYWHERE
        ? wanted.isAll() || known.losses.hide(hidden, from, to, isOwn)
        : known.losses.hide(hidden, from, to, isOwn.and(seenFrom(seer).countingSince(from)));
  }

  /** A JVM may have run and ended unheard in an outage. */
  private boolean mayHaveRunUnheard(long from, long to) {
    return !known.outages.isEmpty()
        && known.outages.stream().anyMatch(it -> !it.endsPeer() && it.overlaps(from, to));
  }

  /** Whether an open write's position or confirmation is worth waiting for. */
  public boolean awaitsWrite(long record, long clock, long frontier) {
    return clock > frontier - Timing.WRITE_AWAITED && !hasLost(Stamp.node(record), clock, frontier);
  }

  /** An idle node shows only later that it was behind the rules, when matches are open already. */
  private void notePlanUsed(Announcement used) {
    int version = (int) used.number();
    long before = known.planUsedThrough.getOrDefault(version, 0L);
    known.planUsedThrough.put(version, Math.max(before, used.to()));
    if (used.node() != 0 && Slices.of(used.to()) > Slices.of(before) + 1) {
      noteNewLoss(used.from());
    }
  }

  /**
   * Takes all the announcements of the slice that begins at {@code start}, after {@link #add} has.
   */
  public void followRemovals(
      long start,
      List<Announcement> announcements,
      NodeRanges removed,
      IntPredicate isLive,
      IntPredicate hasEnded) {
    long withdrawn = known.cutOffNodes.take(start, announcements, removed, isLive, hasEnded);
    if (withdrawn != CutOffNodes.NEVER) {
      noteNewLoss(withdrawn);
    }
  }

  /**
   * The time since which no message has passed between a removed, silent node and any that is
   * heard, or {@code Long.MAX_VALUE}. No record of it that has been seen is later.
   */
  public long cutOffAt(int node) {
    return known.cutOffNodes.cutOffAt(node);
  }

  private boolean wasCutOffBefore(int node, long time) {
    return inTouchThrough(node) < time;
  }

  private long inTouchThrough(int node) {
    long cutOff = cutOffAt(node);
    return cutOff == CutOffNodes.NEVER ? cutOff : cutOff + clocks.skewSince(cutOff);
  }

  /** A loss that open matches have ignored may touch them from now on. */
  private void noteTie(boolean isNew, long time) {
    if (isNew && viewsDiffer()) {
      noteNewLoss(time);
    }
  }

  /** Forgets the ties of nodes that have long been gone, unless a loss of theirs is kept. */
  public void dropTies(IntPredicate gone) {
    // A loss that is no longer told by its node counts for all, whatever their ties.
    IntPredicate forgotten = node -> gone.test(node) && !known.losses.namesNode(node);
    known.ties.drop(forgotten);
    known.cutOffNodes.drop(forgotten);
    known.clusters.drop(gone);
    known.withUnseenStarts.removeIf(gone);
    known.ableToPersist.removeIf((int node) -> gone.test(node) && !known.ties.hasSpoken(node));
  }

  /** Whether two actor systems of one realm are known to have been in one cluster. */
  public boolean shareCluster(int node, int home, int otherNode, int otherHome) {
    return Homes.realm(home) == 0
        || known.clusters.areOne(
            Clusters.system(node, home), Clusters.system(otherNode, otherHome));
  }

  /**
   * Whether an incarnation may have started on a node, in this time, with no record that says so.
   */
  public boolean mayHideStart(int node, long from, long to) {
    return hasLostWritten(node, 0, to)
        || known.withUnseenStarts.contains(node)
        || idsHideHandOff(from, to);
  }

  /** The nodes whose losses go on from slice to slice with no announcement. */
  public NodeRanges silent() {
    return known.silent;
  }

  /** Call it once a slice has announced a hole for each of these nodes. */
  public void beginSilences(NodeRanges nodes) {
    known.silent = nodes;
    known.lacking.removeIf(nodes::contains);
    known.losses.ofNodes(Hidden.EVENTS).setLasting(nodes);
    known.cutOffNodes.setLasting(nodes);
  }

  /** Takes a further slice that lacks the {@link #silent} nodes. */
  public void prolongSilences(long start, long end) {
    if (!known.silent.isEmpty()) {
      known.losses.ofNodes(Hidden.EVENTS).prolong(start, end + clocks.skewSince(start));
    }
  }

  /** From now on the {@link #silent} nodes are missing only where a slice announces it. */
  public void endSilences() {
    known.silent.ids().forEach(known.lacking::add);
    beginSilences(NodeRanges.NONE);
  }

  /** The other nodes of which the last slice lacked a piece. The caller keeps it up. */
  public IntSet lacking() {
    return known.lacking;
  }

  public RecentFates fates() {
    return known.fates;
  }

  public Coverage seenFrom(int node) {
    return seenFrom(node, Services.ALL);
  }

  /** The view for a trigger of a rule that applies to these services. */
  public Coverage seenFrom(int node, Services itsServices) {
    return new Coverage(known, node, itsServices);
  }

  /** This view, with every service's losses. */
  public Coverage ofAllServices() {
    return services.isAll() ? this : seenFrom(viewer);
  }

  /** The view from a node that a search has reached. */
  public Coverage seenFromReached(int node) {
    return seenFrom(node, isBeyondAssociations(node) ? Services.ALL : services);
  }

  public boolean isBeyondAssociations(int node) {
    return !known.ties.areAssociated(viewer, node);
  }

  /**
   * Whether this view leaves out a loss because it is another service's. A path can still pass it.
   * It would leave the viewer's associated nodes by a write or a crossing, and come back by a
   * crossing or a recovery that no write explains. Whoever denies a path must rule that out.
   */
  public boolean ignoresLossSince(long time) {
    if (services.isAll()) {
      return false;
    }
    // A question's time can begin a little before that of its search.
    long from = time - TIES_HEAL;
    Coverage whole = ofAllServices();
    IntPredicate mayCount =
        whole.countingSince(from).or(node -> cutOffAt(node) != CutOffNodes.NEVER);
    IntPredicate isApart = node -> isApart(viewer, node);
    return hasLostAnything(from, isApart.and(mayCount))
        || (whole.mayShareJournalSince(viewer, time)
            && known.journals.unmonitored.latestOf(isApart) >= time);
  }

  /** Whether a node is another service's, and no association is known to join it to the seer. */
  private boolean isApart(int seer, int node) {
    return !services.isAll()
        && !services.include(known.services.apply(node))
        && !known.ties.areAssociated(seer, node);
  }

  private boolean hasLostAnything(long from, IntPredicate nodes) {
    return known.losses.hide(Hidden.EVENTS, from, Long.MAX_VALUE, nodes)
        || known.losses.hide(Hidden.STEPS, from, Long.MAX_VALUE, nodes)
        || known.losses.hide(Hidden.OWED, from, Long.MAX_VALUE, nodes)
        || known.losses.hide(Hidden.OWED_STEPS, from, Long.MAX_VALUE, nodes);
  }

  public void noteServices(IntFunction<@Nullable String> ofNode) {
    known.services = ofNode;
  }

  /** Whether a view can differ from the whole. */
  public boolean viewsDiffer() {
    return hasLossOfNode() || known.journals.unmonitored.latest() != 0;
  }

  private boolean hasLossOfNode() {
    return known.losses.anyIsOfNode();
  }

  public boolean isSameViewAs(Coverage other) {
    return services.equals(other.services)
        && (viewer == other.viewer
            || (areTied(viewer, other.viewer)
                && (services.isAll() || !isBeyondAssociations(other.viewer))
                && known.ties.hasSpoken(viewer) == known.ties.hasSpoken(other.viewer)));
  }

  private boolean areTied(int one, int other) {
    return known.ties.groupOf(one) == known.ties.groupOf(other);
  }

  /**
   * The nodes of which anything since a time could be ordered with the viewer's events. Use it at
   * once: it is quick for thousands of nodes, since it does not follow later losses.
   */
  public IntPredicate countingSince(long from) {
    var seen = new Seen(viewer);
    return node -> seen.counts(node, from);
  }

  /** Tells whose losses count for one node, for the length of one question. */
  private final class Seen {
    private static final long NOT_YET_KNOWN = Long.MIN_VALUE;

    private final int seer;
    private long tiesInDoubtThrough = NOT_YET_KNOWN;
    private long associationsInDoubtThrough = NOT_YET_KNOWN;

    Seen(int seer) {
      this.seer = seer;
    }

    /** The lost node's own word may be out of date, so that of the seer's group must not be. */
    boolean counts(int node, long from) {
      if (seer != node && known.ties.hasSpoken(seer) && wasCutOffBefore(node, from)) {
        return false;
      } else if (isOutsider(node, from) && hasLostAnything(from, other -> other == node)) {
        return false;
      }
      return !known.ties.areApart(seer, node)
          || mayBeJoinedByJournal(seer, node, from)
          || lacksState(from - TIES_HEAL, Long.MAX_VALUE)
          || from <= tiesInDoubtThrough();
    }

    /** Whether it is apart, and no association can have gone untold since a time. */
    boolean isOutsider(int node, long from) {
      if (!isApart(seer, node)
          || !known.ties.hasSpoken(seer)
          || !known.ties.hasSpoken(node)
          || lacksState(from - TIES_HEAL, Long.MAX_VALUE)) {
        return false;
      } else if (associationsInDoubtThrough == NOT_YET_KNOWN) {
        associationsInDoubtThrough = inDoubtThrough(it -> known.ties.areAssociated(seer, it));
      }
      return from > associationsInDoubtThrough;
    }

    private long tiesInDoubtThrough() {
      if (tiesInDoubtThrough == NOT_YET_KNOWN) {
        tiesInDoubtThrough = inDoubtThrough(node -> areTied(seer, node));
      }
      return tiesInDoubtThrough;
    }

    /** A window that begins by then reaches a loss in this group, which may hide a tie. */
    private long inDoubtThrough(IntPredicate group) {
      long[] through = {NOT_YET_KNOWN + 1};
      NodeLosses.LatestLoss take =
          (node, end) -> {
            if (node == NodeLosses.ANY || (node != Loss.PEER && group.test(node))) {
              long healed = Math.min(end, Long.MAX_VALUE - TIES_HEAL) + TIES_HEAL;
              through[0] = Math.max(through[0], Math.min(healed, inTouchThrough(node)));
            }
          };
      known.losses.ofNodes(Hidden.EVENTS).forEachLatest(take);
      return through[0];
    }
  }

  /** A node may have run its very first persistent actor while its records are missing. */
  private boolean mayBeJoinedByJournal(int seer, int node, long from) {
    return known.journals.wasUsedSince(from)
        && known.ableToPersist.contains(node)
        && areTied(seer, Groups.HOSTS);
  }

  public void noteUnmonitoredWrites(UnmonitoredWrites shown) {
    shown.forEach(this::noteUnmonitoredWrite);
  }

  /** Takes a time until which something with no agent has written to a node's journal, or 0. */
  private void noteUnmonitoredWrite(int node, long until) {
    if (until == 0) {
      return;
    }
    String service = known.services.apply(node);
    long before =
        known.journals.unmonitored.latestOf(
            it -> Objects.equals(known.services.apply(it), service));
    known.journals.unmonitored.add(node, until);
    // Such proofs can come with every slice, and each new loss costs a look at all open matches.
    if (until / Timing.NODE_SILENT > before / Timing.NODE_SILENT) {
      noteNewLoss(known.journals.lastUsedAt);
    }
  }

  /** Whether a recovery has shown that a JVM with no agent was at work in or after this time. */
  public boolean hasUnmonitoredWriteSince(long from) {
    UnmonitoredWrites writes = known.journals.unmonitored;
    long until = writes.latest();
    if (until >= from && !services.isAll()) {
      var seen = new Seen(viewer);
      until = writes.latestOf(node -> !seen.isOutsider(node, from));
    }
    return until != 0 && until >= from;
  }

  /**
   * Whether any crossing was read, or else written, in this time.
   *
   * @param byRecoveries whether a journal's writes and recoveries count
   */
  public boolean mayHaveCrossed(boolean inwards, boolean byRecoveries, long from, long to) {
    return (inwards
            ? known.crossings.wasAnyRead(from, to)
            : known.crossings.wasAnyWritten(from, to))
        || (byRecoveries && known.journals.wasUsedSince(from));
  }

  /** Why a journal is in doubt since a time. A write that is missing looks like another JVM's. */
  public Doubt doubtOfJournal(long from) {
    boolean mayBeOwn = lacksRecords(0, Long.MAX_VALUE) || lacksState(0, Long.MAX_VALUE);
    return mayBeOwn && hasUnmonitoredWriteSince(from)
        ? Doubt.UNSEEN_WRITE
        : Doubt.UNMONITORED_WRITER;
  }

  /**
   * Whether something with no agent may have used the viewer's journals since a time. So may a node
   * that is cut off, since a removal does not keep it from the journal.
   */
  public boolean mayShareJournalSince(int seer, long from) {
    return mayShareJournal(seer, from, from);
  }

  /** The same for a window that is still open, in which the journal may yet be used. */
  public boolean mayShareJournalFrom(int seer, long from) {
    return mayShareJournal(seer, from, 0);
  }

  private boolean mayShareJournal(int seer, long from, long usedSince) {
    IntPredicate cutOff =
        node ->
            wasCutOffBefore(node, from)
                && known.ableToPersist.contains(node)
                && !new Seen(seer).isOutsider(node, from);
    return (hasUnmonitoredWriteSince(from)
            || (known.journals.wasUsedSince(usedSince)
                && known.losses.hide(Hidden.EVENTS, from, Long.MAX_VALUE, cutOff)))
        && !(known.ties.hasSpoken(seer) && !areTied(seer, Groups.HOSTS));
  }

  private boolean touches(Hidden hidden, int seer, long from, long to) {
    return known.losses.hide(hidden, from, to)
        && (seer == EVERYWHERE
            || known.losses.hide(hidden, from, to, seenFrom(seer, services).countingSince(from)));
  }

  /** Whether one node may have lost a record of any kind. */
  public boolean hasLost(int node, long from, long to) {
    return hasLostWritten(node, from, to) || known.losses.hide(Hidden.OWED, from, to, mayBe(node));
  }

  /** Whether all of one node's records of a moment are missing. */
  public boolean wasUnheardAt(int node, long time) {
    return known.losses.hide(Hidden.EVENTS, time, time, other -> other == node);
  }

  private boolean hasLostWritten(int node, long from, long to) {
    return known.losses.hide(Hidden.EVENTS, from, to, mayBe(node))
        || known.losses.hide(Hidden.STEPS, from, to, mayBe(node));
  }

  private static IntPredicate mayBe(int node) {
    return other -> other == node || other == NodeLosses.ANY;
  }

  /**
   * The last loss of events that reaches into a time and counts for a node, or null.
   *
   * @param owedToo whether to count those that hide only what a node could still owe
   */
  public @Nullable Loss latestLoss(int seer, long from, long to, boolean owedToo) {
    var seen = new Seen(seer);
    BiPredicate<Integer, Long> counted =
        (node, start) -> seen.counts(node, cutOffAt(node) < from ? from : start);
    Loss any = known.losses.latest(Hidden.EVENTS, from, to, counted);
    Loss owed = owedToo ? known.losses.latest(Hidden.OWED, from, to, counted) : null;
    Loss latest = owed != null && (any == null || any.to() < owed.to()) ? owed : any;
    latest = latest != null ? latest : known.losses.latest(Hidden.OWED_RECEIVES, from, to, counted);
    // A path may still have passed another service's loss.
    return latest != null || services.isAll()
        ? latest
        : ofAllServices().latestLoss(seer, from, to, owedToo);
  }

  public void skip(long from, long to) {
    // A node may have begun to host entities meanwhile. One that was silent could not have said so.
    endSilences();
    known.ties.doubt(node -> !known.lacking.contains(node));
    known.cutOffNodes.skip();
    addLoss(Loss.of(Hidden.SLICES, from, to));
  }

  public void forget(long from, long to) {
    addLoss(Loss.of(Hidden.STATE, from, to));
  }

  public void forget(String slot, long from, long to) {
    addLoss(Loss.ofSubject(Hidden.STATE_OF_SLOT, slot, from, to));
  }

  /**
   * Notes that a row from before keys had a secret is gone. With no key, it may have been any
   * key's. A key keeps the upper half of its hash, and that is enough for a doubt.
   */
  public void forgetOldRow(@Nullable Long key, long from, long to) {
    long skew = clocks.skewSince(from);
    unreadable(OLD_ROWS)
        .add(key == null ? List.of() : upperHalf(key), Math.max(0, from - skew), to + skew);
  }

  public boolean mayLackOldRow(long key, long from, long to) {
    UnreadableKeys rows = known.unreadableBySlot.get(OLD_ROWS);
    return rows != null && rows.mayMatch(from, to, () -> upperHalf(key));
  }

  private static List<@Nullable Object> upperHalf(long key) {
    return List.of(key >>> Integer.SIZE);
  }

  /** Why an event of a slot could lie in this time unseen, for a trigger on a node, or null. */
  public @Nullable Doubt unseen(
      Check check,
      int node,
      Slot slot,
      long from,
      long to,
      Supplier<@Nullable List<@Nullable Object>> key) {
    // A key whose history began unseen looks back to before its rule, but the loss is to blame.
    long since = Math.max(from, blindThrough(check.installed.since()) + 1);
    // Only the end of a history needs no order. One that is unseen just closes its window sooner.
    int seer = check.relation.forward() && slot.needsOrder() ? node : viewerFor(check, node);
    Doubt doubt =
        hidesEvents(slot, seer, since, to) || mayHaveRacedUnheard(check, slot, since, to)
            ? Doubt.LOSS
            : unreadOrDropped(slot, since, to, key);
    return doubt == null && since > from ? Doubt.BEFORE_RULE : doubt;
  }

  public void noteOutages(List<Outage> latest, boolean doubtsAllRaces) {
    known.outages = latest;
    known.doubtsUnheardRaces = doubtsAllRaces;
  }

  /** In a cluster, the leader states the gap for a window of a set length, and for an end. */
  private boolean mayHaveRacedUnheard(Check check, Slot slot, long from, long to) {
    boolean isRace = check.relation == Relation.CONCURRENT_WITH && slot.equals(check.target);
    return (known.doubtsUnheardRaces
            ? isRace || !slot.needsOrder()
            : isRace && check.closesWithHistory)
        && known.outages.stream().anyMatch(outage -> outage.overlaps(from, to));
  }

  /** Concurrency and the end of a history need no order, so any node's event could settle them. */
  public static int viewerFor(Check check, int triggersNode) {
    return check.closesWithHistory || check.relation == Relation.CONCURRENT_WITH
        ? EVERYWHERE
        : triggersNode;
  }

  /** Whether some node may have read events of this time or later without a clause's rule. */
  public boolean wasBlind(Check check, long from) {
    return from <= blindThrough(check.installed.since());
  }

  /** Whether an event of the slot happened that is never recorded, and so is in nobody's past. */
  public boolean wentUnrecorded(Slot slot, long from, long to) {
    UnreadableKeys times = known.unreadableBySlot.get(Shape.unrecorded(slot.name));
    return times != null && times.mayMatch(from, to, () -> null);
  }

  /** Why an event that was recorded may not be under its key, or null. */
  private @Nullable Doubt unreadOrDropped(
      Slot slot, long from, long to, Supplier<@Nullable List<@Nullable Object>> key) {
    UnreadableKeys unreadable =
        known.unreadableBySlot.isEmpty() ? null : known.unreadableBySlot.get(slot.name);
    if (unreadable != null && unreadable.mayMatch(from, to, key)) {
      return wentUnrecorded(slot, from, to) ? Doubt.UNRECORDED : Doubt.UNREADABLE;
    }
    boolean dropped =
        known.losses.hide(Hidden.SLICES, from, to)
            || known.losses.hide(Hidden.STATE, from, to)
            || known.losses.hide(Hidden.STATE_OF_SLOT, slot.name, from, to);
    return dropped ? Doubt.FORGOTTEN : slot.unknownNames.isEmpty() ? null : Doubt.UNKNOWN_CLASS;
  }

  /** The last time at which some node ran a plan from before this version. */
  public long blindThrough(int since) {
    if (known.planUsedThrough.isEmpty() || known.planUsedThrough.firstKey() >= since) {
      return Long.MIN_VALUE;
    }
    return Collections.max(known.planUsedThrough.headMap(since).values());
  }

  public boolean wasSkipped(long from, long to) {
    return known.losses.hide(Hidden.SLICES, from, to);
  }

  /** Whether the partition never took some of this time, or has forgotten it. */
  public boolean lacksState(long from, long to) {
    return known.losses.hide(Hidden.SLICES, from, to) || known.losses.hide(Hidden.STATE, from, to);
  }

  /** Whether a record of any kind may be missing. */
  public boolean lacksRecords(long from, long to) {
    return lacksWrittenRecords(from, to) || touches(Hidden.OWED, viewer, from, to);
  }

  private boolean lacksWrittenRecords(long from, long to) {
    return touches(Hidden.EVENTS, viewer, from, to)
        || touches(Hidden.STEPS, viewer, from, to)
        || known.losses.hide(Hidden.SLICES, from, to);
  }

  /** All that {@link #lacksRecords} and {@link #lacksState} go by. */
  public Stream<Loss> lossesOfRecordsOrState() {
    return Stream.of(Hidden.EVENTS, Hidden.STEPS, Hidden.OWED, Hidden.SLICES, Hidden.STATE)
        .flatMap(hidden -> known.losses.all(hidden).stream());
  }

  /** As {@link ClockErrors#fallSince}, and a loss that counts for the viewer may hide a fall. */
  public long fallSince(ClockErrors errors, long clock) {
    if (!services.isAll()) {
      return ofAllServices().fallSince(errors, clock);
    }
    long skew = errors.skewSince(clock);
    return lacksLinks(clock - skew - LOST_CLOCKS_REACH, Long.MAX_VALUE / 2)
            || mayCross(clock - skew, Long.MAX_VALUE)
            // A path can still pass a node that is cut off, by way of a journal.
            || (hasLossOfNode() && mayShareJournalSince(viewer, clock - skew))
        ? skew
        : errors.fallSince(clock);
  }

  /** Whether a record in this time may be missing, or not name its cause. */
  public boolean lacksCauses(long from, long to) {
    return lacksRecords(from, to) || known.losses.hide(Hidden.CAUSES, from, to);
  }

  /** Whether a path in this time may have a link that was not seen. */
  public boolean lacksLinks(long from, long to) {
    return lacksWrittenLinks(from, to) || touches(Hidden.OWED_STEPS, viewer, from, to);
  }

  /** The losses of killed nodes, if what those still owed is all that a path of this time lacks. */
  public List<Loss> onlyOwed(long from, long to) {
    return known.losses.hide(Hidden.OWED_STEPS, from, to) && !lacksWrittenLinks(from, to)
        ? known.losses.ofEachNode(Hidden.OWED_STEPS, from, to)
        : List.of();
  }

  private boolean lacksWrittenLinks(long from, long to) {
    return lacksWrittenRecords(from, to)
        || known.losses.hide(Hidden.CAUSES, from, to)
        || known.losses.hide(Hidden.STOPS, from, to - 1)
        || idsHideHandOff(from, to);
  }

  /**
   * An actor can act long after its scheme's last start or stop. Only those begin a scheme, since a
   * hand-off needs one, so until then the latest scheme stands for it.
   */
  private void prolongIdScheme(long scheme, long until) {
    if (known.idSchemes.isEmpty()) {
      known.idSchemes.put(scheme, new long[] {0, until});
    }
    long[] span = known.idSchemes.get(scheme);
    if (span == null) {
      span = Collections.max(known.idSchemes.values(), Comparator.comparingLong(it -> it[1]));
    }
    span[1] = Math.max(span[1], until);
  }

  /** For a checkpoint of 0.7.0 or earlier, which does not say when its actors last acted. */
  public void noteIdsInUseUntil(long time) {
    prolongIdScheme(0, time);
  }

  /** Whether an entity may have moved in this time with no id, or under another form of it. */
  public boolean idsHideHandOff(long from, long to) {
    long skew = clocks.skewSince(Math.min(from, to));
    return known.losses.hide(Hidden.ENTITY_IDS, from - skew, to + skew)
        || (known.idSchemes.size() > 1
            && known.idSchemes.values().stream()
                    .filter(span -> span[0] <= to + skew && span[1] >= from - skew)
                    .count()
                > 1);
  }

  /** Why the steps that a clause names cannot be counted in this time, or null if they can. */
  public @Nullable Doubt uncountable(Check check, long from, long to) {
    if (lacksStepIds(check.steppedKind(), from, to)) {
      return Doubt.ID;
    }
    if (lacksWrittenRecords(from, to) || touches(Hidden.OWED_STEPS, viewer, from, to)) {
      return Doubt.LOSS;
    }
    // Under an older plan an actor may lack the kind or the id by which its steps are found.
    return wasBlind(check, from) ? Doubt.BEFORE_RULE : null;
  }

  /** Whether an actor of a kind took a step in this time that no window can tell for its own. */
  public boolean lacksStepIds(String kind, long from, long to) {
    return known.losses.hide(Hidden.STEP_IDS, kind, from, to);
  }

  /**
   * The start of the earliest loss since the last call, which open matches must be held against.
   */
  public long takeEarliestNewLoss() {
    long earliest = known.earliestNewLoss;
    known.earliestNewLoss = Long.MAX_VALUE;
    return earliest;
  }

  /** It may lie ahead of what has been judged. */
  public long latestLossStart() {
    return known.latestLossStart;
  }

  private void addLoss(Loss loss) {
    if (known.losses.add(loss.widenedBy(clocks.skewSince(loss.from())))
        && loss.hides().touchesOpenMatches()) {
      noteNewLoss(loss.from());
    }
  }

  private void noteNewLoss(long from) {
    known.earliestNewLoss = Math.min(known.earliestNewLoss, from);
    known.latestLossStart = Math.max(known.latestLossStart, from);
  }

  public void write(ByteWriter out) {
    known.write(out);
  }

  public static Coverage read(ByteReader in) {
    Coverage coverage = new Coverage();
    coverage.known.read(in);
    return coverage;
  }

  /** Writes what checkpoints have had since rules can apply to some services. */
  public void writeForScopes(ByteWriter out) {
    known.writeForScopes(out);
  }

  /** With null, for an older checkpoint, it takes the worst. */
  public void readForScopes(@Nullable ByteReader in) {
    if (in == null) {
      known.ties.takeTiesForAssociations();
    } else {
      known.readForScopes(in);
    }
  }
}
