package io.causeline.engine.plan;

import io.causeline.rules.ActorPattern;
import io.causeline.rules.Condition;
import io.causeline.rules.Expression;
import io.causeline.rules.FieldPattern;
import io.causeline.rules.Pattern;
import io.causeline.rules.Term;
import io.causeline.wire.Elements;
import io.causeline.wire.Keys;
import io.causeline.wire.Role;
import io.causeline.wire.SecretCodes;
import io.causeline.wire.Shape;
import io.causeline.wire.TypeNames;
import io.causeline.wire.Values;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One pattern, fitted to the records of one type. */
public final class Route {
  /** The value of a variable that has none yet. */
  public static final Object UNBOUND = new Object();

  private static final int LITERAL = -1;

  public final Slot slot;
  public final Pattern pattern;

  final RecordType type;

  /** Whether the records only say that such an event happened, in no order and under no key. */
  public final boolean unrecorded;

  /** What one {@link #bind} takes, where that of a usual pattern takes 1. */
  public final int work;

  /** For each term: its place among a record's values, of which the actor's id is the first. */
  private final int[] places;

  private final int[] variables;
  private final @Nullable Object[] literals;
  private final int[] key;
  private final int[] conditionNeeds;
  private final @Nullable Condition where;

  private final int[] keyPlaces;

  /** Those of the values that it reads from the elements of a collection. */
  private final int[] elementPlaces;

  private final SecretCodes secret;

  Route(Slot slot, Pattern pattern, RecordType type, SecretCodes secret) {
    this.secret = secret;
    this.slot = slot;
    this.pattern = pattern;
    this.type = type;
    List<Term> terms = new ArrayList<>();
    IntArrayList termPlaces = new IntArrayList();
    unrecorded = isUnrecorded(pattern, type.shape);
    if (pattern.actor().id() != null) {
      terms.add(pattern.actor().id());
      termPlaces.add(unrecorded || hidesId(type.role, pattern.actor()) ? -1 : 0);
    } else if (pattern.actor().kind() != null && type.role.mayActForAnother()) {
      // The kind is then one more term, which cannot be read.
      terms.add(new Term.Literal(null));
      termPlaces.add(-1);
    }
    if (unrecorded || isInDoubt(pattern, type.shape)) {
      // So is the message's type.
      terms.add(new Term.Literal(null));
      termPlaces.add(-1);
    }
    if (isOfCase(pattern, type.shape)) {
      int place = type.fields().indexOf(Shape.CASE);
      terms.add(new Term.Literal(TypeNames.simpleName(Objects.requireNonNull(pattern.type()))));
      termPlaces.add(place < 0 ? -1 : place + 1);
    }
    for (FieldPattern field : pattern.fields()) {
      int place = type.fields().indexOf(field.path());
      terms.add(field.term());
      termPlaces.add(place < 0 ? -1 : place + 1);
    }
    places = termPlaces.toIntArray();
    variables =
        terms.stream()
            .mapToInt(term -> term instanceof Term.Variable variable ? variable.index() : LITERAL)
            .toArray();
    literals =
        terms.stream()
            .map(term -> term instanceof Term.Literal literal ? literal.value() : null)
            .toArray();
    key = slot.key.stream().mapToInt(Integer::intValue).toArray();
    where = pattern.where();
    work = Math.max(1, where == null ? 0 : where.operators()) + slot.variables / 16;
    conditionNeeds =
        where == null
            ? new int[0]
            : where.variables().stream().mapToInt(Integer::intValue).toArray();
    keyPlaces = IntStream.of(key).map(this::placeOf).toArray();
    elementPlaces = IntStream.of(places).filter(this::isOfElements).toArray();
  }

  public boolean isOfElements(int place) {
    return place > 0 && Elements.areReadBy(type.fields().get(place - 1));
  }

  public boolean readsElements() {
    return elementPlaces.length > 0;
  }

  /**
   * What to {@link #bind}: a record's values, once for each element of the pattern's collection if
   * it has one. A collection that could not be read is one unreadable element.
   */
  public List<@Nullable Object[]> ways(@Nullable Object[] values) {
    return readsElements() ? byElement(values) : Collections.singletonList(values);
  }

  private List<@Nullable Object[]> byElement(@Nullable Object[] values) {
    int count = sizeOf(values[elementPlaces[0]]);
    boolean isRead =
        count >= 0 && IntStream.of(elementPlaces).allMatch(at -> sizeOf(values[at]) == count);
    List<@Nullable Object[]> ways = new ArrayList<>();
    for (int element = 0; element < (isRead ? count : 1); element++) {
      @Nullable Object[] way = values.clone();
      for (int place : elementPlaces) {
        way[place] =
            isRead && values[place] instanceof Elements all
                ? all.values().get(element)
                : Values.UNREADABLE;
      }
      ways.add(way);
    }
    return ways;
  }

  private static int sizeOf(@Nullable Object value) {
    return value instanceof Elements all ? all.values().size() : -1;
  }

  /** The place of a variable's last term, or -1. */
  public int placeOf(int variable) {
    int term = IntArrayList.wrap(variables).lastIndexOf(variable);
    return term < 0 ? -1 : places[term];
  }

