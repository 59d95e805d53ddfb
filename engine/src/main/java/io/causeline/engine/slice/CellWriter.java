package io.causeline.engine.slice;

import io.causeline.engine.plan.Plan;
import io.causeline.engine.plan.Slot;
import io.causeline.engine.protocol.Cell;
import io.causeline.engine.protocol.Messages;
import io.causeline.engine.protocol.Use;
import io.causeline.rules.Clause;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.EventKind;
import io.causeline.wire.Keys;
import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.stream.Stream;

/** Finds the witnesses of a slice's events, and writes their {@link Cell}s by partition. */
final class CellWriter {
  private static final int CAUSES_WARMED = 8;

  private final long[][] cells = new long[Keys.PARTITIONS][256];
  private final int[] ends = new int[Keys.PARTITIONS];
  private final LongArrayList[] incarnations = new LongArrayList[Keys.PARTITIONS];
  private final ByteReader in = new ByteReader(new byte[0]);
  private final ByteWriter values = new ByteWriter();
  private final CauseWalk walk = new CauseWalk();
  private final StepsBack stepsBack = new StepsBack();
  private final Events events;

  /** By position, good only for a marked record: one more than that of its first receive, or 0. */
  private int[] firstReceives = new int[0];

  private final int[] warmed = new int[64];

  /** It keeps the compiler from dropping the reads that warm the cache. */
  long warmth;

  OpenWitnesses open = new OpenWitnesses();
  Long2LongMap keysOfUnreceived = new Long2LongOpenHashMap();

  CellWriter(Events events) {
    this.events = events;
    Arrays.setAll(incarnations, unused -> new LongArrayList());
  }

  void reset() {
    Arrays.fill(ends, 0);
    open = new OpenWitnesses();
    keysOfUnreceived = new Long2LongOpenHashMap(keysOfUnreceived.size());
    Stream.of(incarnations).forEach(LongArrayList::clear);
  }

  void addIncarnationEdge(Records records, int position) {
    Edges.add(incarnations[Keys.partition(records.actor(position))], records, position);
  }

  long[] incarnationEdges() {
    LongArrayList all = new LongArrayList();
    Stream.of(incarnations).forEach(all::addAll);
    return all.toLongArray();
  }

  /**
   * @param receives the records that receive a send which has a record of its own
   * @param earlierThrough no record of an earlier slice has a later clock
   */
  void addEvents(Records records, Plan plan, IntArrayList receives, long earlierThrough) {
    stepsBack.earlierThrough = earlierThrough;
    findFirstReceives(records, receives);
    for (int event = 0; event < events.size(); event++) {
      if (event % warmed.length == 0) {
        warm(records, event, Math.min(events.size(), event + warmed.length));
      }
      add(records, plan, event);
    }
  }

  /** Reads what some events will need, a hop at a time, so that their cache misses overlap. */
  private void warm(Records records, int from, int to) {
    int walking = to - from;
    events.positions.getElements(from, warmed, 0, walking);
    for (int at = 0; at < walking; at++) {
      warmth += records.warm(warmed[at]) + firstReceives[warmed[at]];
    }
    for (int hop = 0; hop < CAUSES_WARMED && walking > 0; hop++) {
      int next = 0;
      for (int at = 0; at < walking; at++) {
        long cause = records.cause(warmed[at]);
        warmed[next] = Stamp.isRecord(cause) ? records.table.position(cause) : PieceTable.ELSEWHERE;
        next += warmed[next] == PieceTable.ELSEWHERE ? 0 : 1;
      }
      walking = 0;
      for (int at = 0; at < next; at++) {
        warmed[walking] = warmed[at];
        walking += records.mark(warmed[at]) == 0 ? 1 : 0;
      }
    }
  }

  /** Each partition's blob, as {@link Messages.Part#CELLS} has it. */
  byte[][] finish() {
    byte[][] blobs = new byte[Keys.PARTITIONS][];
    for (int partition = 0; partition < blobs.length; partition++) {
      LongArrayList edges = incarnations[partition];
      values.clear();
      values.varint(ends[partition]).words(cells[partition], 0, ends[partition]);
      blobs[partition] =
          values.varint(edges.size()).words(edges.elements(), 0, edges.size()).toArray();
    }
    return blobs;
  }

