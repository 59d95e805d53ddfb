package io.causeline.agent.trace.code;

import io.causeline.agent.trace.ClassFacts;
import io.causeline.agent.trace.Framework;
import io.causeline.recorder.base.ClassBits;
import io.causeline.recorder.fields.StoredField;
import io.causeline.recorder.fields.Supertypes;
import io.causeline.recorder.jit.DontInline;
import io.causeline.wire.TypeNames;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the class that wrote a behavior or a callback. The framework wraps both in layers of its
 * own, so the search looks through those for the first function or behavior that is not one.
 */
public final class Authors {
  private static final int DEPTH_MAX = 24;

  private static final Pattern SPECIALIZED = Pattern.compile("(.+)\\$mc[A-Z]+\\$sp(\\$\\d+)?");

  private static final List<String> WRAPPING =
      List.of(
          "actor.typed.Behavior",
          "actor.typed.SuperviseBehavior",
          "actor.typed.javadsl.",
          "actor.typed.scaladsl.",
          "actor.typed.internal.",
          "persistence.typed.",
          "dispatch.",
          "pattern.",
          "japi.",
          "util.");

  /** Actors and callbacks of the framework's own that share those packages. */
  private static final List<String> NOT_WRAPPING =
      List.of(
          "pattern.PromiseActorRef",
          "actor.typed.internal.routing.",
          "actor.typed.internal.pubsub.",
          "actor.typed.internal.receptionist.",
          "actor.typed.internal.EventStreamExtension",
          "actor.typed.internal.adapter.EventStreamAdapter",
          "persistence.typed.delivery.");

  /** The framework's behaviors that run no code. */
  private static final Pattern IDLE =
      Pattern.compile(".*\\.BehaviorImpl\\$(Empty|Ignore|Same|Stopped|Unhandled)Behavior\\$?");

  /** A builder's behavior, and Scala's empty function. They run no code if they hold none. */
  private static final Pattern MAY_BE_IDLE =
      Pattern.compile(".*\\.javadsl\\.BuiltBehavior|scala\\.PartialFunction\\$\\$anon\\$1");

  /** Each function in one of these handles some of an actor's messages. */
  private static final List<String> CHOICES =
      List.of("scala.collection.immutable.$colon$colon", "scala.PartialFunction$OrElse");

  /**
   * @param author the class to credit unless it wraps another, or null if it only ever wraps
   * @param inner where a wrapper may keep what it wraps, behaviors first
   */
  private record Layer(@Nullable Class<?> author, List<StoredField> inner) {
    static Layer of(@Nullable Class<?> author, Stream<Field> inner) {
      return new Layer(author, inner.map(StoredField::new).toList());
    }
  }

  /** A case's test and a persistent behavior's empty state may be another class's functions. */
  private static final Comparator<Field> BY_LIKELIHOOD =
      Comparator.comparing(field -> List.of("test", "emptyState").contains(field.getName()));

  private static final Layer DATA = new Layer(null, List.of());

  private static final ClassFacts<Layer> LAYERS = ClassFacts.from(Authors::layerOf);

  // What a class alone shows of who wrote its objects.
  private static final int NOBODYS = 0;
  private static final int APPLICATIONS = 1;
  private static final int FRAMEWORKS = 2;
  private static final int DEPENDS_ON_CONTENT = 3;
  private static final ClassBits AUTHORSHIP = ClassFacts.bits(Authors::authorshipOf);

  private static final ClassFacts<Class<?>> NAMED = ClassFacts.from(Authors::learnNamed);

  private Authors() {}

  /**
   * The classes that wrote a behavior's handlers. There are none if nothing is found inside but the
   * framework's and the platform's wrappers.
   */
  static Set<Class<?>> ofHandlers(Object behavior) {
    Set<Class<?>> found = new LinkedHashSet<>();
    collect(behavior, DEPTH_MAX, found);
    return found;
  }

  /** Returns whether it has found any. */
  private static boolean collect(@Nullable Object code, int depthLeft, Set<Class<?>> authors) {
    if (code == null || depthLeft == 0) {
      return false;
    }
    boolean takesAll = code instanceof Object[] || CHOICES.contains(code.getClass().getName());
    boolean found = false;
    for (Object inner : partsOf(code)) {
      found |= (takesAll || !found) && collect(inner, depthLeft - 1, authors);
    }
    Class<?> author = LAYERS.get(code.getClass()).author();
    if (!found && author != null) {
      authors.add(author);
    }
    return found || author != null;
  }

