package io.causeline.engine.slice.link;

import io.causeline.engine.host.EngineConfig;
import io.causeline.engine.host.Timing;
import io.causeline.engine.host.WorkGuard;
import io.causeline.engine.pieces.Piece;
import io.causeline.engine.pieces.PieceSource;
import io.causeline.engine.pieces.Sealed;
import io.causeline.engine.pieces.Sealer;
import io.causeline.engine.plan.Identities;
import io.causeline.engine.plan.Plan;
import io.causeline.engine.plan.RecordType;
import io.causeline.engine.plan.RecordTypes;
import io.causeline.engine.protocol.Announcement;
import io.causeline.engine.protocol.CrossingRecord;
import io.causeline.engine.protocol.Extent;
import io.causeline.engine.protocol.Fate;
import io.causeline.engine.protocol.NameRecord;
import io.causeline.engine.protocol.Outline;
import io.causeline.engine.protocol.Renumbering;
import io.causeline.engine.protocol.Silences;
import io.causeline.engine.protocol.StatedErrors;
import io.causeline.engine.protocol.ThreadKeys;
import io.causeline.engine.protocol.WitnessHints;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.Homes;
import io.causeline.wire.Keys;
import io.causeline.wire.LossCause;
import io.causeline.wire.Notice;
import io.causeline.wire.Role;
import io.causeline.wire.Slices;
import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Turns one sealed slice at a time into a {@link Linked}: a cell for each event that a rule names,
 * an index for later questions, and an outline of what every partition must know, such as losses.
 * One thread uses it.
 *
 * <p>It decodes and scans each piece while that is in the cache, and completes the cells' witnesses
 * once all pieces are read. A piece that cannot be decoded is announced as a loss, so a missing
 * record is never taken for an event that did not happen.
 */
public final class Linker {
  /** An actor whose message was sent so many slices ago is behind, like one that is busy. */
  private static final int STALE_SLICES = 5;

  private final Decoder decoder;
  private final Plan noRules = new Plan();
  private final long searchMicros;
  private final CellWriter cells = new CellWriter();
  private final CellRoom room = new CellRoom(cells);
  private final Events events = new Events(cells, room);
  private final ByteWriter values = new ByteWriter();
  private final IndexKeys index = new IndexKeys();
  private final Handlings handlings;
  private final PieceScan scan;
  private final IntArrayList stepped = new IntArrayList();

  /**
   * A fingerprint, its news and its actor, and so on, where triggers would otherwise have to count
   * steps.
   */
  private final LongArrayList heard = new LongArrayList();

  /** The journals' marks, as {@link Edges}. */
  private final LongArrayList marks = new LongArrayList();

  private final List<Fate> fates = new ArrayList<>();
  private Announcements announcements = new Announcements();

  /** If false, only the index of what it gives is of use. That takes half the time. */
  private boolean withCells;

  /** The size of a slice's {@link CellRoom}. */
  public long cellBytesMax = Long.MAX_VALUE;

  /** After a slice with more cells than this, it keeps no arrays for the next. */
  public long keptBytesMax = Long.MAX_VALUE;

  public WitnessHints hints = WitnessHints.NONE;

  public EngineConfig.Archiving archiving = EngineConfig.Archiving.AS_RULES_NEED;

  public Linker(RecordTypes types, long searchMicros) {
    this.searchMicros = searchMicros;
    decoder = new Decoder(types);
    cells.stepsBack.newsInPiece = decoder::news;
    handlings = new Handlings(types);
    scan = new PieceScan(handlings, index);
  }

  /**
   * Returns null if the slice must be sealed again later: the disk has lost a piece, which is then
   * forgotten, or a record was read under newer rules than these.
   */
  public @Nullable Linked link(
      Sealed sealed,
      PieceTable table,
      Records records,
      Plan plan,
      PieceSource source,
      boolean withCells) {
    return assemble(sealed, table, records, plan, source, withCells, false);
  }

