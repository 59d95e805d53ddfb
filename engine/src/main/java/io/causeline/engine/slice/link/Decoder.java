package io.causeline.engine.slice.link;

import io.causeline.engine.pieces.Sealer;
import io.causeline.engine.plan.Identities;
import io.causeline.engine.plan.RecordType;
import io.causeline.engine.plan.RecordTypes;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.Keys;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Role;
import io.causeline.wire.Stamp;
import io.causeline.wire.WireException;
import io.causeline.wire.batch.BatchReader;
import io.causeline.wire.batch.IdCodes;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Decodes pieces into {@link Records}. One thread uses it. */
public final class Decoder {
  private static final int KINDS = 16;

  /** In a form's word, beside {@link Records#formWord}. */
  private static final long KEEPS_CAUSE = Long.MIN_VALUE;

  private final RecordTypes types;
  private final BatchReader reader = new BatchReader();

  /** By the reader's number for a role, doubled, and one more for actors that came with no id. */
  private @Nullable RoleTypes[] roles = new RoleTypes[0];

  /** By the actor's number in the piece at hand, its place in {@link #roles}. */
  private int[] roleOfActor = new int[0];

  /** The types of one role's records, by shape and kind. */
  private final class RoleTypes {
    final Role role;
    final long kindCode;
    final IdCodes idCodes;
    @Nullable RecordType[] byShapeAndKind = new RecordType[0];

    RoleTypes(Role role) {
      this.role = role;
      kindCode = Keys.code(role.kind());
      idCodes = new IdCodes(role.idSecret());
    }

    RecordType of(int place) {
      int at = (reader.shapeIndex(place) + 1) * KINDS + reader.kind(place).ordinal();
      RecordType known = at < byShapeAndKind.length ? byShapeAndKind[at] : null;
      return known != null ? known : add(at, place);
    }

    private RecordType add(int at, int place) {
      if (at >= byShapeAndKind.length) {
        byShapeAndKind = Arrays.copyOf(byShapeAndKind, at + KINDS);
      }
      RecordType type = types.of(role, reader.shape(place), reader.kind(place));
      byShapeAndKind[at] = type;
      return type;
    }
  }

  public Decoder(RecordTypes types) {
    this.types = types;
  }

  /** Returns what is wrong with the piece, if anything. Its records are then all missing. */
  public @Nullable String decode(Records into, int piece, byte[] batch) {
    int start = into.table.starts[piece];
    int end = into.table.starts[piece + 1];
    try {
      BatchHeader header = reader.open(batch);
      if (header.records() != end - start) {
        throw new WireException("a stored batch has changed");
      } else if (header.records() > 0 && Sealer.isMisdated(header)) {
        throw new WireException("its clock was wrong");
      }
      into.setPiece(piece, reader.values(), reader.allNews());
      put(into, start, end - start, defineActors(into, piece));
      return null;
    } catch (WireException unreadable) {
      into.putMissing(start, end);
      return String.valueOf(unreadable.getMessage());
    }
  }

  /** As {@link BatchReader#news}, by a record's place in the piece that was decoded last. */
  long news(int place) {
    return reader.news(place);
  }

  private void put(Records into, int start, int count, int firstActor) {
    long[] formWords = reader.formNotes(2);
    for (int at = 0; (at = putKnown(into, start, at, count, firstActor, formWords)) < count; ) {
      RecordType type = Objects.requireNonNull(roles[roleOfActor[reader.actor(at)]]).of(at);
      // An entity starts because a relay needs it, and relays order nothing.
      boolean uncaused = type.kind == RecordKind.START && type.role.nature() == Role.Nature.ENTITY;
      formWords[formOf(at)] =
          uncaused
              ? Records.formWord(reader, at, Stamp.NONE, type)
              : Records.formWord(reader, at, reader.cause(at), type) | KEEPS_CAUSE;
    }
  }

  private int formOf(int at) {
    return 2 * reader.formNumber(at) + (roleOfActor[reader.actor(at)] & 1);
  }

  /** Stops at a form that has no word yet. With no call, it keeps its arrays in registers. */
  private int putKnown(
      Records into, int start, int from, int count, int firstActor, long[] formWords) {
    for (int at = from; at < count; at++) {
      long word = formWords[formOf(at)];
      if (word == 0) {
        return at;
      }
      into.put(
          start + at,
          reader,
          at,
          reader.cause(at) & word >> 63,
          word,
          firstActor + reader.actor(at));
      // With no previous record in the piece this is 0, which says that it has no next one yet.
      long back = reader.record(at) - reader.previous(at);
      back &= back - at - 1 >> 63;
      into.setNext(start + at - (int) back, start + at);
    }
    return count;
  }

  /** Returns the number that the piece's first actor gets. The others follow it. */
  private int defineActors(Records into, int piece) {
    int count = reader.actorCount();
    if (roleOfActor.length < count) {
      roleOfActor = new int[2 * count];
    }
    int firstActor = 0;
    for (int actor = 0; actor < count; actor++) {
      firstActor = into.addActor(identify(actor), piece, reader.idPlace(actor)) - actor;
    }
    return firstActor;
  }

  /** It also notes the actor's role. */
  private long identify(int actor) {
    int at = reader.definedAt(actor);
    int idPlace = reader.idPlace(actor);
    boolean hasId = reader.values().code(idPlace) != Keys.UNREADABLE;
    int number = 2 * reader.roleIndex(at) + (hasId ? 0 : 1);
    if (number >= roles.length) {
      roles = Arrays.copyOf(roles, 2 * number + 2);
    }
    RoleTypes role = roles[number];
    if (role == null) {
      role = new RoleTypes(hasId ? reader.role(at) : reader.role(at).withoutId());
      roles[number] = role;
    }
    roleOfActor[actor] = number;
    return switch (role.role.nature()) {
      case ENTITY ->
          Identities.of(
              hasId
                  ? RecordType.address(role.kindCode, role.idCodes.of(reader.values(), idPlace))
                  : Keys.code(reader.record(at)),
              role.role.home());
      case PERSISTENT -> Identities.of(Keys.code(reader.identity(actor)), role.role.home());
      case THREAD -> Keys.code(reader.record(at));
      case PLAIN, OPAQUE, RELAY -> Keys.code(reader.identity(actor));
    };
  }
}
