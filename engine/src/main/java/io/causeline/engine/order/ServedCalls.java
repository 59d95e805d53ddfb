package io.causeline.engine.order;

import io.causeline.engine.protocol.CrossingRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Keeps a request and its response together, for a side that goes back by guesses. If that has
 * taken a server's response for the answer to some call, then the server's request can only be that
 * call's. This holds while the side has come to the request by no other way.
 */
final class ServedCalls {
  /** For a response that was reached by a guess: the further reads that it was taken for. */
  private final Map<Reached.Visit, List<CrossingRecord>> otherReads = new HashMap<>(0);

  /** The responses of which some past has been reached by another way too. */
  private final Set<Reached.Visit> bypassed = new HashSet<>(0);

  /** Whether an entrance that the side has reached may be this exit. */
  boolean allows(CrossingRecord exit, CrossingRecord entrance, Reached.Visit visit) {
    Reached.Visit crossed = visit.lastCrossed;
    if (crossed == null
        || crossed.from == null
        || !entrance.transport.isRequest()
        || bypassed.contains(crossed)) {
      return true;
    }
    CrossingRecord response = new CrossingRecord(crossed.record);
    return !(response.transport.isResponse() && response.isOfSameCall(entrance))
        || exit.mayBeOfSameCall(new CrossingRecord(crossed.from.record))
        || otherReads.getOrDefault(crossed, List.of()).stream().anyMatch(exit::mayBeOfSameCall);
  }

  /** Notes that the side has come to a record again. Returns whether that may allow more. */
  boolean reachAgain(Reached.Visit known, Reached.Visit via) {
    Reached.Visit crossed = known.lastCrossed;
    if (crossed == null || via == known.from || via.lastCrossed == crossed) {
      return false;
    } else if (known != crossed || !Reached.crossesBack(via.record, known.record)) {
      return bypassed.add(crossed);
    }
    List<CrossingRecord> reads = otherReads.computeIfAbsent(crossed, none -> new ArrayList<>());
    return reads.stream().noneMatch(read -> read.record.id == via.record.id)
        && reads.add(new CrossingRecord(via.record));
  }
}