  static boolean fits(Slot slot, Pattern pattern, RecordType type) {
    Role role = type.role;
    Shape shape = type.shape;
    if (!slot.selector.services().include(role.service())) {
      return false;
    } else if (shape != null && isUnrecorded(pattern, shape)) {
      return pattern.kind() == type.event() && shape.planVersion() >= slot.since;
    }
    String kind = pattern.actor().kind();
    boolean actorFits =
        role.planVersion() >= slot.since
            && (kind == null || role.kinds().contains(kind))
            && (pattern.actor().id() == null
                || role.nature() != Role.Nature.THREAD
                || role.mayActForAnother());
    boolean messageFits =
        pattern.type() == null
            || (shape != null
                && shape.planVersion() >= slot.since
                && (shape.types().contains(pattern.type())
                    || mayMean(pattern, shape)
                    || isOfCase(pattern, shape)));
    return pattern.kind() == type.event() && !type.repeatsStart() && actorFits && messageFits;
  }

  /** A pattern that reads a field which the framework's class lacks means the application's. */
  private static boolean mayMean(Pattern pattern, Shape shape) {
    return isInDoubt(pattern, shape)
        && pattern.fields().stream().noneMatch(field -> shape.lacks(field.path()));
  }

  private static boolean isUnrecorded(Pattern pattern, @Nullable Shape shape) {
    return pattern.type() != null
        && shape != null
        && (shape.types().contains(Shape.unrecorded(pattern.type()))
            || shape.absentFieldOf(pattern.type()) != null);
  }

  /** Whether further events of its kind may be unrecorded with nothing to show it in time. */
  public boolean mayGoUnnoticed() {
    return unrecorded && type.shape != null && type.shape.wasSentInside();
  }

  /** If the application's own class would make it recorded: its name and a field. Else empty. */
  public List<@Nullable Object> ownClassMeant() {
    if (!unrecorded) {
      return List.of();
    }
    String name = Objects.requireNonNull(pattern.type());
    Shape shape = Objects.requireNonNull(type.shape);
    // The agent knows only which fields any pattern reads. Another's says nothing of this one.
    for (FieldPattern field : pattern.fields()) {
      if (shape.types().contains(Shape.unrecordedUnlessOwn(name, field.path()))) {
        return Arrays.asList(name, field.path());
      }
    }
    return List.of();
  }

  private static boolean isOfCase(Pattern pattern, @Nullable Shape shape) {
    return pattern.type() != null
        && shape != null
        && shape.types().contains(Shape.ofCase(pattern.type()));
  }

  private static boolean isInDoubt(Pattern pattern, @Nullable Shape shape) {
    return pattern.type() != null
        && shape != null
        && shape.types().contains(Shape.inDoubt(pattern.type()));
  }

  public static @Nullable Object[] unbound(int variables) {
    Object[] bindings = new Object[variables];
    Arrays.fill(bindings, UNBOUND);
    return bindings;
  }

  /**
   * Matches an event and gives values to its unbound variables. The condition is left for later if
   * it reads a variable that is still unbound. Unknown means that a value is unreadable.
   *
   * @param values the actor's id, and then the fields
   */
  public Answer bind(@Nullable Object[] values, @Nullable Object[] bindings) {
    Answer answer = Answer.YES;
    for (int term = 0; term < places.length; term++) {
      Object value = places[term] < 0 ? Values.UNREADABLE : values[places[term]];
      int variable = variables[term];
      Object wanted = variable == LITERAL ? literals[term] : bindings[variable];
      if (value == Values.UNREADABLE) {
        answer = Answer.UNKNOWN;
      } else if (wanted == UNBOUND) {
        bindings[variable] = value;
      } else if (!Objects.equals(wanted, value)) {
        return Answer.NO;
      }
    }
    if (where == null) {
      return answer;
    }
    for (int variable : conditionNeeds) {
      if (bindings[variable] == UNBOUND) {
        return answer;
      }
    }
    return switch (where.test(bindings)) {
      case TRUE -> answer;
      case FALSE -> Answer.NO;
      case ERROR -> Answer.UNKNOWN;
    };
  }

  /** It is equal for routes that give a record the same key. */
  Object keying() {
    return keyPlaces.length > 0 ? IntList.of(keyPlaces) : slot.emptyKeyHash;
  }

  /** All that {@link #addDemands} goes by. */
  record Form(int slot, Pattern pattern, IntList places) {}

  Form form() {
    return new Form(slot.id, pattern, IntList.of(places));
  }

  IntStream placesRead() {
    return IntStream.of(places).filter(place -> place >= 0);
  }

  /** Adds what it demands of readable values, and returns whether that is all that it asks. */
  boolean addDemands(List<Demand> demands) {
    if (readsElements()
        || IntStream.concat(IntStream.of(places), IntStream.of(keyPlaces)).anyMatch(at -> at < 0)) {
      return false;
    }
    for (int term = 0; term < places.length; term++) {
      if (variables[term] == LITERAL) {
        demands.add(Demand.ofLiteral(places[term], literals[term]));
      } else if (places[term] != placeOf(variables[term])) {
        demands.add(Demand.ofEqual(places[term], placeOf(variables[term])));
      }
    }
    boolean isForLater = IntStream.of(conditionNeeds).anyMatch(variable -> placeOf(variable) < 0);
    return where == null || isForLater || addDemands(where.expression(), demands);
  }

