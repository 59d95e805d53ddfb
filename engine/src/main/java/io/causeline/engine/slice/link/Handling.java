package io.causeline.engine.slice.link;

import io.causeline.engine.plan.Plan;
import io.causeline.engine.plan.RecordType;
import io.causeline.engine.plan.Route;
import io.causeline.engine.plan.RouteTable;
import io.causeline.engine.protocol.CrossingRecord;
import io.causeline.engine.protocol.ThreadKeys;
import io.causeline.wire.Keys;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Role;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;

/** What is done with the records of one type in one slice, and what has been seen of them. */
final class Handling {
  // The numbers of the bits of its traits.
  static final int STEP = 0;
  static final int COUNTED_STEP = 1;

  /** Such a record is not tentative, and so may serve as a first receive. */
  static final int RECEIVE = 2;

  static final int EVENT = 3;

  /** Such records have keys or announcements of their own. */
  static final int SPECIAL = 4;

  /** The bits between are {@link PieceScan}'s own. */
  static final int OUTLIVES = 8;

  /** Such a record {@link Hops#readsOldResult} if its cause is old. */
  static final int READS_RESULT = 9;

  static final int HAS_NO_STEPS = 10;

  /** The rest of the traits are the flags of {@link Hops}. */
  static final long HOP_FLAGS = -1L << Integer.SIZE;

  /** All that {@link PieceScan} needs. It is never 0. */
  final long traits;

  final RecordType type;
  final Route[] routes;

  /** For each route, whether a record has matched it. */
  final boolean[] matched;

  final RouteTable table;

  /** Its actor's kinds whose steps a window counts, and the same if it may be a step. */
  final String[] countedKinds;

  final String[] steppedKinds;
  final long[] steppedKindCodes;
  final long namedKind;
  final long kindOfAddress;
  final boolean hasStepsWithoutId;
  final boolean boundsIncarnation;
  final boolean isOfName;
  final boolean isOfCrossing;
  final boolean isOfThread;
  final boolean isWaitWithValues;

  /** Whether these are the starts of actors that later records may show to be entities. */
  final boolean hidesStart;

  /** Whether these are undecided records, or outcomes. */
  final boolean tellsFate;

  /** By the set of routes, for those that this slice has had. */
  final Long2ObjectOpenHashMap<Events.Fit> fits = new Long2ObjectOpenHashMap<>();

  long firstClock;
  long lastClock;

  Handling(RecordType type, Plan plan) {
    this.type = type;
    routes = plan.routes(type);
    matched = new boolean[routes.length];
    table = plan.routeTable(type);
    namedKind = plan.throughNames().kindOf(type.role);
    kindOfAddress = plan.throughNames().kindOfAddress(type.role);
    tellsFate = type.isUndecided() || type.kind.isOutcome();
    isOfName = type.isOfName();
    boundsIncarnation = type.boundsIncarnation();
    isOfCrossing = CrossingRecord.isIndexed(type);
    isOfThread = ThreadKeys.isOfThread(type);
    isWaitWithValues = ThreadKeys.isWaitWithValues(type);
    hidesStart =
        type.kind == RecordKind.START
            && type.role.home() != 0
            && !type.role.idComparable()
            && type.role.nature() != Role.Nature.PERSISTENT;
    countedKinds =
        type.role.kinds().stream().filter(plan.steppedKinds()::contains).toArray(String[]::new);
    steppedKinds = type.mayBeStep() ? countedKinds : new String[0];
    steppedKindCodes = Arrays.stream(steppedKinds).mapToLong(Keys::code).toArray();
    hasStepsWithoutId = steppedKinds.length > 0 && !type.role.idComparable();
    traits =
        Hops.flagsOf(type)
            | ((namedKind | kindOfAddress) == 0 ? 0 : Hops.NAMED)
            | bit(STEP, type.mayBeStep())
            | bit(COUNTED_STEP, steppedKinds.length > 0 && !hasStepsWithoutId)
            | bit(RECEIVE, !type.isTentative() && !type.precedesStart())
            | bit(OUTLIVES, type.role.outlivesIncarnations())
            | bit(READS_RESULT, Branches.readsSureResult(type))
            | bit(HAS_NO_STEPS, Branches.hasNoSteps(type.role))
            | bit(EVENT, routes.length > 0)
            | bit(SPECIAL, isSpecial());
  }

  private boolean isSpecial() {
    return tellsFate
        || hasStepsWithoutId
        || boundsIncarnation
        || type.mark().hasJournalState()
        || isOfName
        || isOfCrossing
        || isOfThread
        || hidesStart;
  }

  static long bit(int number, boolean isSet) {
    return isSet ? 1L << number : 0;
  }

  void beginSlice() {
    Arrays.fill(matched, false);
    fits.clear();
    firstClock = Long.MAX_VALUE;
    lastClock = 0;
  }

  void noteClock(long clock) {
    firstClock = Math.min(firstClock, clock);
    lastClock = Math.max(lastClock, clock);
  }
}
