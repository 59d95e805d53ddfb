package io.causeline.engine.slice;

import io.causeline.engine.pieces.Piece;
import io.causeline.engine.pieces.PieceSource;
import io.causeline.engine.pieces.Sealed;
import io.causeline.engine.plan.Identities;
import io.causeline.engine.plan.Plan;
import io.causeline.engine.plan.RecordType;
import io.causeline.engine.plan.RecordTypes;
import io.causeline.engine.protocol.Cell;
import io.causeline.engine.protocol.CrossingRecord;
import io.causeline.engine.protocol.Extent;
import io.causeline.engine.protocol.Fate;
import io.causeline.engine.protocol.Legend;
import io.causeline.engine.protocol.NameRecord;
import io.causeline.engine.protocol.Outline;
import io.causeline.engine.protocol.Remark;
import io.causeline.engine.protocol.StatedErrors;
import io.causeline.engine.protocol.ThreadKeys;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.Homes;
import io.causeline.wire.Keys;
import io.causeline.wire.LossCause;
import io.causeline.wire.Role;
import io.causeline.wire.Slices;
import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads one sealed slice at a time. One thread uses it. */
final class Linker {
  private final Decoder decoder;
  private final long searchMicros;
  private final CellWriter cells = new CellWriter();
  private final Events events = new Events(cells);
  private final ByteWriter values = new ByteWriter();
  private final LongArrayList indexKeys = new LongArrayList();
  private final IntArrayList indexPositions = new IntArrayList();

  /** The keys of the index that are about other slices: their records, and entities. */
  private final LongArrayList farKeys = new LongArrayList();

  private final IntArrayList stepped = new IntArrayList();
  private final List<Handling> typesSeen = new ArrayList<>();

  /** By the type's number, for the slice at hand. */
  private @Nullable Handling[] handlings = new Handling[0];

  /** By the actor's number: whether its last step has been indexed. */
  private final BitSet lastStepSeen = new BitSet();

  /** The same for its last record of any kind. */
  private final BitSet lastRecordSeen = new BitSet();

  /** The journals' marks, as {@link Edges}. */
  private final LongArrayList marks = new LongArrayList();

  private final List<Fate> fates = new ArrayList<>();
  private Remarks remarks = new Remarks();
  private long messages;
  private boolean archives;

  /** If false, only the index of what it gives is of use. That takes half the time. */
  private boolean withCells;

  /**
   * A send is sought only a few slices back, so this keeps to {@link Cell#FIRST_RECEIVE_WITHIN}.
   */
  private long latestWitness;

  private int planVersionNeeded;

  /** Once a slice's cells take more, its further pieces count as lost. */
  long cellBytesMax = Long.MAX_VALUE;

  Linker(RecordTypes types, long searchMicros) {
    this.searchMicros = searchMicros;
    decoder = new Decoder(types);
  }

