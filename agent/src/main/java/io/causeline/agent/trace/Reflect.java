package io.causeline.agent.trace;

import io.causeline.recorder.Privileged;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Reads the framework's objects by name, since the hooks are compiled against no version of it. */
public final class Reflect {
  private static final ClassFacts<Map<String, Method>> GETTERS =
      ClassFacts.from(type -> new ConcurrentHashMap<>());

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

  public static @Nullable Object callNullable(Object target, String getter) {
    Map<String, Method> known = GETTERS.get(target.getClass());
    Method method = known.get(getter);
    if (method == null) {
      method = Privileged.get(() -> find(target.getClass(), getter));
      known.put(getter, method);
    }
    try {
      return method.invoke(target);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(getter, e);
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
