package io.causeline.agent.trace.services;

import io.causeline.agent.trace.ClassFacts;
import io.causeline.agent.trace.Loaders;
import io.causeline.agent.trace.StandIns;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.trace.core.Frames;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Stands in for the objects of one interface to which a library hands the parts of a response. */
public final class Listeners {
  private final ClassFacts<StandIns> standIns;
  private final Set<String> callbacks;

  /**
   * @param type the interface's name
   * @param callbacks its methods that are given a part
   */
  public Listeners(String type, String... callbacks) {
    standIns = ClassFacts.from(library -> new StandIns(Loaders.classBeside(library, type)));
    this.callbacks = Set.of(callbacks);
  }

  /** An object of the interface, as {@code library} sees it. */
  public Object make(Class<?> library, InvocationHandler handler) {
    return standIns.get(library).make(handler);
  }

  /** The same listener, whose callbacks are recorded as the call's. */
  Object wrap(Class<?> library, Object listener, Call call) {
    return make(
        library,
        (self, method, arguments) ->
            callbacks.contains(method.getName())
                ? callBack(call, listener, method, arguments)
                : forward(listener, method, arguments));
  }

  /** Calls the method as one of the call's callbacks. */
  public static @Nullable Object callBack(
      Call call, Object listener, Method method, Object[] arguments) throws Throwable {
    Frame frame = null;
    try {
      frame = call.beginCallback(true);
    } catch (Throwable failure) {
      Frames.hookFailed(failure);
    }
    try {
      return forward(listener, method, arguments);
    } finally {
      try {
        call.endCallback(frame);
      } catch (Throwable failure) {
        Frames.hookFailed(failure);
      }
    }
  }

  /** Calls the method, and throws what it throws. */
  public static @Nullable Object forward(Object target, Method method, Object[] arguments)
      throws Throwable {
    try {
      return method.invoke(target, arguments);
    } catch (InvocationTargetException e) {
      throw e.getCause();
    }
  }
}