  /** The same, but no record is read, and all count as lost. */
  public @Nullable Linked giveUp(
      Sealed sealed,
      PieceTable table,
      Records records,
      Plan plan,
      PieceSource source,
      boolean withCells) {
    return assemble(sealed, table, records, plan, source, withCells, true);
  }

  private @Nullable Linked assemble(
      Sealed sealed,
      PieceTable table,
      Records records,
      Plan plan,
      PieceSource source,
      boolean withCells,
      boolean givesUp) {
    this.withCells = withCells;
    begin(table, records, plan, Slices.lastMicro(sealed.extent().slice()));
    boolean archives =
        withCells
            && switch (archiving) {
              case ALL -> true;
              case NONE -> false;
              case AS_RULES_NEED ->
                  plan.needsArchives(Math.min(searchMicros, source.searchableMicros()));
            };
    IntList lacking = new IntArrayList(sealed.extent().lacking());
    announcements.ties.addSilent(sealed.silent());
    sealed.holes().forEach(announcements::add);
    sealed.foretold().forEach(announcements::add);
    for (Piece piece : sealed.pieces()) {
      BatchHeader whole = piece.wholeHeader();
      if (whole == null) {
        source.index().forget(piece.header());
        return null;
      }
      announcements.addHeader(whole, plan.edition().version());
    }
    for (int piece = 0; piece < table.pieces.length; piece++) {
      BatchHeader header = table.pieces[piece].header();
      byte[] batch = table.pieces[piece].bytes();
      if (batch == null) {
        source.index().forget(header);
        return null;
      }
      int firstActor = records.actorCount();
      String problem =
          givesUp && header.records() > 0
              ? "their slice " + WorkGuard.REASON
              : decoder.decode(records, piece, batch);
      if (problem == null) {
        read(records, piece, firstActor);
        announceEndedSenders(records, piece, sealed.endedUnheard());
        continue;
      }
      records.putMissing(table.starts[piece], table.starts[piece + 1]);
      records.hops.putMissing(table.starts[piece], table.starts[piece + 1]);
      lacking.add(header.node());
      // A misdated piece has the announcement of its header.
      if (!Sealer.isMisdated(header)) {
        long to = Math.max(header.since(), Math.max(header.watermark(), header.latest()));
        LossCause cause =
            LossCause.of(
                LossCause.Kind.BATCH_UNREADABLE, "its records could not be read: " + problem);
        announcements.add(
            Announcement.of(
                Announcement.Kind.LOST_EVENTS, header.node(), header.since(), to, cause));
      }
    }
    if (handlings.planVersionNeeded() > plan.edition().version()) {
      return null;
    }
    long earlierThrough = lacking.isEmpty() ? sealed.extent().latestEarlier() : Long.MAX_VALUE;
    records.hops.names = new SenderNames(handlings.seen);
    cells.complete(records, earlierThrough);
    if (withCells && !cells.carriers.isEmpty()) {
      cells.carriers.walk(records, handlings.seen, cells.open.effects);
    }
    SliceCells finished = cells.cells(cells.draftBytes() <= keptBytesMax);
    RecordIndex built = index.toIndex(table.size());
    byte[] outline = outline(records, sealed, lacking, plan, source.searchableMicros());
    long[][] edges = cells.edges();
    var falls =
        new ClockFalls(sealed, lacking, announcements.clockErrors, source.index(), edges, marks);
    return new Linked(
        records,
        built,
        archives ? Unstored.of(sealed, lacking, table, index) : null,
        outline,
        finished,
        edges,
        cells.open,
        falls,
        cells.unreceived,
        lacking,
        scan.messages);
  }

  /** What the last slice's cells took of their room. */
  public long cellBytes() {
    return cells.draftBytes();
  }

  /** The same for the largest slice whose arrays it still has. */
  public long largestCellBytes() {
    return cells.largestBytes();
  }

  public boolean hasLackedBytes() {
    return room.hasLackedBytes();
  }

