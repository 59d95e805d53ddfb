package io.causeline.engine.slice.link;

import io.causeline.engine.plan.Identities;
import io.causeline.engine.plan.Plan;
import io.causeline.engine.plan.RecordType;
import io.causeline.engine.plan.Slot;
import io.causeline.engine.plan.ThroughNames;
import io.causeline.engine.protocol.Cell;
import io.causeline.engine.protocol.Use;
import io.causeline.engine.protocol.WitnessHints;
import io.causeline.rules.Clause;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.EventKind;
import io.causeline.wire.Keys;
import io.causeline.wire.Stamp;
import io.causeline.wire.batch.BatchValues;
import io.causeline.wire.batch.WordWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes a slice's {@link Cell}s by partition, in two passes. A draft takes what the event's own
 * record holds, while its piece is in the cache. The witnesses follow when all pieces are decoded.
 *
 * <pre>
 * a draft: position and needs | key | a cell with no witnesses
 * </pre>
 */
final class CellWriter {
  static final int DRAFT_CELL = 2;
  private static final int WORDS_OF_LINE = 8;
  private static final int WORDS_WARMED = 8 * WORDS_OF_LINE;
  private static final long NEEDS_PARENT = 1L << 32;
  private static final long NEEDS_SENDERS = 1L << 33;
  private static final long NEEDS_FIRST_RECEIVE = 1L << 34;
  private static final long NEEDS_STEPS = 1L << 35;
  private static final long NEEDS_VALUES = 1L << 36;
  private static final long NEEDS_OWN_STEP = 1L << 37;
  private static final long IS_SEND = 1L << 38;
  private static final long NEEDS_FIRST_EFFECT = 1L << 39;

  private static final long AWAITS_CARRIER = 1L << 40;

  private static final int SENDERS_ON_LONG_PATHS = 4;

  /** In place of a partition, for the {@link OpenCells}. */
  private static final int OPEN = Keys.PARTITIONS;

  private final long[][] cells = new long[OPEN + 1][256];
  private final int[] ends = new int[OPEN + 1];
  private final LongArrayList[] incarnations = new LongArrayList[Keys.PARTITIONS];
  private final WordWriter values = new WordWriter();
  private final CauseWalk walk = new CauseWalk();
  final StepsBack stepsBack = new StepsBack();
  private final long[] ahead = new long[CauseWalk.READ_AHEAD];
  private final long[] aheadWithSteps = new long[CauseWalk.READ_AHEAD];
  private final int[] receivesAhead = new int[CauseWalk.READ_AHEAD];
  final Receivers receivers = new Receivers();

  /** For each use of a draft that needs steps, in order: {@link StepsBack#olderStep}. */
  private final IntArrayList olderSteps = new IntArrayList();

  private int olderStepsTaken;
  private Plan plan = new Plan();
  private WitnessHints hints = WitnessHints.NONE;
  Carriers carriers = new Carriers(plan, hints);
  private int usualSenders;
  private int sendersMax;
  private boolean findsEffects;

  /** By the slot's id. */
  private long[] needsOfSlots = new long[0];

  private long[] drafts = new long[1024];
  private int draftsEnd;
  private long largestBytes;

  // Of the piece at hand: its values, and a record's id less its position.
  private @SuppressWarnings("NullAway.Init") BatchValues pieceValues;
  private long idOffset;

  /** It keeps the compiler from dropping the reads that warm the cache. */
  long warmth;

  OpenWitnesses open = new OpenWitnesses(0);
  private int openInLastSlice;
  UnreceivedEvents unreceived = new UnreceivedEvents(0);

  CellWriter() {
    Arrays.setAll(incarnations, unused -> new LongArrayList());
  }