  /**
   * Returns null if the slice must be sealed again later: the disk has lost a piece, which is then
   * forgotten, or a record was read under newer rules than these.
   */
  @Nullable Linked link(
      Sealed sealed,
      PieceTable table,
      Records records,
      Plan plan,
      PieceSource source,
      boolean withCells) {
    this.withCells = withCells;
    begin(table, records, plan);
    archives = withCells && plan.needsArchives(Math.min(searchMicros, source.retentionMicros()));
    latestWitness = Slices.lastMicro(sealed.extent().slice()) + Cell.FIRST_RECEIVE_WITHIN / 2;
    IntList lacking = new IntArrayList(sealed.extent().lacking());
    sealed.holes().forEach(remarks::add);
    sealed.foretold().forEach(remarks::add);
    for (Piece piece : sealed.pieces()) {
      BatchHeader whole = piece.wholeHeader();
      if (whole == null) {
        source.index().forget(piece.header());
        return null;
      }
      remarks.addHeader(whole, plan.edition().version());
    }
    for (int piece = 0; piece < table.pieces.length; piece++) {
      BatchHeader header = table.pieces[piece].header();
      byte[] batch = table.pieces[piece].bytes();
      if (batch == null) {
        source.index().forget(header);
        return null;
      }
      String problem;
      if (header.records() > 0 && cells.draftBytes() > cellBytesMax) {
        problem = "there was no room for so many at once";
        records.putMissing(table.starts[piece], table.starts[piece + 1]);
      } else {
        problem = decoder.decode(records, piece, batch);
      }
      if (problem == null) {
        read(records, table.starts[piece], table.starts[piece + 1], plan);
      } else if (Decoder.isMisdated(header)) {
        // Its header's remark is the loss.
        lacking.add(header.node());
      } else {
        lacking.add(header.node());
        long to = Math.max(header.since(), Math.max(header.watermark(), header.latest()));
        LossCause cause =
            LossCause.of(
                LossCause.Kind.BATCH_UNREADABLE, "its records could not be read: " + problem);
        remarks.add(Remark.of(Remark.Kind.LOST_EVENTS, header.node(), header.since(), to, cause));
      }
    }
    if (planVersionNeeded > plan.edition().version()) {
      return null;
    }
    long earlierThrough = lacking.isEmpty() ? sealed.extent().latestEarlier() : Long.MAX_VALUE;
    cells.complete(records, earlierThrough, Slices.lastMicro(sealed.extent().slice()));
    RecordIndex index = index(table);
    byte[] outline = outline(sealed.extent(), lacking, plan, source.retentionMicros());
    long[][] edges = cells.edges();
    var falls = new ClockFalls(sealed, lacking, remarks.clockErrors, source.index(), edges, marks);
    return new Linked(
        records,
        index,
        archives ? ArchivedSlice.describe(sealed.extent(), lacking, table, index, farKeys) : null,
        outline,
        cells.cells(),
        edges,
        cells.open,
        falls,
        cells.keysOfUnreceived,
        lacking,
        messages);
  }

  /** Makes only the index of a slice whose pieces are all at hand, and under no rule. */
  RecordIndex indexAgain(PieceTable table, Records records) {
    Plan none = new Plan();
    begin(table, records, none);
    for (int piece = 0; piece < table.pieces.length; piece++) {
      if (decoder.decode(records, piece, Objects.requireNonNull(table.pieces[piece].bytes()))
          == null) {
        read(records, table.starts[piece], table.starts[piece + 1], none);
      }
    }
    return index(table);
  }

  private RecordIndex index(PieceTable table) {
    return new RecordIndex(
        indexKeys.elements(), indexPositions.elements(), indexKeys.size(), table.size());
  }

  private void begin(PieceTable table, Records records, Plan plan) {
    records.reset(table, 0, table.pieces.length);
    cells.reset(plan, table.size());
    indexKeys.clear();
    indexPositions.clear();
    farKeys.clear();
    stepped.clear();
    typesSeen.clear();
    lastStepSeen.clear();
    lastRecordSeen.clear();
    marks.clear();
    fates.clear();
    Arrays.fill(handlings, null);
    remarks = new Remarks();
    messages = 0;
    planVersionNeeded = 0;
  }