  /** Finds only the keys of pieces that are all at hand. They last until the next call. */
  public IndexKeys keysOf(PieceTable table, Records records) {
    begin(table, records, noRules, 0);
    for (int piece = 0; piece < table.pieces.length; piece++) {
      int firstActor = records.actorCount();
      if (decoder.decode(records, piece, Objects.requireNonNull(table.pieces[piece].bytes()))
          == null) {
        read(records, piece, firstActor);
      }
    }
    return index;
  }

  private void begin(PieceTable table, Records records, Plan plan, long sliceEnd) {
    records.reset(table, 0, table.pieces.length);
    records.hops.makeRoom(table.size());
    records.reach = hints.longPaths() ? OpenWitnesses.REACH_MAX : OpenWitnesses.USUAL_REACH;
    cells.reset(plan, hints, table.size(), sliceEnd);
    room.beginSlice(cellBytesMax);
    handlings.beginSlice(plan);
    index.clear();
    stepped.clear();
    heard.clear();
    cells.stepsBack.feeds.clear();
    marks.clear();
    fates.clear();
    announcements = new Announcements();
    scan.beginSlice(table);
  }

  /** Cells travel latest first. */
  private void read(Records records, int piece, int firstActor) {
    scan.read(records, piece, firstActor, cells.receivers);
    for (int at = scan.special.count - 1; at >= 0; at--) {
      readSpecial(records, scan.special.at[at], records.table.starts[piece]);
    }
    for (int at = 0; at < scan.lastSteps.count; at++) {
      int position = scan.lastSteps.at[at];
      indexStep(
          records,
          position,
          scan.stepsOf(records.actorNumber(position) - firstActor),
          decoder.news(position - records.table.starts[piece]));
    }
    for (int at = 0; at < scan.lastRecords.count; at++) {
      // An incarnation that neither starts nor stops in some time is found by what it does.
      int position = scan.lastRecords.at[at];
      index.addFar(Identities.activityKey(records.actor(position)), position);
    }
    events.beginPiece(records, piece);
    for (int at = scan.events.count - 1; withCells && at >= 0; at--) {
      int position = scan.events.at[at];
      events.match(records, position, handlings.of(records.typeNumber(position)), announcements);
    }
    for (int at = 0; withCells && at < scan.lastSteps.count; at++) {
      int position = scan.lastSteps.at[at];
      int actor = records.actorNumber(position) - firstActor;
      if (scan.stepsOf(actor) >= Feeds.STEPS_MIN) {
        addFeed(records, position, scan.lastRecordOf(actor));
      }
    }
  }

  private void addFeed(Records records, int step, int last) {
    for (long kind : handlings.of(records.typeNumber(step)).steppedKindCodes) {
      int fingerprint = Outline.fingerprint(RecordType.address(kind, records.idCode(step)));
      cells.stepsBack.feeds.add(records, last, fingerprint, cells.stepsBack.newsInPiece);
    }
  }

  /**
   * A message that such a node sent after its end shows that it runs on. All that led to the
   * message is lost.
   */
  private void announceEndedSenders(Records records, int piece, Int2LongMap endedAt) {
    if (endedAt.isEmpty()) {
      return;
    }
    Int2ObjectMap<Notice.OldCauses> old = null;
    for (int at = records.table.starts[piece]; at < records.table.starts[piece + 1]; at++) {
      long cause = records.cause(at);
      int node = Stamp.node(cause);
      if (Stamp.isRecord(cause) && endedAt.containsKey(node)) {
        old = old == null ? oldCausesIn(records.table.pieces[piece]) : old;
        Notice.OldCauses dated = old.get(node);
        long sentBy = dated != null && cause <= dated.record() ? dated.clock() : records.clock(at);
        if (sentBy > endedAt.get(node)) {
          announcements.heardAfterItsEnd(node, sentBy);
        }
      }
    }
  }

  private static Int2ObjectMap<Notice.OldCauses> oldCausesIn(Piece piece) {
    Int2ObjectMap<Notice.OldCauses> byNode = new Int2ObjectOpenHashMap<>();
    for (Notice notice :
        Objects.requireNonNullElse(piece.wholeHeader(), piece.header()).notices()) {
      if (notice instanceof Notice.OldCauses old) {
        byNode.put(Stamp.node(old.record()), old);
      }
    }
    return byNode;
  }

