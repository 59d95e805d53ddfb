package io.causeline.verifier;

import io.causeline.rules.Condition;
import io.causeline.rules.FieldPattern;
import io.causeline.rules.Pattern;
import io.causeline.rules.Selector;
import io.causeline.rules.Services;
import io.causeline.rules.Term;
import io.causeline.truth.EventKind;
import io.causeline.truth.Field;
import io.causeline.truth.MessageType;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Matches events against a selector. In bindings, null is a variable that has no value yet. */
final class Matcher {
  private final Run run;
  private final Fields fields;
  private final Services services;
  private final List<Alternative> alternatives = new ArrayList<>();

  /** By an event's shape, whether any alternative could match it. */
  private final boolean[] possible = new boolean[Run.SHAPES];

  /** One more than the last type: the slot of events that have none. */
  private final int untyped;

  /** One way in which an event fits a pattern's shape. Its {@code where} is not yet applied. */
  record Match(Pattern pattern, @Nullable Object[] bindings) {
    Answer condition() {
      return condition(bindings);
    }

    Answer condition(@Nullable Object[] values) {
      Condition where = pattern.where();
      return switch (where == null ? Condition.Result.TRUE : where.test(values)) {
        case TRUE -> Answer.YES;
        case FALSE -> Answer.NO;
        case ERROR -> Answer.MAYBE;
      };
    }
  }

  /** {@code fieldsByType} says where each type keeps the pattern's fields; null for other types. */
  private record Alternative(
      Pattern pattern, List<EventKind> kinds, ActorFilter actor, int[][] fieldsByType) {}

  Matcher(Kinds actorKinds, Selector selector) {
    run = actorKinds.run();
    fields = actorKinds.fields();
    services = selector.services();
    untyped = Math.max(run.schema.messages().size(), run.schema.kinds().size());
    for (Pattern pattern : selector.alternatives()) {
      int[][] fieldsByType = new int[untyped + 1][];
      List<EventKind> kinds = kindsOf(pattern);
      for (int type = 0; type <= untyped; type++) {
        if (pattern.type() == null || isOfType(type, pattern)) {
          fieldsByType[type] = locateFields(pattern, type);
          for (EventKind kind : kinds) {
            possible[Run.shape(kind.ordinal(), type == untyped ? Run.NO_TYPE : type)] = true;
          }
        }
      }
      var actor = new ActorFilter(actorKinds, pattern.actor());
      alternatives.add(new Alternative(pattern, kinds, actor, fieldsByType));
    }
  }

  /** A quick test that every matching event passes. */
  boolean mayMatch(int event) {
    return possible[run.shape(event)];
  }

  /** Each way in which the event fits, with its variables added to a copy of {@code given}. */
  List<Match> matches(int event, @Nullable Object[] given) {
    List<Match> matches = new ArrayList<>(alternatives.size());
    if (!services.isAll() && !services.include(run.services.get(run.nodeName(event)))) {
      return matches;
    }
    int life = run.life(event);
    for (Alternative alternative : alternatives) {
      int[] places = alternative.fieldsByType[Math.min(run.type(event), untyped)];
      if (places == null
          || !alternative.kinds.contains(run.kind(event))
          || !alternative.actor.admitsKind(life)) {
        continue;
      }
      Pattern pattern = alternative.pattern;
      Object[] values = new Object[places.length];
      int elements = 1;
      for (int i = 0; i < places.length; i++) {
        values[i] = fields.value(event, places[i]);
        elements = values[i] instanceof List<?> collection ? collection.size() : elements;
      }
      for (int element = 0; element < elements; element++) {
        @Nullable Object[] bindings = given.clone();
        Term id = pattern.actor().id();
        boolean fits = id == null || unify(id, run.actorId(life), bindings);
        for (int i = 0; fits && i < places.length; i++) {
          Object value =
              values[i] instanceof List<?> collection ? collection.get(element) : values[i];
          fits = unify(pattern.fields().get(i).term(), value, bindings);
        }
        if (fits) {
          matches.add(new Match(pattern, bindings));
        }
      }
    }
    return matches;
  }

  /** Whether the event matches in any way, conditions included. */
  Answer test(int event, @Nullable Object[] given) {
    Answer answer = Answer.NO;
    for (Match match : matches(event, given)) {
      answer = answer.or(match.condition());
    }
    return answer;
  }

  private static boolean unify(Term term, Object value, @Nullable Object[] bindings) {
    if (term instanceof Term.Literal literal) {
      return value.equals(literal.value());
    }
    int variable = ((Term.Variable) term).index();
    if (bindings[variable] == null) {
      bindings[variable] = value;
    }
    return value.equals(bindings[variable]);
  }

  private static List<EventKind> kindsOf(Pattern pattern) {
    return switch (pattern.kind()) {
      case SEND -> List.of(EventKind.SEND, EventKind.ROOT);
      case RECEIVE -> List.of(EventKind.RECEIVE, EventKind.JOIN, EventKind.WAIT);
      case START -> List.of(EventKind.START);
      case STOP -> List.of(EventKind.STOP);
      case FAIL -> List.of(EventKind.FAIL);
      case DEAD_LETTER -> List.of(EventKind.DEAD_LETTER);
      case PERSIST, UNHANDLED -> List.of(EventKind.SEND);
    };
  }

  private boolean isOfType(int index, Pattern pattern) {
    if (index >= run.schema.messages().size()) {
      return false;
    }
    MessageType type = run.schema.messages().get(index);
    String written = Objects.requireNonNull(pattern.type());
    if (type.isPersisted() != (pattern.kind() == io.causeline.wire.EventKind.PERSIST)
        || type.isUnhandled() != (pattern.kind() == io.causeline.wire.EventKind.UNHANDLED)) {
      return false;
    }
    return Kinds.names(written, type.className())
        || type.supertypes().stream().anyMatch(name -> Kinds.names(written, name));
  }

  private int[] locateFields(Pattern pattern, int type) {
    return pattern.fields().stream().mapToInt(field -> locate(field, type)).toArray();
  }

  private int locate(FieldPattern field, int index) {
    MessageType type = run.schema.messages().get(index);
    int place = type.fields().stream().map(Field::name).toList().indexOf(field.path());
    if (place < 0) {
      throw new CannotVerify(
          "A rule names " + type.simpleName() + "." + field.path() + ", which the log lacks");
    }
    return place;
  }
}