  void reset(Plan rules, WitnessHints wanted, int records, long sliceEnd) {
    if (!rules.equals(plan) || !wanted.equals(hints)) {
      plan = rules;
      hints = wanted;
      carriers = new Carriers(rules, hints);
      usualSenders = hints.longPaths() ? SENDERS_ON_LONG_PATHS : ThroughNames.USUAL_SENDERS;
      sendersMax = Math.min(Cell.SENDERS_MAX, Math.max(usualSenders, rules.throughNames().senders));
      walk.keepsRoom = hints.longPaths() && sendersMax + CauseWalk.SENDERS_KEPT <= Cell.SENDERS_MAX;
      if (walk.keepsRoom) {
        sendersMax += CauseWalk.SENDERS_KEPT;
        usualSenders = sendersMax;
      }
      findsEffects = rules.slots().stream().anyMatch(Slot::needsFirstEffect);
      needsOfSlots = new long[rules.slots().size() + 1];
      rules.slots().forEach(slot -> needsOfSlots[slot.id] = needsOf(slot));
    }
    Arrays.fill(ends, 0);
    draftsEnd = 0;
    olderSteps.clear();
    olderStepsTaken = 0;
    stepsBack.sliceEnd = sliceEnd;
    receivers.beginSlice(records, sliceEnd, findsEffects, rules.secret());
    open = new OpenWitnesses(openInLastSlice);
    unreceived = new UnreceivedEvents(unreceived.size());
    Stream.of(incarnations).forEach(LongArrayList::clear);
  }

  private long needsOf(Slot slot) {
    // A long path leads by way of other rules' events too.
    boolean mayBeOnPath = slot.needsOrder() && sendersMax > ThroughNames.USUAL_SENDERS;
    return (slot.needsOrder() || slot.needsSenders ? NEEDS_PARENT : 0)
        | (slot.needsSenders || mayBeOnPath ? NEEDS_SENDERS : 0)
        | (carriers.areAwaitedBy(slot) ? AWAITS_CARRIER : 0)
        | (slot.needsFirstEffect() ? NEEDS_FIRST_EFFECT : 0)
        | (slot.needsFirstReceive ? NEEDS_FIRST_RECEIVE : 0)
        | (slot.steps != Clause.NONE ? NEEDS_STEPS : 0)
        | (slot.part == Slot.Part.TRIGGER ? NEEDS_OWN_STEP : 0)
        | (slot.needsValues ? NEEDS_VALUES : 0);
  }

  void addIncarnationEdge(Records records, int position) {
    long namesakes = Identities.namesakes(records.actor(position));
    Edges.add(incarnations[Keys.partition(namesakes)], namesakes, records, position);
  }

  void beginPiece(BatchValues itsValues, long itsIdOffset) {
    pieceValues = itsValues;
    idOffset = itsIdOffset;
  }

  /** It holds until the next {@link #reset}. */
  Filing filing(RecordType type, long[] uses, int useCount) {
    long needs =
        (type.isUndecided() ? NEEDS_VALUES : 0)
            | (type.kind.event() == EventKind.SEND ? IS_SEND : 0);
    long[] takesStep = new long[useCount];
    for (int use = 0; use < useCount; use++) {
      long own = needsOfSlots[Use.slot(uses[use])];
      takesStep[use] = (own & NEEDS_OWN_STEP) == 0 ? 0 : -1;
      needs |= own | ((uses[use] & Use.UNSURE) != 0 ? NEEDS_VALUES : 0);
    }
    return new Filing(type, Arrays.copyOf(uses, useCount), takesStep, needs);
  }

  /** {@code fewer}, if given, stands in for the record's values. */
  void draft(Records records, int position, long key, Filing filing, @Nullable ByteWriter fewer) {
    boolean onStrand = records.onStrand(position);
    long needs = onStrand ? filing.needs & ~NEEDS_STEPS : filing.needs;
    long[] uses = filing.uses;
    values.clear();
    long flags = onStrand ? Cell.ON_STRAND : 0;
    if ((needs & NEEDS_VALUES) != 0 && fewer != null) {
      values.raw(fewer);
    } else if ((needs & NEEDS_VALUES) != 0) {
      boolean idIsField =
          pieceValues.pack(
              records.idPlace(position), records.fieldsPlace(position), filing.fields, values);
      flags |= idIsField ? Cell.ID_IS_FIELD : 0;
    }
    int valueWords = values.wordCount();
    int cell = draftsEnd + DRAFT_CELL;
    int valuesAt = cell + Cell.USES + uses.length;
    draftsEnd = valuesAt + valueWords;
    if (draftsEnd > drafts.length) {
      drafts = Arrays.copyOf(drafts, draftsEnd + draftsEnd / 2);
    }
    long[] out = drafts;
    out[cell - 2] = needs | position;
    out[cell - 1] = key;
    out[cell] = filing.head | Cell.head(0, 0, valueWords, 0, flags);
    out[cell + Cell.ID] = idOffset + position;
    out[cell + Cell.CLOCK] = records.clock(position);
    out[cell + Cell.ACTOR] = records.actor(position);
    long step = Use.withStep(0, records.step(position));
    for (int use = 0; use < uses.length; use++) {
      out[cell + Cell.USES + use] = uses[use] | step & filing.takesStep[use];
    }
    System.arraycopy(values.words(), 0, out, valuesAt, valueWords);
    if ((needs & NEEDS_STEPS) != 0) {
      addStepsBack(records, position, cell);
    }
    if ((needs & AWAITS_CARRIER) != 0) {
      carriers.await(records.hops.effects, position, key, uses, uses.length);
    }
  }

