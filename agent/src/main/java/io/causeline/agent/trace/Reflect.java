package io.causeline.agent.trace;

import io.causeline.recorder.Privileged;
import io.causeline.recorder.StoredField;
import io.causeline.recorder.jit.DontInline;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads the framework's objects by name, since the hooks are compiled against no version of it. */
public final class Reflect {
  private static final ClassFacts<Getters> GETTERS = ClassFacts.from(type -> new Getters());

  /** Those of one class that have been called. A race may lose one, which is then found again. */
  private static final class Getters {
    @Nullable Getter latest;
  }

  /**
   * @param field the one that the method only returns, or null
   */
  private record Getter(
      String name, Method method, @Nullable StoredField field, @Nullable Getter earlier) {}

  private Reflect() {}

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

  @DontInline
  @SuppressWarnings("ReferenceEquality") // Names are nearly always literals.
  public static @Nullable Object callNullable(Object target, String name) {
    Getter getter = GETTERS.get(target.getClass()).latest;
    while (getter != null && getter.name != name) {
      getter = getter.earlier;
    }
    getter = getter != null ? getter : learn(target.getClass(), name);
    return getter.field != null ? getter.field.in(target) : invoke(getter.method, target);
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
  private static Getter learn(Class<?> type, String name) {
    Getters known = GETTERS.get(type);
    for (Getter getter = known.latest; getter != null; getter = getter.earlier) {
      if (getter.name.equals(name)) {
        return getter;
      }
    }
    Method method = Privileged.get(() -> find(type, name));
    var getter = new Getter(name, method, Privileged.get(() -> fieldOf(method)), known.latest);
    known.latest = getter;
    return getter;
  }

  /**
   * The framework is written in Scala, where a final field of a method's name is its {@code val}.
   */
  private static @Nullable StoredField fieldOf(Method getter) {
    Class<?> owner = getter.getDeclaringClass();
    try {
      Field field = Framework.owns(owner) ? owner.getDeclaredField(getter.getName()) : null;
      return field != null
              && Modifier.isFinal(field.getModifiers())
              && field.getType() == getter.getReturnType()
              && field.trySetAccessible()
          ? new StoredField(field)
          : null;
    } catch (NoSuchFieldException | LinkageError none) {
      return null;
    }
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
  static List<Object> elements(Object collection) {
    List<Object> elements = new ArrayList<>();
    for (Object rest = call(collection, "iterator"); (Boolean) call(rest, "hasNext"); ) {
      elements.add(call(rest, "next"));
    }
    return elements;
  }

  /** What a Scala option holds, or null. */
  public static @Nullable Object orNull(Object option) {
    return (Boolean) call(option, "isEmpty") ? null : call(option, "get");
  }

  static @Nullable Object read(Field field, Object target) {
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
}
