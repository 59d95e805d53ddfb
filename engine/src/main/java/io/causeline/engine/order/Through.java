package io.causeline.engine.order;

import io.causeline.engine.plan.Answer;
import io.causeline.engine.plan.Identities;
import io.causeline.engine.plan.RecordType;
import io.causeline.engine.plan.Route;
import io.causeline.engine.protocol.Vertex;
import io.causeline.rules.ActorPattern;
import io.causeline.wire.Keys;
import io.causeline.wire.Role;
import java.util.ArrayList;
import java.util.List;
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
    THREADS,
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
    for (int at = 0; at < actors.size(); at++) {
      named =
          named.or(Route.isActor(record.type.role, record.actorId(), actors.get(at), ids.get(at)));
    }
    return named;
  }

  /** Whether it surely names the entity that has this identity. */
  public boolean namesEntity(long identity) {
    for (int at = 0; at < actors.size(); at++) {
      ActorPattern actor = actors.get(at);
      if (actor.kind() != null
          && actor.id() != null
          && actor.hiddenBy().isEmpty()
          && ids.get(at) != Route.UNBOUND
          && Identities.hasAddress(
              identity, RecordType.address(actor.kind(), Keys.code(ids.get(at))))) {
        return true;
      }
    }
    return false;
  }
}