  /**
   * Gives each draft its witnesses.
   *
   * @param earlierThrough no record of an earlier slice has a later clock
   */
  void complete(Records records, long earlierThrough) {
    stepsBack.earlierThrough = earlierThrough;
    receivers.find(records, open);
    for (int cell = DRAFT_CELL; cell < draftsEnd; ) {
      for (int end = warm(records, cell); cell < end; cell = nextDraft(cell)) {
        complete(records, cell);
      }
    }
    openInLastSlice = open.size();
    open.cells = new OpenCells(Arrays.copyOf(cells[OPEN], ends[OPEN]), usualSenders);
  }

  long draftBytes() {
    return (long) draftsEnd * Long.BYTES;
  }

  private int nextDraft(int cell) {
    return cell + Cell.length(drafts[cell]) + DRAFT_CELL;
  }

  /** Reads ahead for some drafts, and returns the first that it has left out. */
  private int warm(Records records, int first) {
    int walking = 0;
    int stepping = 0;
    int receiving = 0;
    int cell = first;
    for (int left = ahead.length; left > 0 && cell < draftsEnd; left--, cell = nextDraft(cell)) {
      long needs = drafts[cell - 2];
      ahead[walking] = CauseWalk.toReadAhead(drafts[cell - 1], (int) needs);
      aheadWithSteps[stepping] = ahead[walking];
      int hasSteps = Long.bitCount(needs & NEEDS_STEPS);
      walking += Long.bitCount(needs & NEEDS_PARENT) & ~hasSteps;
      stepping += hasSteps;
      receivesAhead[receiving] = (int) needs;
      receiving += Long.bitCount(needs & NEEDS_FIRST_RECEIVE);
    }
    long read = 0;
    for (int at = 0; at < receiving; at++) {
      read += records.hops.actor(Math.max(0, receivers.firstOf(receivesAhead[at])));
    }
    int stepsEnd = Math.min(olderSteps.size(), olderStepsTaken + 2 * stepping);
    for (int at = olderStepsTaken; at < stepsEnd; at++) {
      read += records.clock(Math.max(0, olderSteps.getInt(at)));
    }
    // The processor cannot follow so many streams of writes by itself.
    for (int partition = 0; partition < Keys.PARTITIONS; partition++) {
      long[] out = cells[partition];
      for (int at = Math.min(out.length - 1, ends[partition] + WORDS_WARMED);
          at > ends[partition];
          at -= WORDS_OF_LINE) {
        read += out[at];
      }
    }
    warmth += read;
    walk.readAhead(records, ahead, walking, /* withParents= */ false);
    walk.readAhead(records, aheadWithSteps, stepping, /* withParents= */ true);
    return cell;
  }

  long largestBytes() {
    return largestBytes;
  }

  /** Unless it {@code keepsArrays} for the next slice, it frees each as soon as it can. */
  SliceCells cells(boolean keepsArrays) {
    largestBytes = keepsArrays ? Math.max(largestBytes, draftBytes()) : 0;
    drafts = keepsArrays ? drafts : new long[0];
    SliceCells all = new SliceCells(Arrays.copyOf(ends, Keys.PARTITIONS));
    for (int partition = 0; partition < Keys.PARTITIONS; partition++) {
      System.arraycopy(cells[partition], 0, all.words, all.start(partition), ends[partition]);
    }
    if (!keepsArrays) {
      Arrays.fill(cells, new long[0]);
    }
    return all;
  }

  /** By partition: its entities' {@link Edges}. */
  long[][] edges() {
    return Stream.of(incarnations).map(LongArrayList::toLongArray).toArray(long[][]::new);
  }

