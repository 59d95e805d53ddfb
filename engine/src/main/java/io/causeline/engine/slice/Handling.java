package io.causeline.engine.slice;

import io.causeline.engine.plan.Plan;
import io.causeline.engine.plan.RecordType;
import io.causeline.engine.plan.Route;
import io.causeline.engine.plan.RouteTable;
import io.causeline.engine.protocol.CrossingRecord;
import io.causeline.engine.protocol.ThreadKeys;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Role;

/** What is done with the records of one type in one slice, and what has been seen of them. */
final class Handling {
  final RecordType type;
  final Route[] routes;

  /** For each route, whether a record has matched it. */
  final boolean[] matched;

  final RouteTable table;
  final String[] steppedKinds;
  final boolean boundsIncarnation;
  final boolean isOfName;
  final boolean outlivesIncarnations;
  final boolean isOfCrossing;
  final boolean isOfThread;
  final boolean isWaitWithValues;

  /** Whether these are the starts of actors that later records may show to be entities. */
  final boolean hidesStart;

  /** Whether these are undecided records, or outcomes. */
  final boolean tellsFate;

  long firstClock = Long.MAX_VALUE;
  long lastClock;

  Handling(RecordType type, Plan plan) {
    this.type = type;
    routes = plan.routes(type);
    matched = new boolean[routes.length];
    table = plan.routeTable(type);
    tellsFate = type.isUndecided() || type.kind.isOutcome();
    isOfName = type.isOfName();
    boundsIncarnation = type.boundsIncarnation();
    outlivesIncarnations = type.role.outlivesIncarnations();
    isOfCrossing = CrossingRecord.isIndexed(type);
    isOfThread = ThreadKeys.isOfThread(type);
    isWaitWithValues = ThreadKeys.isWaitWithValues(type);
    hidesStart =
        type.kind == RecordKind.START
            && type.role.home() != 0
            && !type.role.idComparable()
            && type.role.nature() != Role.Nature.PERSISTENT;
    steppedKinds =
        type.role.kinds().stream()
            .filter(kind -> type.mayBeStep() && plan.steppedKinds().contains(kind))
            .toArray(String[]::new);
  }

  void noteClock(long clock) {
    firstClock = Math.min(firstClock, clock);
    lastClock = Math.max(lastClock, clock);
  }
}