  /** The behavior inside the wrappers, if it is one that runs no code, such as {@code ignore}. */
  public static @Nullable Object idleCoreOf(Object behavior) {
    boolean hasNoHandler =
        ofHandlers(behavior).isEmpty() && coreOf(behavior, MAY_BE_IDLE, DEPTH_MAX) != null;
    return hasNoHandler ? behavior : coreOf(behavior, IDLE, DEPTH_MAX);
  }

  private static @Nullable Object coreOf(@Nullable Object code, Pattern wanted, int depthLeft) {
    if (code == null || depthLeft == 0) {
      return null;
    } else if (wanted.matcher(code.getClass().getName()).matches()) {
      return code;
    }
    for (Object inner : partsOf(code)) {
      Object core = coreOf(inner, wanted, depthLeft - 1);
      if (core != null) {
        return core;
      }
    }
    return null;
  }

  private static List<@Nullable Object> partsOf(Object code) {
    if (code instanceof Object[] handlers) {
      boolean areCases = code.getClass().getName().endsWith("Builder$Case;");
      return areCases ? Arrays.asList(handlers) : List.of();
    }
    List<@Nullable Object> parts = new ArrayList<>();
    LAYERS.get(code.getClass()).inner().forEach(field -> parts.add(field.in(code)));
    return parts;
  }

  /** The first function or behavior that is no wrapper. An array of handlers is not looked into. */
  public static @Nullable Object innermost(Object code) {
    return search(code, DEPTH_MAX);
  }

  /** Whether running this function runs any of the application's code. */
  public static boolean isApplication(Object function) {
    int known = AUTHORSHIP.of(function);
    return known == DEPENDS_ON_CONTENT ? holdsApplications(function) : known == APPLICATIONS;
  }

  private static boolean holdsApplications(Object wrapper) {
    Object found = innermost(wrapper);
    return found != null && AUTHORSHIP.of(found) == APPLICATIONS;
  }

  private static int authorshipOf(Class<?> type) {
    Layer layer = LAYERS.get(type);
    if (!layer.inner().isEmpty()) {
      return DEPENDS_ON_CONTENT;
    }
    return layer.author() == null
        ? NOBODYS
        : Framework.owns(layer.author()) ? FRAMEWORKS : APPLICATIONS;
  }

  @DontInline
  private static @Nullable Object search(@Nullable Object code, int depthLeft) {
    if (code == null || depthLeft == 0 || AUTHORSHIP.of(code) == NOBODYS) {
      return null;
    }
    Layer layer = LAYERS.get(code.getClass());
    Object found = null;
    for (int i = 0; found == null && i < layer.inner().size(); i++) {
      found = search(layer.inner().get(i).in(code), depthLeft - 1);
    }
    return found != null || layer.author() == null ? found : code;
  }

  /** Behaviors, functions, and the lists in which the Java builders keep their handlers. */
  private static boolean isCode(Class<?> type) {
    String name = type.getName();
    if (name.startsWith("scala.concurrent.impl.")
        || name.startsWith("scala.concurrent.java8.FuturesConvertersImpl$CF$")
        || name.startsWith("scala.collection.")) {
      // Promises and collections are functions in name only. A converted stage's callback for
      // `exceptionally` hands a value on, and never shows it to the function that it holds.
      return name.equals("scala.collection.immutable.$colon$colon");
    }
    return isFunction(type)
        || Framework.isA(type, "actor.typed.Behavior")
        || Framework.nameOf(type).endsWith("Builder$Case");
  }

  private static boolean isFunction(Class<?> type) {
    String name = type.getName();
    if (type == Runnable.class
        || type == Callable.class
        || name.startsWith("scala.Function")
        || name.startsWith("java.util.function.")
        || (type.isInterface() && Framework.nameOf(type).startsWith("japi."))) {
      return true;
    }
    for (Class<?> implemented : type.getInterfaces()) {
      if (isFunction(implemented)) {
        return true;
      }
    }
    return type.getSuperclass() != null && isFunction(type.getSuperclass());
  }