  private void readSpecial(Records records, int position, int pieceStart) {
    Handling handling = handlings.of(records.typeNumber(position));
    if (handling.isOfThread) {
      indexThread(records, position, handling, pieceStart);
    }
    // An unknown previous record lies in a declared loss, which may be hours earlier.
    if (Stamp.isUnknown(records.cause(position))) {
      announcements.unknownCause(records.cause(position), records.clock(position));
    }
    if (handling.tellsFate) {
      fates.add(fateIn(records, position));
    }
    if (handling.hasStepsWithoutId) {
      handling.noteClock(records.clock(position));
    } else if (handling.boundsIncarnation) {
      handling.noteClock(records.clock(position));
      index.addFar(Identities.livesKey(records.actor(position)), position);
      cells.addIncarnationEdge(records, position);
    } else if (handling.type.mark().hasJournalState()) {
      indexMark(records, position, handling);
    } else if (handling.isOfName) {
      indexName(records, position, handling.type);
    }
    if (handling.isOfCrossing) {
      indexCrossing(records, position);
    }
    if (handling.hidesStart
        || (records.previous(position) == Stamp.UNKNOWN
            && handling.type.role.outlivesIncarnations()
            && !records.onStrand(position))) {
      announcements.unseenStart(Stamp.node(records.id(position)));
    }
  }