  private void complete(Records records, int draft) {
    long[] from = drafts;
    long needs = from[draft - 2];
    int position = (int) needs;
    long key = from[draft - 1];
    long bare = from[draft];
    int senderRoom = (needs & NEEDS_SENDERS) != 0 ? sendersMax : 0;
    if ((needs & NEEDS_PARENT) != 0) {
      walk.begin(records, position, key, senderRoom);
    } else {
      walk.reset(key, 0, 0);
    }
    if ((needs & NEEDS_STEPS) != 0) {
      compareOlderSteps(
          records, draft, stepsBack.ofAnotherActor(records, position, key, walk.parentAt));
    }
    boolean goesOn = walk.unfinished;
    int senderCount =
        goesOn
            ? senderRoom
            : CauseWalk.sendersWorthListing(walk.senderCount, walk.parent, usualSenders);
    boolean needsReceive = (needs & NEEDS_FIRST_RECEIVE) != 0;
    int receive = needsReceive ? receivers.firstOf(position) : PieceTable.ELSEWHERE;
    boolean received = receive != PieceTable.ELSEWHERE;
    boolean awaitsReceive =
        needsReceive && !received && (needs & (IS_SEND | NEEDS_FIRST_EFFECT)) != 0;
    if (awaitsReceive) {
      unreceived.add(from[draft + Cell.ID], key);
    }
    long flags = walk.flags | (received || awaitsReceive ? Cell.HAS_FIRST_RECEIVE : 0);
    flags |= records.hops.names.isEmpty() ? 0 : Cell.NAMES_SENDERS;
    long head = bare | Cell.head(0, 0, 0, senderCount, flags);

    int partition = goesOn ? OPEN : Keys.partition(key);
    int at = ends[partition] + 1;
    ends[partition] = at + Cell.length(head);
    if (ends[partition] > cells[partition].length) {
      cells[partition] = Arrays.copyOf(cells[partition], ends[partition] + ends[partition] / 2);
    }
    long[] out = cells[partition];
    int beforeWitnesses = Cell.firstReceiveAt(head);
    System.arraycopy(from, draft - 1, out, at - 1, beforeWitnesses + 1);
    out[at] = head;
    out[at + Cell.PARENT] = walk.parent;
    if (goesOn) {
      open.addWalk(key, walk, senderCount - walk.senderCount, at);
    }
    at += beforeWitnesses;
    if ((flags & Cell.HAS_FIRST_RECEIVE) != 0) {
      // Most steps have no such effect, so the key's owner is not to look for one.
      long notYet = (needs & IS_SEND) != 0 ? Stamp.NONE : Stamp.UNKNOWN;
      out[at++] = received ? records.id(receive) : notYet;
      out[at++] = received ? records.hops.actor(receive) : 0;
    }
    for (int sender = 0; sender < senderCount; sender++) {
      boolean found = sender < walk.senderCount;
      out[at++] = found ? walk.senders[2 * sender] : Stamp.NONE;
      out[at++] = found ? walk.senders[2 * sender + 1] : 0;
    }
    for (int sender = 0; sender < senderCount && (flags & Cell.NAMES_SENDERS) != 0; sender++) {
      out[at++] = sender < walk.senderCount ? walk.names[sender] : 0;
    }
    System.arraycopy(from, draft + beforeWitnesses, out, at, Cell.valueWords(head));
  }

  private void addStepsBack(Records records, int position, int draft) {
    for (int at = draft + Cell.USES; at < draft + Cell.firstReceiveAt(drafts[draft]); at++) {
      int steps = plan.slot(Use.slot(drafts[at])).steps;
      if (steps != Clause.NONE) {
        drafts[at] = stepsBack.addTo(drafts[at], records, position, steps);
      }
      olderSteps.add(steps == Clause.NONE ? PieceTable.ELSEWHERE : stepsBack.olderStep);
    }
  }

  private void compareOlderSteps(Records records, int draft, int parent) {
    for (int at = draft + Cell.USES; at < draft + Cell.firstReceiveAt(drafts[draft]); at++) {
      int step = olderSteps.getInt(olderStepsTaken++);
      if (step != PieceTable.ELSEWHERE
          && parent != PieceTable.ELSEWHERE
          && stepsBack.isSurelyNotAfter(records, step, parent)) {
        drafts[at] |= Use.OLDER_STEPS_NOT_AFTER_PARENT;
      }
    }
  }
}
