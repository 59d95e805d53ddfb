package io.causeline.engine.order;

import io.causeline.engine.plan.Answer;
import io.causeline.engine.protocol.CrossingRecord;
import io.causeline.engine.protocol.Vertex;
import io.causeline.engine.protocol.Walk;
import io.causeline.engine.protocol.WriteWitness;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Role;
import org.jspecify.annotations.Nullable;

/**
 * Asks for the read at which an event's causes begin, where its cell does not show that, as behind
 * a timer. It takes one question for each slice on the way, and a search takes many more.
 */
public final class NearestRead {
  private static final int CAUSES_MAX = 64;

  private NearestRead() {}

  /** That read's {@link WriteWitness#code}, if an allowed path leads from it; otherwise 0. */
  public static long before(Graph graph, long event, @Nullable Through through, long since) {
    Vertex last = graph.find(event, Walk.CAUSES, since);
    Vertex at = last;
    boolean amongReaders = false;
    for (int left = CAUSES_MAX; left > 0 && at != null && last != null; left--) {
      Role.Nature nature = at.type.role.nature();
      boolean reader = nature == Role.Nature.THREAD || nature == Role.Nature.OPAQUE;
      boolean unknown = nature == Role.Nature.OPAQUE && CrossingRecord.isUntracedRead(at.type);
      if (through != null
          && (reader
              ? unknown
              : amongReaders || !(at.sharesHomeWith(last) || through.names(at) == Answer.YES))) {
        return 0;
      } else if (CrossingRecord.isUnstampedRead(at)) {
        return WriteWitness.code(new CrossingRecord(at));
      }
      amongReaders = reader;
      Vertex cause =
          graph.find(at.kind() == RecordKind.WAIT ? at.previous : at.cause, Walk.CAUSES, since);
      at = cause != null && through != null && cause.hidesCausesFrom(at) ? null : cause;
    }
    return 0;
  }
}
