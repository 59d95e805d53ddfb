package io.causeline.engine.past;

import io.causeline.engine.plan.RecordType;
import io.causeline.engine.slice.link.Records;
import io.causeline.wire.EventKind;
import io.causeline.wire.Role;
import io.causeline.wire.Shape;
import org.jspecify.annotations.Nullable;

/** One decoded record. It is valid for as long as its {@link RecentRecords} hold it. */
public record Spot(Records records, int position) {
  public RecordType type() {
    return records.type(position);
  }

  public long id() {
    return records.id(position);
  }

  public long clock() {
    return records.clock(position);
  }

  public long cause() {
    return records.cause(position);
  }

  public long previous() {
    return records.previous(position);
  }

  /** Whether it belongs to an actor of the application's, and not to a thread or the framework. */
  public boolean isOfActor() {
    Role role = type().role;
    return role.nature() != Role.Nature.THREAD && !role.isFrameworks();
  }

  /** The class of the application's message that it receives; null if it is no such receive. */
  public @Nullable String received() {
    RecordType type = type();
    Shape shape = type.shape;
    return shape == null
            || shape.name().startsWith("(")
            || shape.standsFor() != null
            || type.event() != EventKind.RECEIVE
            || type.role.isFrameworks()
        ? null
        : shape.name();
  }
}
