package io.causeline.agent.trace;

import io.causeline.recorder.base.ClassBits;
import io.causeline.recorder.base.Direct;
import io.causeline.recorder.base.LastingClasses;
import io.causeline.recorder.base.Privileged;
import io.causeline.recorder.fields.StoredField;
import io.causeline.recorder.jit.DontInline;
import io.causeline.recorder.jit.ForceInline;
import java.lang.invoke.SerializedLambda;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the framework's objects by name, since the hooks are compiled against no version of it. */
public final class Reflect {
  private static final ClassFacts<Getters> GETTERS = ClassFacts.from(type -> new Getters());

  /** Most getters, by their class's word and their name. */
  private static final @Nullable Getter[] BY_WORD = new Getter[4096];

  private static final LastingClasses.Holder HOLDER = () -> Arrays.fill(BY_WORD, null);

  /** Those of one class that have been called. A race may lose one, which is then found again. */
  private static final class Getters {
    @Nullable Getter latest;
  }

  /**
   * @param type kept loaded, so that its word stays its own
   * @param field the one that the method only returns, or null
   * @param offset that field's {@link StoredField#referenceOffset}, or 0
   */
  private record Getter(
      Class<?> type,
      int classWord,
      String name,
      Method method,
      @Nullable StoredField field,
      int offset,
      @Nullable Getter earlier) {}

  private Reflect() {}

  /**
   * With those that it inherits. None if the class of any is missing, as an optional one may be.
   */
  public static List<Field> instanceFields(Class<?> type) {
    try {
      return Stream.<Class<?>>iterate(type, Objects::nonNull, Class::getSuperclass)
          .flatMap(level -> Stream.of(level.getDeclaredFields()))
          .filter(field -> !Modifier.isStatic(field.getModifiers()))
          .toList();
    } catch (NoClassDefFoundError missing) {
      return List.of();
    }
  }

  /** Calls public methods that take no argument, each on the result of the one before. */
  public static Object call(Object target, String... getters) {
    Object result = target;
    for (String getter : getters) {
      result = call(result, getter);
    }
    return result;
  }

  public static Object call(Object target, String getter) {
    return Objects.requireNonNull(callNullable(target, getter), getter);
  }

  public static Object call(Object target, String first, String second) {
    return call(call(target, first), second);
  }

  @ForceInline
  public static @Nullable Object callNullable(Object target, String name) {
    return callAt(target, name, codeOf(name));
  }

  @DontInline
  private static @Nullable Object callAt(Object target, String name, int code) {
    Getter getter = getterOf(target, name, code);
    return getter.offset != 0
        ? Direct.referenceAt(target, getter.offset)
        : getter.field != null ? getter.field.in(target) : invoke(getter.method, target);
  }

  public static long callLong(Object target, String name) {
    StoredField field = getterOf(target, name, codeOf(name)).field;
    return field != null && field.isWhole() ? field.wholeIn(target) : (Long) call(target, name);
  }

  /** A hash that the compiler works out, for a literal. */
  @ForceInline
  private static int codeOf(String name) {
    return 31 * name.length() + name.charAt(0);
  }

  @ForceInline
  @SuppressWarnings("ReferenceEquality") // Names are nearly always literals.
  private static Getter getterOf(Object target, String name, int code) {
    int word = Direct.classWord(target);
    int place = (ClassBits.spread(word) + code) & (BY_WORD.length - 1);
    Getter getter = BY_WORD[place];
    return getter != null && getter.classWord == word && getter.name == name
        ? getter
        : learn(target, name, place);
  }

  @DontInline
  private static @Nullable Object invoke(Method method, Object target) {
    try {
      return method.invoke(target);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(method.getName(), e);
    }
  }

  @DontInline
  private static Getter learn(Object target, String name, int place) {
    Class<?> type = target.getClass();
    Getters known = GETTERS.get(type);
    Getter getter = known.latest;
    while (getter != null && !getter.name.equals(name)) {
      getter = getter.earlier;
    }
    if (getter == null) {
      Method method = Privileged.get(() -> find(type, name));
      StoredField field = Privileged.get(() -> fieldOf(method));
      int offset = field == null ? 0 : field.referenceOffset();
      getter =
          new Getter(
              type, Direct.classWordToKeep(target), name, method, field, offset, known.latest);
      known.latest = getter;
    }
    if (BY_WORD[place] == null && LastingClasses.mayBeHeld(type, HOLDER)) {
      BY_WORD[place] = getter;
    }
    return getter;
  }

  /**
   * The framework is written in Scala, where a final field of a method's name is its {@code val}.
   */
  private static @Nullable StoredField fieldOf(Method getter) {
    Class<?> owner = getter.getDeclaringClass();
    try {
      // A list's tail is not final, but never changes once the list is built.
      boolean scalas =
          Set.of("scala.Some", "scala.collection.immutable.$colon$colon").contains(owner.getName());
      Field field =
          scalas || Framework.owns(owner) ? owner.getDeclaredField(getter.getName()) : null;
      return field != null
              && (scalas || Modifier.isFinal(field.getModifiers()))
              && field.getType() == getter.getReturnType()
              && field.trySetAccessible()
          ? new StoredField(field)
          : null;
    } catch (NoSuchFieldException | LinkageError none) {
      return null;
    }
  }

  /** The method and the captured values of a lambda. It throws unless that is serializable. */
  public static SerializedLambda describe(Object lambda) throws ReflectiveOperationException {
    Method describe = lambda.getClass().getDeclaredMethod("writeReplace");
    describe.setAccessible(true);
    return (SerializedLambda) describe.invoke(lambda);
  }

  /** Looks a key up in a Scala map, and returns the option. */
  public static Object lookUp(Object map, Object key) {
    try {
      return map.getClass().getMethod("get", Object.class).invoke(map, key);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("get", e);
    }
  }

  /** The elements of a Scala collection. */
  public static List<Object> elements(Object collection) {
    if (MessageClasses.isListCell(collection)
        && !MessageClasses.isListCell(call(collection, "next"))) {
      return List.of(call(collection, "head"));
    }
    List<Object> elements = new ArrayList<>();
    for (Object rest = call(collection, "iterator"); (Boolean) call(rest, "hasNext"); ) {
      elements.add(call(rest, "next"));
    }
    return elements;
  }

  /** What a Scala option holds, or null. */
  public static @Nullable Object orNull(Object option) {
    return MessageClasses.isSome(option) ? call(option, "value") : null;
  }

  public static @Nullable Object read(Field field, Object target) {
    try {
      return field.get(target);
    } catch (IllegalAccessException e) {
      throw new LinkageError(field.getName(), e);
    }
  }

  private static Method find(Class<?> type, String getter) {
    for (Method method : type.getMethods()) {
      String name = method.getName();
      if (method.getParameterCount() == 0
          && (name.equals(getter) || name.endsWith("$$" + getter))) {
        method.setAccessible(true);
        return method;
      }
    }
    throw new NoSuchMethodError(type.getName() + "." + getter);
  }

  /** Each class's instance field of this name, which it must have. */
  public static ClassFacts<StoredField> fieldNamed(String name) {
    return field(name::equals);
  }

  /** The same for the first field whose name fits. */
  public static ClassFacts<StoredField> field(Predicate<String> name) {
    return ClassFacts.from(
        type ->
            instanceFields(type).stream()
                .filter(field -> name.test(field.getName()) && field.trySetAccessible())
                .map(StoredField::new)
                .findFirst()
                .orElseThrow());
  }
}
