package io.causeline.agent.trace.services;

import io.causeline.agent.trace.ClassFacts;
import io.causeline.recorder.base.Privileged;
import java.lang.reflect.Method;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Calls a library's public methods that take arguments. Each name is used in only one way. */
public final class Methods {
  private static final ClassFacts<Map<String, Method>> KNOWN =
      ClassFacts.from(type -> new ConcurrentHashMap<>());

  private Methods() {}

  public static Object call(Object target, String name, Object... arguments) {
    return Objects.requireNonNull(callNullable(target, name, arguments), name);
  }

  public static @Nullable Object callNullable(Object target, String name, Object... arguments) {
    Map<String, Method> known = KNOWN.get(target.getClass());
    Method method = known.get(name);
    if (method == null) {
      method = Privileged.get(() -> find(target.getClass(), name, arguments));
      known.put(name, method);
    }
    try {
      return method.invoke(target, arguments);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(name, e);
    }
  }

  private static Method find(Class<?> type, String name, Object[] arguments) {
    for (Method method : type.getMethods()) {
      Class<?>[] types = method.getParameterTypes();
      if (method.getName().equals(name)
          && types.length == arguments.length
          && IntStream.range(0, types.length).allMatch(at -> types[at].isInstance(arguments[at]))) {
        method.setAccessible(true);
        return method;
      }
    }
    throw new NoSuchMethodError(type.getName() + "." + name);
  }
}