  /** Goes through a piece from its end, so that each actor's last step is met first. */
  private void read(Records records, int start, int end, Plan plan) {
    long firstId = records.id(start);
    for (int position = end - 1; position >= start; position--) {
      Handling handling = handling(records, position, plan);
      long cause = records.cause(position);
      long previous = records.previous(position);
      if (Stamp.isRecord(cause) && cause != previous) {
        index(cause, position);
        if (archives && records.table.position(cause) == PieceTable.ELSEWHERE) {
          farKeys.add(cause);
        }
      }
      if (Stamp.isRecord(previous) && previous < firstId) {
        index(previous, position);
        farKeys.add(previous);
        if (handling.isOfThread) {
          indexFar(ThreadKeys.ofThread(records.vertex(position, values)), position);
        }
      }
      if (handling.isWaitWithValues) {
        indexWait(records, position);
      }
      // An unknown previous record lies in a declared loss, which may be hours earlier.
      if (cause == Stamp.UNKNOWN) {
        remarks.unknownCause(records.clock(position));
      }
      if (withCells
          && Stamp.isRecord(cause)
          && records.causeIndex(position) == 0
          && !records.onStrand(position)
          && !handling.type.isTentative()
          && records.clock(position) <= latestWitness) {
        cells.addReceive(records, position);
      }
      if (handling.type.mayBeStep()) {
        messages++;
      }
      if (handling.tellsFate) {
        fates.add(fateIn(records, position));
      }
      if (handling.steppedKinds.length > 0) {
        indexStep(records, position, handling);
      } else if (handling.boundsIncarnation) {
        handling.noteClock(records.clock(position));
        indexFar(Identities.livesKey(records.actor(position)), position);
        cells.addIncarnationEdge(records, position);
      } else if (handling.type.mark().hasJournalState()) {
        indexMark(records, position, handling);
      } else if (handling.isOfName) {
        indexName(records, position, handling.type);
      }
      if (handling.outlivesIncarnations && !records.onStrand(position)) {
        indexActivity(records, position);
      }
      if (handling.isOfCrossing) {
        indexCrossing(records, position);
      }
      if (handling.hidesStart) {
        remarks.unseenStart(Stamp.node(firstId));
      }
      if (!Stamp.isRecord(previous) && !records.onStrand(position)) {
        // Steps are found by going back from the last, so those before a break need their own.
        lastStepSeen.clear(records.actorNumber(position));
      }
      if (withCells && handling.routes.length > 0) {
        events.match(records, position, handling, remarks);
      }
    }
  }

  private static Fate fateIn(Records records, int position) {
    long clock = records.clock(position);
    return switch (records.kind(position)) {
      case CONFIRMED ->
          new Fate(
              records.cause(position), clock, Fate.State.CONFIRMED, records.type(position).role);
      case WITHDRAWN -> new Fate(records.cause(position), clock, Fate.State.WITHDRAWN, null);
      default -> new Fate(records.id(position), clock, Fate.State.OPEN, null);
    };
  }

  private Handling handling(Records records, int position, Plan plan) {
    int number = records.typeNumber(position);
    Handling handling = number < handlings.length ? handlings[number] : null;
    return handling != null ? handling : addHandling(records.type(position), plan);
  }

  private Handling addHandling(RecordType type, Plan plan) {
    if (type.number >= handlings.length) {
      handlings = Arrays.copyOf(handlings, 2 * type.number);
    }
    Handling handling = new Handling(type, plan);
    handlings[type.number] = handling;
    typesSeen.add(handling);
    planVersionNeeded = Math.max(planVersionNeeded, type.planVersion());
    return handling;
  }

  private void index(long key, int position) {
    indexKeys.add(key);
    indexPositions.add(position);
  }

  private void indexFar(long key, int position) {
    index(key, position);
    farKeys.add(key);
  }

  /** An incarnation that neither starts nor stops in some time is found by what it does. */
  private void indexActivity(Records records, int position) {
    if (!lastRecordSeen.get(records.actorNumber(position))) {
      lastRecordSeen.set(records.actorNumber(position));
      indexFar(Identities.activityKey(records.actor(position)), position);
    }
    if (records.previous(position) == Stamp.UNKNOWN) {
      remarks.unseenStart(Stamp.node(records.id(position)));
    }
  }

  private void indexMark(Records records, int position, Handling handling) {
    long state = records.fieldCode(position, 0);
    long clock = records.clock(position);
    handling.noteClock(clock);
    if (handling.type.handsOver()) {
      remarks.journals.reached(state, clock);
    } else {
      long age = records.field(position, 2) instanceof Long millis ? millis : 0;
      remarks.journals.recovered(state, clock, age);
    }
    if (state == Keys.UNREADABLE) {
      remarks.widen(Remark.Kind.HIDDEN_HAND_OFF, "id", "", 0, clock);
    } else {
      indexFar(state, position);
      Edges.add(marks, state, records, position);
    }
    if (handling.type.describesLife()) {
      indexFar(Identities.livesKey(records.actor(position)), position);
    }
  }

