package io.causeline.engine.chain;

import io.causeline.engine.protocol.Vertex;
import io.causeline.report.Event;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Role;
import java.util.Comparator;

/**
 * An event of a chain, and the record that it comes from.
 *
 * @param index 0 for the record's own event; from 1 for the sends after it that have no record
 */
record Placed(Event event, Vertex record, int index) {
  static final Comparator<Placed> BY_TIME =
      Comparator.comparing(Placed::record, Vertex.BY_CLOCK).thenComparingInt(Placed::index);

  String id() {
    return event.id();
  }

  /** Whether both are in one actor's own order on one node, and this one is earlier. */
  boolean precedesOnActor(Placed later) {
    return record.actor == later.record.actor && precedesOnNode(later);
  }

  /** Whether that may be so although the identities differ, since ids were hashed anew between. */
  boolean mayPrecedeUnderOtherId(Placed later) {
    Role role = record.type.role;
    Role laterRole = later.record.type.role;
    return role.identityScheme() != laterRole.identityScheme()
        && role.outlivesIncarnations()
        && role.kind().equals(laterRole.kind())
        && record.step <= later.record.step
        && precedesOnNode(later);
  }

  private boolean precedesOnNode(Placed later) {
    Vertex other = later.record;
    return record.node() == other.node()
        && (record.id < other.id || sharesRecordWithLater(later))
        && !record.onStrand
        && !other.onStrand;
  }

  /**
   * Two sends of one step part at its receive. Sends that are numbered after an aside, a wait or
   * another send may have no such event in common, so they part at the first.
   */
  private boolean sharesRecordWithLater(Placed later) {
    RecordKind kind = record.kind();
    return record.id == later.record.id
        && index < later.index
        && (kind == RecordKind.ASIDE || kind == RecordKind.WAIT || kind == RecordKind.SEND);
  }
}
