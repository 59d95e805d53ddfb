package io.causeline.engine.slice;

import io.causeline.engine.host.Timing;
import io.causeline.engine.plan.Identities;
import io.causeline.engine.plan.RecordType;
import io.causeline.engine.plan.RecordTypes;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.BatchReader;
import io.causeline.wire.ByteReader;
import io.causeline.wire.Keys;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Role;
import io.causeline.wire.Stamp;
import io.causeline.wire.Values;
import io.causeline.wire.WireException;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Decodes pieces into {@link Records}. One thread uses it. */
final class Decoder {
  private static final int KINDS = 16;

  private final RecordTypes types;
  private final BatchReader reader = new BatchReader();
  private final ByteReader idReader = new ByteReader(new byte[0]);

  /** By the reader's number for a role, doubled, and one more for actors that came with no id. */
  private @Nullable RoleTypes[] roles = new RoleTypes[0];

  /** By the actor's number, its place in {@link #roles}. */
  private int[] roleOfActor = new int[0];

  /** The types of one role's records, by shape and kind. */
  private final class RoleTypes {
    final Role role;
    final long kindCode;
    @Nullable RecordType[] byShapeAndKind = new RecordType[0];

    RoleTypes(Role role) {
      this.role = role;
      kindCode = Keys.code(role.kind());
    }

    RecordType current() {
      int at = (reader.shapeIndex() + 1) * KINDS + reader.kind().ordinal();
      if (at >= byShapeAndKind.length) {
        byShapeAndKind = Arrays.copyOf(byShapeAndKind, at + KINDS);
      }
      RecordType type = byShapeAndKind[at];
      if (type == null) {
        type = types.of(role, reader.shape(), reader.kind());
        byShapeAndKind[at] = type;
      }
      return type;
    }
  }

  Decoder(RecordTypes types) {
    this.types = types;
  }

  /**
   * Every deadline, hand-off and bound of a search goes by the clock, so its records are no use.
   */
  static boolean isMisdated(BatchHeader header) {
    return header.clockErrorMicros() > Timing.CLOCK_ERROR_MAX;
  }

  /** Returns what is wrong with the piece, if anything. Its records are then all missing. */
  @Nullable String decode(Records into, int piece, byte[] batch) {
    int start = into.table.starts[piece];
    int end = into.table.starts[piece + 1];
    into.setBytes(piece, batch);
    try {
      BatchHeader header = reader.open(batch);
      if (header.records() != end - start) {
        throw new WireException("a stored batch has changed");
      } else if (header.records() > 0 && isMisdated(header)) {
        throw new WireException("its clock was wrong");
      }
      for (int position = start; reader.next(); position++) {
        if (reader.clock() <= 0 || reader.clock() > header.latest()) {
          throw new WireException("a record's clock is out of range");
        }
        put(into, piece, position, start, batch);
      }
      return null;
    } catch (WireException unreadable) {
      into.putMissing(start, end);
      return String.valueOf(unreadable.getMessage());
    }
  }

  private void put(Records into, int piece, int position, int start, byte[] batch) {
    int actor;
    long step;
    if (reader.sameActorAs() == Stamp.NONE) {
      actor = define(into, piece, batch);
      step = reader.step(0);
    } else {
      int last = position - (int) (reader.record() - reader.sameActorAs());
      actor = into.actorNumber(last);
      step = reader.step(into.step(last));
    }
    RecordType type = Objects.requireNonNull(roles[roleOfActor[actor]]).current();
    // An entity starts because a relay needs it, and relays order nothing.
    boolean uncaused = type.kind == RecordKind.START && type.role.nature() == Role.Nature.ENTITY;
    into.put(position, reader, uncaused ? Stamp.NONE : reader.cause(), type, actor, step);
    long back = reader.record() - reader.previous();
    if (Stamp.isRecord(reader.previous()) && back <= position - start) {
      into.setNext(position - (int) back, position);
    }
  }

  private int define(Records into, int piece, byte[] batch) {
    long idCode = Values.readCode(idReader.reset(batch, reader.idOffset()));
    boolean hasId = idCode != Keys.UNREADABLE;
    int number = 2 * reader.roleIndex() + (hasId ? 0 : 1);
    if (number >= roles.length) {
      roles = Arrays.copyOf(roles, 2 * number + 2);
    }
    RoleTypes role = roles[number];
    if (role == null) {
      role = new RoleTypes(hasId ? reader.role() : reader.role().withoutId());
      roles[number] = role;
    }
    long identity =
        switch (role.role.nature()) {
          case ENTITY ->
              Identities.of(
                  hasId ? Keys.combine(role.kindCode, idCode) : Keys.code(reader.record()),
                  role.role.home());
          case PERSISTENT -> Identities.of(Keys.code(reader.identity()), role.role.home());
          case THREAD -> Keys.code(reader.record());
          case PLAIN, OPAQUE -> Keys.code(reader.firstRecord());
        };
    int actor = into.addActor(identity, piece, reader.idOffset());
    if (actor >= roleOfActor.length) {
      roleOfActor = Arrays.copyOf(roleOfActor, 2 * actor + 64);
    }
    roleOfActor[actor] = number;
    return actor;
  }
}