  private void indexThread(Records records, int position, Handling handling, int pieceStart) {
    long previous = records.previous(position);
    if (Stamp.isRecord(previous) && previous < records.id(pieceStart)) {
      index.addFar(ThreadKeys.ofThread(records.vertex(position, values)), position);
    }
    if (handling.isWaitWithValues) {
      indexWait(records, position);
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

  private void indexMark(Records records, int position, Handling handling) {
    long state = records.fieldCode(position, 0);
    long clock = records.clock(position);
    handling.noteClock(clock);
    if (handling.type.handsOver()) {
      announcements.journals.reached(state, clock);
    } else {
      long age = records.field(position, 2) instanceof Long millis ? millis : 0;
      announcements.journals.recovered(Stamp.node(records.id(position)), state, clock, age);
      // It may continue an actor of another name, whose steps count too.
      for (String kind : handling.countedKinds) {
        long address = RecordType.address(kind, records.idCode(position));
        stepped.add(Outline.tally(Outline.fingerprint(address), Outline.MANY_STEPS));
      }
    }
    if (state == Keys.UNREADABLE) {
      announcements.widen(Announcement.Kind.HIDDEN_HAND_OFF, "id", "", 0, clock);
    } else {
      index.addFar(state, position);
      Edges.add(marks, state, records, position);
    }
    if (handling.type.describesLife()) {
      index.addFar(Identities.livesKey(records.actor(position)), position);
    }
  }

  private void indexCrossing(Records records, int position) {
    CrossingRecord crossing = new CrossingRecord(records.vertex(position, values));
    announcements.crossings.add(crossing);
    announcements.crossings.writes.add(crossing, position);
    records.hasReads |= crossing.position != 0 && CrossingRecord.isRead(crossing.record.type);
    LongArrayList keys = new LongArrayList(4);
    crossing.addKeys(keys);
    keys.forEach((long key) -> index.addFar(key, position));
  }

  private void indexWait(Records records, int position) {
    ThreadKeys.ofValues(records.vertex(position, values))
        .forEach((long key) -> index.addFar(key, position));
  }

  private void indexName(Records records, int position, RecordType type) {
    NameRecord.keys(
        type.freesName(),
        field -> field < type.fields().size() ? records.wholeField(position, field) : 0,
        key -> index.addFar(key, position));
  }

  private void indexStep(Records records, int position, int steps, long news) {
    for (long kind : handlings.of(records.typeNumber(position)).steppedKindCodes) {
      long address = RecordType.address(kind, records.idCode(position));
      index.add(RecordIndex.stepsKey(address), position);
      stepped.add(Outline.tally(Outline.fingerprint(address), steps));
      if (news < records.clock(position) - Timing.STEPS_COUNTED_AFTER
          && (steps > 1 || !records.table.seemsWithin(records.cause(position), STALE_SLICES))) {
        heard.add(Outline.fingerprint(address));
        heard.add(news);
        heard.add(Keys.combine(records.actor(position), Stamp.node(records.id(position))));
      }
    }
  }

  private byte[] outline(
      Records records, Sealed slice, IntList lacking, Plan plan, long retentionMicros) {
    Extent sealed = slice.extent();
    Events.announceMatches(handlings.seen, announcements);
    room.announce(plan, announcements);
    List<RecordType> routed = new ArrayList<>();
    for (Handling handling : handlings.seen) {
      announceIds(handling);
      if (handling.routes.length > 0 || cells.carriers.has(handling.type)) {
        routed.add(handling.type);
      }
    }
    announceSchemesInUse(sealed.latest());
    long[] fingerprints = new long[(stepped.size() + 1) / 2];
    for (int at = 0; at < stepped.size(); at++) {
      fingerprints[at / 2] |= Integer.toUnsignedLong(stepped.getInt(at)) << at % 2 * Integer.SIZE;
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
            new Silences(slice.rosterTime(), slice.silent(), announcements.ties.removedSilent()),
            StatedErrors.of(announcements.clockErrors),
            retentionMicros,
            announcements.all(),
            fingerprints,
            newsAges(sealed.latest()),
            cells.stepsBack.feeds.toArray(),
            announcements.crossings.writes.words(records),
            fates,
            cells.receivers.showSlowHops())
        .write(out);
    ByteWriter legend = new ByteWriter();
    Renumbering.write(legend, routed, plan, retired -> false);
    return out.blob(legend.toArray()).toArray();
  }

  private long[] newsAges(long latest) {
    long[] ages = new long[heard.size() / 3 * 2];
    for (int at = 0; at < heard.size() / 3; at++) {
      long age = Math.min(latest - heard.getLong(3 * at + 1), Integer.MAX_VALUE);
      ages[2 * at] = heard.getLong(3 * at) << Integer.SIZE | age;
      ages[2 * at + 1] = heard.getLong(3 * at + 2);
    }
    return ages;
  }

  /** An entity is known by its id, so one that is absent or hashed anew hides its hand-offs. */
  private void announceIds(Handling handling) {
    Role role = handling.type.role;
    for (long clock :
        handling.lastClock == 0
            ? new long[0]
            : new long[] {handling.firstClock, handling.lastClock}) {
      for (String kind : handling.steppedKinds) {
        announcements.widen(Announcement.Kind.STEPS_WITHOUT_ID, kind, "", 0, clock);
      }
      if (handling.type.mark().writesJournal()) {
        announcements.crossings.notePosition(role, clock);
      }
      if (handling.boundsIncarnation && hidesIdentity(role)) {
        announcements.widen(Announcement.Kind.HIDDEN_HAND_OFF, "id", "", 0, clock);
      } else if (handling.boundsIncarnation || handling.type.mark().hasJournalState()) {
        announcements.widen(Announcement.Kind.ID_SCHEME, "", "", schemeOf(role), clock);
      }
    }
  }

  /** It comes after all the slice's starts and stops, which may begin such a scheme. */
  private void announceSchemesInUse(long latest) {
    for (Handling handling : handlings.seen) {
      Role role = handling.type.role;
      if (role.outlivesIncarnations()) {
        announcements.widen(Announcement.Kind.ID_SCHEME_IN_USE, "", "", schemeOf(role), latest);
      }
    }
  }

  /** An agent that names no home gives the same entity another identity. */
  private static long schemeOf(Role role) {
    return role.identityScheme() ^ (Homes.realm(role.home()) == 0 ? 0 : 1);
  }

  private static boolean hidesIdentity(Role role) {
    return !role.idComparable() && role.nature() == Role.Nature.ENTITY;
  }
}