  private static List<Field> innerFields(Class<?> type) {
    if (type == CompletableFuture.class) {
      // A future that is also a function, as a converter is, did not write its own callbacks.
      return List.of();
    }
    Class<?> base = type.getSuperclass();
    List<Field> fields = new ArrayList<>(base == null ? List.of() : innerFields(base));
    for (Field field : type.getDeclaredFields()) {
      Class<?> held = field.getType();
      if (!held.isPrimitive()
          && !Modifier.isStatic(field.getModifiers())
          && field.trySetAccessible()) {
        fields.add(holdsBehavior(field) ? 0 : fields.size(), field);
      }
    }
    return List.copyOf(fields);
  }

  private static boolean holdsBehavior(Field field) {
    return Framework.isA(field.getType(), "actor.typed.Behavior");
  }

  /** The class itself, or the one that stands for it if it has no name in any source. */
  public static Class<?> named(Class<?> type) {
    return NAMED.get(type);
  }

  /** Only an actor's kind is asked for, so it shows where the application's code lies. */
  private static Class<?> learnNamed(Class<?> type) {
    Class<?> named = findNamed(type);
    if (!Libraries.isListed(named.getName())) {
      OwnCode.add(named);
    }
    return named;
  }

  private static Class<?> findNamed(Class<?> type) {
    Class<?> base = type.getSuperclass();
    if (!type.isAnonymousClass() && !isGenerated(type)) {
      return unspecialized(type);
    }
    boolean foreign = Framework.isPlatform(base.getName()) || Framework.owns(base);
    return foreign ? host(type) : findNamed(base);
  }

  /**
   * Whether a tool such as Guice or Spring has made this subclass. They mark it as synthetic, or
   * name it like a class inside its superclass, which it is not.
   */
  static boolean isGenerated(Class<?> type) {
    Class<?> base = type.getSuperclass();
    return base != null
        && (type.isSynthetic()
            || type.isHidden()
            || (type.getName().matches(Pattern.quote(base.getName()) + "_?\\$.+")
                && type.getEnclosingClass() == null));
  }

  /** The named class in whose source a lambda or an anonymous class stands. */
  private static Class<?> host(Class<?> type) {
    int lambda = type.getName().indexOf("$$Lambda");
    Class<?> outer =
        lambda > 0
            ? load(type.getName().substring(0, lambda), type)
            : type.isAnonymousClass() ? type.getEnclosingClass() : null;
    return outer == null ? unspecialized(type) : host(outer);
  }

  /** Scala copies the code of a {@code @specialized} class or trait into a subtype. */
  private static Class<?> unspecialized(Class<?> type) {
    Matcher copy = SPECIALIZED.matcher(type.getName());
    return !copy.matches()
        ? type
        : Supertypes.of(type).stream()
            .filter(it -> TypeNames.ofLocal(it.getName()).equals(TypeNames.ofLocal(copy.group(1))))
            .findFirst()
            .orElse(type);
  }

  private static @Nullable Class<?> load(String name, Class<?> beside) {
    try {
      return Class.forName(name, false, beside.getClassLoader());
    } catch (ClassNotFoundException e) {
      return null;
    }
  }

  private static Layer layerOf(Class<?> type) {
    String name = Framework.nameOf(type);
    boolean wraps =
        Framework.isPlatform(type.getName())
            || (Framework.startsWithAny(name, WRAPPING)
                && !Framework.startsWithAny(name, NOT_WRAPPING));
    if (!isCode(type)) {
      return DATA;
    }
    if (wraps) {
      return Layer.of(null, innerFields(type).stream().sorted(BY_LIKELIHOOD));
    }
    // Scala inlines a wrapper's lambda into its callers, such as sharding and singletons.
    boolean inlined =
        type.isHidden() && !name.isEmpty() && !Framework.startsWithAny(name, NOT_WRAPPING);
    if (inlined && innerFields(type).stream().anyMatch(Authors::holdsBehavior)) {
      return Layer.of(null, innerFields(type).stream().filter(Authors::holdsBehavior));
    }
    Class<?> author = isGenerated(type) || type.isLocalClass() ? findNamed(type) : host(type);
    return new Layer(author, List.of());
  }
}