  private boolean addDemands(Expression condition, List<Demand> demands) {
    if (condition instanceof Expression.Binary both && both.operator() == Expression.Operator.AND) {
      boolean left = addDemands(both.left(), demands);
      return addDemands(both.right(), demands) && left;
    }
    Demand demand = Demand.of(condition, this::placeOf);
    return demand != null && demands.add(demand);
  }

  /**
   * For a record that its {@link RouteTable} has found to match. A row is known by this alone, so
   * it is guarded by the secret, unless the key is one whole number, whose hash no other such has.
   */
  public long keyHash(RecordValues values) {
    long hash = keyPlaces.length == 0 ? slot.emptyKeyHash : 0;
    for (int place : keyPlaces) {
      hash = Keys.combine(hash, values.code(place));
    }
    if (keyPlaces.length == 0
        || (keyPlaces.length == 1 && values.whole(keyPlaces[0]) != RecordValues.NOT_WHOLE)) {
      return hash;
    }
    long ofKey = 0;
    for (int place : keyPlaces) {
      ofKey = secret.combine(ofKey, values.code(place, secret));
    }
    return SecretCodes.guard(hash, ofKey);
  }

  public boolean hasKey(@Nullable Object[] bindings) {
    for (int variable : key) {
      if (bindings[variable] == UNBOUND) {
        return false;
      }
    }
    return !unrecorded;
  }

  /** The key's values, of which some may be unreadable. */
  public List<@Nullable Object> keyValues(@Nullable Object[] bindings) {
    List<@Nullable Object> values = new ArrayList<>();
    for (int variable : key) {
      values.add(bindings[variable] == UNBOUND ? Values.UNREADABLE : bindings[variable]);
    }
    return values;
  }

  public long keyHash(@Nullable Object[] bindings) {
    long hash = key.length == 0 ? slot.emptyKeyHash : 0;
    for (int variable : key) {
      hash = Keys.combine(hash, Keys.code(bindings[variable]));
    }
    if (key.length == 0
        || (key.length == 1
            && bindings[key[0]] instanceof Long it
            && it != RecordValues.NOT_WHOLE)) {
      return hash;
    }
    long ofKey = 0;
    for (int variable : key) {
      ofKey = secret.combine(ofKey, secret.of(bindings[variable]));
    }
    return SecretCodes.guard(hash, ofKey);
  }

  /** Says why {@link #bind} could not tell. */
  public String problem(@Nullable Object[] values) {
    if (unrecorded) {
      return "`"
          + pattern.text()
          + "` is not recorded: "
          + Objects.requireNonNull(type.shape).name();
    } else if (isInDoubt(pattern, type.shape)) {
      return "`"
          + pattern.type()
          + "` may mean the framework's class or the application's, so write its package";
    }
    int firstField = places.length - pattern.fields().size();
    for (int term = places.length - 1; term >= 0; term--) {
      if (places[term] < 0 || values[places[term]] == Values.UNREADABLE) {
        if (term < firstField && type.role.mayActForAnother()) {
          return "`"
              + pattern.text()
              + "` met a task whose sender is unknown, as after a run of over a second";
        }
        return term < firstField
            ? "`"
                + pattern.text()
                + "` needs a plain id, but met an actor whose id is hashed or absent"
            : Objects.requireNonNull(type.shape).name()
                + " has no readable field "
                + pattern.fields().get(term - firstField).path()
                + (isOfElements(places[term]) ? ", or it has over 1,000 elements or 64 KB" : "");
      }
    }
    return "the id or condition of `" + pattern.text() + "` could not be evaluated";
  }

  public static @Nullable Object valueOf(Term term, @Nullable Object[] bindings) {
    return term instanceof Term.Variable variable
        ? bindings[variable.index()]
        : ((Term.Literal) term).value();
  }

  /** Whether an actor fits a pattern. {@code wanted} is the id that the pattern names, if any. */
  public static Answer isActor(
      Role role, @Nullable Object id, ActorPattern actor, @Nullable Object wanted) {
    // A provisional role lacks the kinds that only a `through` names.
    if (actor.kind() != null && !role.provisional() && !role.kinds().contains(actor.kind())) {
      return Answer.NO;
    }
    Answer ofKind = actor.kind() != null && role.provisional() ? Answer.UNKNOWN : Answer.YES;
    if (actor.id() == null) {
      return actor.kind() != null && role.mayActForAnother() ? Answer.UNKNOWN : ofKind;
    }
    boolean unknown = wanted == UNBOUND || id == Values.UNREADABLE || hidesId(role, actor);
    return unknown ? Answer.UNKNOWN : ofKind.and(Answer.of(Objects.equals(wanted, id)));
  }

  private static boolean hidesId(Role role, ActorPattern actor) {
    return !role.idComparable() || !Collections.disjoint(role.kinds(), actor.hiddenBy());
  }
}
