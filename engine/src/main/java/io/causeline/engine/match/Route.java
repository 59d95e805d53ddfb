package io.causeline.engine.match;

import io.causeline.engine.log.Graph;
import io.causeline.engine.log.Vertex;
import io.causeline.engine.order.Answer;
import io.causeline.rules.ActorPattern;
import io.causeline.rules.Condition;
import io.causeline.rules.FieldPattern;
import io.causeline.rules.Pattern;
import io.causeline.rules.Term;
import io.causeline.wire.Keys;
import io.causeline.wire.Role;
import io.causeline.wire.Shape;
import io.causeline.wire.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One pattern, fitted to the records of one shape, role and kind. */
final class Route {
  /** The value of a variable that has none yet. */
  static final Object UNBOUND = new Object();

  final Slot slot;
  final Pattern pattern;

  /** Whether this thread has told of a match. */
  boolean announced;

  private final Shape shape;
  private final boolean idIsHidden;
  private final int[] positions;
  private final Term[] terms;
  private final int[] key;
  private final int[] conditionNeeds;

  Route(Slot slot, Pattern pattern, Shape shape, Role role) {
    this.slot = slot;
    this.pattern = pattern;
    this.shape = shape;
    idIsHidden = pattern.actor().id() != null && hidesId(role, pattern.actor());
    positions =
        pattern.fields().stream().mapToInt(field -> shape.fields().indexOf(field.path())).toArray();
    terms = pattern.fields().stream().map(FieldPattern::term).toArray(Term[]::new);
    key = slot.key.stream().mapToInt(Integer::intValue).toArray();
    conditionNeeds =
        pattern.where() == null
            ? new int[0]
            : pattern.where().variables().stream().mapToInt(Integer::intValue).toArray();
  }

  static @Nullable Object[] unbound(int variables) {
    Object[] bindings = new Object[variables];
    Arrays.fill(bindings, UNBOUND);
    return bindings;
  }

  boolean needsActorId() {
    return pattern.actor().id() != null;
  }

  /**
   * Matches an event and gives values to its unbound variables. The condition is left for later if
   * it reads a variable that is still unbound. Unknown means that a value is unreadable.
   */
  Answer bind(@Nullable Object actorId, @Nullable Object[] values, @Nullable Object[] bindings) {
    Term id = pattern.actor().id();
    Answer answer =
        id == null ? Answer.YES : bind(id, idIsHidden ? Values.UNREADABLE : actorId, bindings);
    for (int field = 0; field < terms.length && answer != Answer.NO; field++) {
      answer = answer.and(bind(terms[field], value(field, values), bindings));
    }
    Condition where = pattern.where();
    if (where == null || answer != Answer.YES) {
      return answer;
    }
    for (int variable : conditionNeeds) {
      if (bindings[variable] == UNBOUND) {
        return Answer.YES;
      }
    }
    return switch (where.test(bindings)) {
      case TRUE -> Answer.YES;
      case FALSE -> Answer.NO;
      case ERROR -> Answer.UNKNOWN;
    };
  }

  private static Answer bind(Term term, @Nullable Object value, @Nullable Object[] bindings) {
    if (value == Values.UNREADABLE) {
      return Answer.UNKNOWN;
    }
    if (term instanceof Term.Variable variable && bindings[variable.index()] == UNBOUND) {
      bindings[variable.index()] = value;
      return Answer.YES;
    }
    return Answer.of(Objects.equals(valueOf(term, bindings), value));
  }

  static @Nullable Object valueOf(Term term, @Nullable Object[] bindings) {
    return term instanceof Term.Variable variable
        ? bindings[variable.index()]
        : ((Term.Literal) term).value();
  }

  private @Nullable Object value(int field, @Nullable Object[] values) {
    return positions[field] < 0 ? Values.UNREADABLE : values[positions[field]];
  }

  long keyHash(@Nullable Object[] bindings) {
    long hash = key.length == 0 ? slot.emptyKeyHash : 0;
    for (int variable : key) {
      hash = Keys.combine(hash, Keys.code(bindings[variable]));
    }
    return hash;
  }

  /** The key's values, of which those that could not be read are {@link #UNBOUND}. */
  List<@Nullable Object> keyValues(@Nullable Object[] bindings) {
    List<@Nullable Object> values = new ArrayList<>();
    for (int variable : key) {
      values.add(bindings[variable]);
    }
    return values;
  }

  /** Says why {@link #bind} could not tell. */
  String problem(@Nullable Object[] values) {
    for (int field = 0; field < terms.length; field++) {
      if (value(field, values) == Values.UNREADABLE) {
        return shape.name() + " has no readable field " + pattern.fields().get(field).path();
      }
    }
    if (idIsHidden) {
      return "`"
          + pattern.text()
          + "` needs a plain id, but met an actor whose id is hashed or absent";
    }
    return "the id or condition of `" + pattern.text() + "` could not be evaluated";
  }

  private static boolean hidesId(Role role, ActorPattern actor) {
    return !role.idComparable() || !Collections.disjoint(role.kinds(), actor.hiddenBy());
  }

  /** Whether a record is of one of these actors. */
  static Answer isAmong(
      Graph graph, Vertex record, List<ActorPattern> actors, @Nullable Object[] bindings) {
    Role role = graph.role(record);
    Answer among = Answer.NO;
    for (ActorPattern actor : actors) {
      if (among != Answer.YES && (actor.kind() == null || role.kinds().contains(actor.kind()))) {
        Term id = actor.id();
        among =
            among.or(
                id == null
                    ? Answer.YES
                    : same(
                        valueOf(id, bindings),
                        hidesId(role, actor) ? Values.UNREADABLE : graph.actorId(record.id)));
      }
    }
    return among;
  }

  private static Answer same(@Nullable Object wanted, @Nullable Object id) {
    return wanted == UNBOUND || id == Values.UNREADABLE
        ? Answer.UNKNOWN
        : Answer.of(Objects.equals(wanted, id));
  }
}
