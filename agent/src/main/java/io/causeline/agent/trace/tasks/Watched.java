package io.causeline.agent.trace.tasks;

import io.causeline.agent.trace.ClassFacts;
import io.causeline.agent.trace.StandIns;
import io.causeline.agent.trace.core.Frames;
import java.lang.reflect.InvocationTargetException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Stand-ins for an application's function, where the framework hides how a call of it ended. */
public final class Watched {
  private static final ClassFacts<StandIns> STAND_INS = ClassFacts.from(StandIns::new);

  private Watched() {}

  /** It implements only {@code type}. */
  public static Object function(Class<?> type, Object function, Consumer<Object> returned) {
    return STAND_INS
        .get(type)
        .make(
            (proxy, method, arguments) -> {
              try {
                Object result = method.invoke(function, arguments);
                tell(returned, result);
                return result;
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });
  }

  /** The same for the start and the end of each call. */
  public static Object around(Class<?> type, Object function, Runnable begins, Runnable ends) {
    return STAND_INS
        .get(type)
        .make(
            (proxy, method, arguments) -> {
              tell(Runnable::run, begins);
              try {
                return method.invoke(function, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              } finally {
                tell(Runnable::run, ends);
              }
            });
  }

  private static <T> void tell(Consumer<T> watcher, @Nullable T outcome) {
    try {
      if (outcome != null) {
        watcher.accept(outcome);
      }
    } catch (Throwable failure) {
      Frames.hookFailed(failure);
    }
  }
}