  private void indexCrossing(Records records, int position) {
    CrossingRecord crossing = new CrossingRecord(records.vertex(position, values));
    remarks.crossings.add(crossing);
    int first = farKeys.size();
    crossing.addKeys(farKeys);
    for (int at = first; at < farKeys.size(); at++) {
      index(farKeys.getLong(at), position);
    }
  }

  private void indexWait(Records records, int position) {
    ThreadKeys.ofValues(records.vertex(position, values))
        .forEach((long key) -> indexFar(key, position));
  }

  private void indexName(Records records, int position, RecordType type) {
    NameRecord.keys(
        type.freesName(), records.vertex(position, values), key -> indexFar(key, position));
  }

  private void indexStep(Records records, int position, Handling handling) {
    Role role = handling.type.role;
    if (!role.idComparable()) {
      handling.noteClock(records.clock(position));
    } else if (!lastStepSeen.get(records.actorNumber(position))) {
      lastStepSeen.set(records.actorNumber(position));
      for (String kind : handling.steppedKinds) {
        long address = RecordType.address(kind, records.idCode(position));
        index(RecordIndex.stepsKey(address), position);
        stepped.add(Outline.print(address));
      }
    }
  }

  private byte[] outline(Extent sealed, IntList lacking, Plan plan, long retentionMicros) {
    Events.remarkOnMatches(typesSeen, remarks);
    List<RecordType> routed = new ArrayList<>();
    for (Handling handling : typesSeen) {
      remarkOnIds(handling);
      if (handling.routes.length > 0) {
        routed.add(handling.type);
      }
    }
    long[] prints = new long[(stepped.size() + 1) / 2];
    for (int at = 0; at < stepped.size(); at++) {
      prints[at / 2] |= Integer.toUnsignedLong(stepped.getInt(at)) << at % 2 * Integer.SIZE;
    }
    var extent =
        new Extent(
            sealed.slice(),
            sealed.lastSlice(),
            lacking,
            sealed.latest(),
            sealed.latestEarlier(),
            sealed.runs());
    ByteWriter out = new ByteWriter();
    new Outline(
            extent,
            plan.edition().version(),
            StatedErrors.of(remarks.clockErrors),
            retentionMicros,
            remarks.all(),
            prints,
            fates)
        .write(out);
    ByteWriter legend = new ByteWriter();
    Legend.write(legend, routed, plan, retired -> false);
    return out.blob(legend.toArray()).toArray();
  }

  /** An entity is known by its id, so one that is absent or hashed anew hides its hand-offs. */
  private void remarkOnIds(Handling handling) {
    Role role = handling.type.role;
    for (long clock :
        handling.lastClock == 0
            ? new long[0]
            : new long[] {handling.firstClock, handling.lastClock}) {
      for (String kind : handling.steppedKinds) {
        remarks.widen(Remark.Kind.STEPS_WITHOUT_ID, kind, "", 0, clock);
      }
      if (handling.type.mark().writesJournal()) {
        remarks.crossings.notePosition(role, clock);
      }
      if (handling.boundsIncarnation && hidesIdentity(role)) {
        remarks.widen(Remark.Kind.HIDDEN_HAND_OFF, "id", "", 0, clock);
      } else if (handling.boundsIncarnation || handling.type.mark().hasJournalState()) {
        // An agent that names no home gives the same entity another identity.
        long scheme = role.idScheme() ^ (Homes.realm(role.home()) == 0 ? 0 : 1);
        remarks.widen(Remark.Kind.ID_SCHEME, "", "", scheme, clock);
      }
    }
  }

  private static boolean hidesIdentity(Role role) {
    return !role.idComparable() && role.nature() == Role.Nature.ENTITY;
  }
}
