package io.causeline.engine.protocol;

import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.Role;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What has become of an <em>undecided</em> record: a tentative step, or a record whose role is
 * provisional.
 *
 * @param clock the record's while it is open, and then its outcome's
 * @param role the outcome's, if the record is confirmed
 */
public record Fate(long record, long clock, State state, @Nullable Role role) {
  /** Whether the record has an outcome, and which. */
  public enum State {
    OPEN,
    CONFIRMED,
    WITHDRAWN
  }

  public boolean isOpen() {
    return state == State.OPEN;
  }

  /** Each role is written once. */
  public static void writeAll(Collection<Fate> fates, ByteWriter out) {
    List<Role> roles = fates.stream().map(Fate::role).filter(Objects::nonNull).distinct().toList();
    out.varint(roles.size());
    roles.forEach(role -> role.write(out));
    out.varint(fates.size());
    for (Fate fate : fates) {
      out.int8(fate.state.ordinal()).varint(fate.record).varint(fate.clock);
      if (fate.role != null) {
        out.varint(roles.indexOf(fate.role));
      }
    }
  }

  public static List<Fate> readAll(ByteReader in) {
    List<Role> roles = in.list(Role::read);
    return in.list(
        each -> {
          State state = in.oneOf(State.values());
          return new Fate(
              in.varint(),
              in.varint(),
              state,
              state == State.CONFIRMED ? roles.get(in.count()) : null);
        });
  }
}
