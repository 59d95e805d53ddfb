package io.causeline.agent.trace;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Stand-ins for an application's function, where the framework hides how a call of it ended. */
public final class Watched {
  private Watched() {}

  /** It implements only {@code type}. */
  public static Object function(
      Class<?> type, Object function, Consumer<Object> returned, Consumer<Throwable> threw) {
    return Proxy.newProxyInstance(
        type.getClassLoader(),
        new Class<?>[] {type},
        (proxy, method, arguments) -> {
          try {
            Object result = method.invoke(function, arguments);
            tell(returned, result);
            return result;
          } catch (InvocationTargetException e) {
            tell(threw, e.getCause());
            throw e.getCause();
          }
        });
  }

  private static <T> void tell(Consumer<T> watcher, @Nullable T outcome) {
    try {
      if (outcome != null) {
        watcher.accept(outcome);
      }
    } catch (Throwable failure) {
      Node.hookFailed(failure);
    }
  }
}
