package io.causeline.agent.trace.sharding;

import io.causeline.agent.trace.ClassFacts;
import io.causeline.agent.trace.Framework;
import io.causeline.agent.trace.IdentityTable;
import io.causeline.agent.trace.Reflect;
import io.causeline.agent.trace.sharding.Operand.Pair;
import io.causeline.agent.trace.sharding.Operand.Real;
import io.causeline.agent.trace.sharding.Operand.Some;
import io.causeline.agent.trace.sharding.Operand.Special;
import java.io.Serializable;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;

/** Foresees what an extractor, a partial function to an id and a message, makes of a message. */
public final class Extractors {
  private static final String APPLY = "(Ljava/lang/Object;Lscala/Function1;)Ljava/lang/Object;";
  private static final Content ANYTHING = new Content(Object.class, false);

  private static final ClassFacts<List<Field>> PARTIAL_FUNCTIONS =
      ClassFacts.from(
          type ->
              Reflect.instanceFields(type).stream()
                  .filter(field -> field.getType().getName().equals("scala.PartialFunction"))
                  .filter(Field::trySetAccessible)
                  .toList());

  /** Whether an extractor in this JVM has taken another message out of one of this class. */
  private static final ClassFacts<AtomicBoolean> IS_ENVELOPE =
      ClassFacts.from(type -> new AtomicBoolean());

  private static final ClassFacts<List<Field>> HOLDERS =
      ClassFacts.from(
          type ->
              Reflect.instanceFields(type).stream().filter(Extractors::mayHoldMessage).toList());

  /** The extractors that leave every message of a class whole. */
  private static final ClassFacts<IdentityTable<Boolean>> LEAVE_WHOLE =
      ClassFacts.from(type -> new IdentityTable<>());

  /**
   * A message that an extractor may hand on in place of the one that it was given.
   *
   * @param isExact false if it may be of any subtype
   */
  public record Content(Class<?> type, boolean isExact) {}

  private Extractors() {}

  public static void noteUnwrapped(Object envelope) {
    IS_ENVELOPE.get(envelope.getClass()).setRelease(true);
  }

  /**
   * What the extractor of this region or shard will make of the message. Where its code does not
   * show that, the fields of a known envelope count. Most such messages stay whole, so a gap for
   * every rule would come with each shard's start.
   */
  public static Set<Class<?>> contentsAt(Object actor, Object message) {
    Set<Class<?>> classes = new HashSet<>();
    for (Content content : foreseenAt(actor, message)) {
      if (content.isExact) {
        classes.add(content.type);
      } else if (IS_ENVELOPE.get(message.getClass()).get()) {
        HOLDERS.get(message.getClass()).stream()
            .flatMap(field -> Stream.ofNullable(Reflect.read(field, message)))
            .forEach(inside -> classes.add(inside.getClass()));
      }
    }
    return classes;
  }

  /** Ids, amounts and other fields of the platform's types are left out. */
  private static boolean mayHoldMessage(Field field) {
    Class<?> type = field.getType();
    boolean isPlain = type.isPrimitive() || Framework.isPlatform(type.getName());
    return (!isPlain || type == Object.class || type == Serializable.class)
        && field.trySetAccessible();
  }

  private static Set<Content> foreseenAt(Object actor, Object message) {
    for (Field field : PARTIAL_FUNCTIONS.get(actor.getClass())) {
      if (field.getName().endsWith("extractEntityId")) {
        return contents(Objects.requireNonNull(Reflect.read(field, actor)), message);
      }
    }
    return Set.of(ANYTHING);
  }

  /** Empty if the extractor leaves the message whole, or refuses it. */
  public static Set<Content> contents(Object extractor, Object message) {
    IdentityTable<Boolean> leaveWhole = LEAVE_WHOLE.get(message.getClass());
    if (leaveWhole.get(extractor) != null) {
      return Set.of();
    }
    Set<Content> found = new HashSet<>();
    boolean dependsOnContent = collect(extractor, message, found);
    if (found.isEmpty() && !dependsOnContent) {
      leaveWhole.update(extractor, unknown -> true);
    }
    return found;
  }

  /** Returns whether another message of that class might give another answer. */
  private static boolean collect(Object extractor, Object message, Set<Content> into) {
    Class<?> type = extractor.getClass();
    if (type.getName().equals("scala.PartialFunction$OrElse")) {
      boolean dependsOnContent = false;
      for (Field part : PARTIAL_FUNCTIONS.get(type)) {
        Object inner = Objects.requireNonNull(Reflect.read(part, extractor));
        dependsOnContent |= collect(inner, message, into);
      }
      return dependsOnContent;
    }
    Walk walk = new Walk(message);
    Operand whole = new Real(message, false);
    List<Operand> arguments = List.of(new Real(extractor, false), whole, Special.FALLBACK);
    Set<Operand> results = walk.resultsOf(Code.of(type, "applyOrElse", APPLY), arguments, 0);
    for (Operand result : results == null ? Set.of(new Some(Object.class)) : results) {
      if (!(result instanceof Pair pair)) {
        into.add(ANYTHING);
      } else if (!pair.second().equals(whole) && pair.second() != Special.NULL) {
        into.add(contentOf(pair.second()));
      }
    }
    return walk.dependsOnContent;
  }

  private static Content contentOf(Operand value) {
    if (value instanceof Some some) {
      return new Content(some.type(), Modifier.isFinal(some.type().getModifiers()));
    }
    Class<?> exact = value.exactClass();
    return exact == null ? ANYTHING : new Content(exact, true);
  }
}