  private void findFirstReceives(Records records, IntArrayList receives) {
    if (firstReceives.length < records.table.size()) {
      firstReceives = new int[records.table.size() + records.table.size() / 8];
    }
    for (int event = 0; event < events.size(); event++) {
      firstReceives[events.positions.getInt(event)] = 0;
    }
    for (int at = receives.size() - 1; at >= 0; at--) {
      int receive = receives.getInt(at);
      int send = records.table.position(records.cause(receive));
      if (send != PieceTable.ELSEWHERE) {
        firstReceives[send] = receive + 1;
      } else if (records.table.isEarlier(records.cause(receive))) {
        open.addReceive(records.cause(receive), records.id(receive), records.actor(receive));
      }
    }
  }

  private void add(Records records, Plan plan, int event) {
    int position = events.positions.getInt(event);
    long key = events.keys.getLong(event);
    long[] uses = events.uses.elements();
    int firstUse = event == 0 ? 0 : events.useEnds.getInt(event - 1);
    int endUse = events.useEnds.getInt(event);
    boolean needsParent = false;
    boolean countsSteps = false;
    boolean needsValues = false;
    boolean needsSenders = false;
    boolean needsFirstReceive = false;
    for (int use = firstUse; use < endUse; use++) {
      Slot slot = plan.slot(Use.slot(uses[use]));
      needsParent |= slot.needsOrder() || slot.needsSenders;
      needsValues |= slot.needsValues || (uses[use] & Use.UNSURE) != 0;
      needsSenders |= slot.needsSenders;
      needsFirstReceive |= slot.needsFirstReceive;
      countsSteps |= slot.steps != Clause.NONE;
    }
    int senderRoom = needsSenders ? Cell.SENDERS_MAX : 0;
    if (needsParent) {
      walk.begin(records, position, key, senderRoom);
    } else {
      walk.reset(key, 0, 0);
    }
    for (int use = firstUse; countsSteps && use < endUse && !records.onStrand(position); use++) {
      int steps = plan.slot(Use.slot(uses[use])).steps;
      if (steps != Clause.NONE) {
        uses[use] = stepsBack.addTo(uses[use], records, position, steps, walk.parentAt);
      }
    }
    int senderCount = walk.unfinished ? senderRoom : walk.senderCount;
    int receive = needsFirstReceive ? firstReceives[position] - 1 : -1;
    boolean awaitsReceive =
        needsFirstReceive && receive < 0 && records.kind(position).event() == EventKind.SEND;
    long flags =
        Cell.NEW
            | walk.flags
            | (records.onStrand(position) ? Cell.ON_STRAND : 0)
            | (receive >= 0 || awaitsReceive ? Cell.HAS_FIRST_RECEIVE : 0);
    if (awaitsReceive) {
      keysOfUnreceived.put(records.id(position), key);
    }
    values.clear();
    if (needsValues) {
      records.copyValues(position, in, values);
    }
    int valueWords = Cell.wordsFor(values.size());
    long head =
        Cell.head(records.type(position).number, endUse - firstUse, valueWords, senderCount, flags);

    int partition = Keys.partition(key);
    int at = ends[partition] + 1;
    ends[partition] = at + Cell.length(head);
    if (ends[partition] > cells[partition].length) {
      cells[partition] = Arrays.copyOf(cells[partition], 2 * ends[partition]);
    }
    long[] out = cells[partition];
    out[at - 1] = key;
    out[at] = head;
    out[at + Cell.ID] = records.id(position);
    out[at + Cell.CLOCK] = records.clock(position);
    out[at + Cell.ACTOR] = records.actor(position);
    out[at + Cell.PARENT] = walk.parent;
    if (walk.unfinished) {
      open.addWalk(key, walk, senderCount - walk.senderCount, at);
    }
    at += Cell.USES;
    for (int use = firstUse; use < endUse; use++) {
      out[at++] = uses[use];
    }
    if ((flags & Cell.HAS_FIRST_RECEIVE) != 0) {
      out[at++] = receive < 0 ? Stamp.NONE : records.id(receive);
      out[at++] = receive < 0 ? 0 : records.actor(receive);
    }
    for (int sender = 0; sender < senderCount; sender++) {
      // A sender that is still to be found stands as the event's own actor, which proves nothing.
      out[at++] = sender < walk.senderCount ? walk.senders[2 * sender] : Stamp.NONE;
      out[at++] =
          sender < walk.senderCount ? walk.senders[2 * sender + 1] : records.actor(position);
    }
    Cell.pack(values.int64(0).bytes(), out, at, valueWords);
  }
}
