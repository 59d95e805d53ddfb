package io.causeline.engine.order;

import io.causeline.engine.plan.Answer;
import io.causeline.engine.plan.Identities;
import io.causeline.engine.plan.RecordType;
import io.causeline.engine.plan.Route;
import io.causeline.engine.plan.ThroughNames;
import io.causeline.engine.protocol.Vertex;
import io.causeline.rules.ActorPattern;
import io.causeline.wire.Keys;
import io.causeline.wire.Role;
import io.causeline.wire.Values;
import io.causeline.wire.batch.IdCodes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The actors that a clause's {@code through} names, for one set of values.
 *
 * @param ids for each actor, the id that it must have, if it must have one
 */
public record Through(List<ActorPattern> actors, List<@Nullable Object> ids, Also also) {
  /** What else a search may pass on trust, since it may belong to a crossing. */
  public enum Also {
    NOTHING,
    /** Threads, as far as they prove to be of {@link OwnRequests}. */
    OWN_REQUESTS,
    THREADS,
    /** Every thread, even with no crossing. Only its "no" is of use. */
    ANY_THREAD,
    /** Streams too, but only along an element's causes. */
    THREADS_AND_ELEMENTS
  }

  /** Null if the clause has no {@code through}. */
  public static @Nullable Through of(List<ActorPattern> actors, @Nullable Object[] bindings) {
    if (actors.isEmpty()) {
      return null;
    }
    List<@Nullable Object> ids = new ArrayList<>(actors.size());
    actors.forEach(
        actor -> ids.add(actor.id() == null ? null : Route.valueOf(actor.id(), bindings)));
    return new Through(actors, ids, Also.NOTHING);
  }

  Through passing(Also more) {
    return new Through(actors, ids, more);
  }

  Answer names(Vertex record) {
    Role.Nature nature = record.type.role.nature();
    Answer named =
        Answer.of(
            (nature == Role.Nature.THREAD && also != Also.NOTHING)
                || (nature == Role.Nature.OPAQUE && also == Also.THREADS_AND_ELEMENTS));
    if (record.type.role.lacksKind()) {
      named = named.or(Answer.UNKNOWN);
    }
    for (int at = 0; at < actors.size(); at++) {
      named =
          named.or(Route.isActor(record.type.role, record.actorId(), actors.get(at), ids.get(at)));
    }
    return named;
  }

  /**
   * Whether no path between two events may pass a record. {@link Passage} decides that for a
   * search. This asks nothing, and is false wherever that would have to.
   *
   * @param nearCrossing a crossing may let threads and streams pass
   */
  public boolean surelyRefuses(Vertex record, Vertex from, Vertex to, boolean nearCrossing) {
    Role.Nature nature = record.type.role.nature();
    return !record.type.isTransport()
        && !(nearCrossing && (nature == Role.Nature.THREAD || nature == Role.Nature.OPAQUE))
        && names(record) == Answer.NO
        && !mayBeOneActor(record, from)
        && !mayBeOneActor(record, to);
  }

  private static boolean mayBeOneActor(Vertex record, Vertex end) {
    Role one = record.type.role;
    Role other = end.type.role;
    if (one.nature() == Role.Nature.THREAD && other.nature() == Role.Nature.THREAD) {
      return record.node() == end.node() && Objects.equals(record.actorId(), end.actorId());
    }
    boolean idsTell =
        one.idScheme() == other.idScheme()
            && one.idComparable()
            && other.idComparable()
            && !one.mayActForAnother()
            && !other.mayActForAnother();
    return record.namesakes() == end.namesakes()
        || (!idsTell && !Collections.disjoint(one.kinds(), other.kinds()));
  }

  /** Whether it surely names the entity that has this identity. */
  public boolean namesEntity(long identity, IdCodes codes) {
    for (int at = 0; at < actors.size(); at++) {
      if (hasAddress(at) && Identities.hasAddress(identity, address(at, codes))) {
        return true;
      }
    }
    return false;
  }

  /** Whether it names a sender of a cell, by that sender's {@linkplain ThroughNames name}. */
  public boolean namesSender(long name, IdCodes codes) {
    for (int at = 0; at < actors.size(); at++) {
      ActorPattern actor = actors.get(at);
      if (actor.id() == null
          ? actor.kind() != null && name == Keys.code(actor.kind())
          : hasAddress(at) && name == address(at, codes)) {
        return true;
      }
    }
    return false;
  }

  public boolean surelyNames(Role role, Supplier<@Nullable Object> id) {
    for (int at = 0; at < actors.size() && role.nature() != Role.Nature.THREAD; at++) {
      ActorPattern actor = actors.get(at);
      Object own = actor.id() == null ? Values.UNREADABLE : id.get();
      if (Route.isActor(role, own, actor, ids.get(at)) == Answer.YES) {
        return true;
      }
    }
    return false;
  }

  private boolean hasAddress(int at) {
    ActorPattern actor = actors.get(at);
    return actor.kind() != null
        && actor.id() != null
        && actor.hiddenBy().isEmpty()
        && ids.get(at) != Route.UNBOUND;
  }

  private long address(int at, IdCodes codes) {
    return RecordType.address(Keys.code(actors.get(at).kind()), codes.of(ids.get(at)));
  }
}
