package io.causeline.agent.trace;

import java.lang.reflect.Method;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One run of a server's function from an HTTP request to a response, or to a future of one. */
public final class Handling {
  private static final Listeners FUNCTIONS = new Listeners("scala.Function1");

  /** Scala's {@code Future.transform}, and the context that runs a callback where it stands. */
  private record Futures(Method transform, Object sameThread) {}

  /** Empty for a class that is no future. */
  private static final ClassFacts<Optional<Futures>> FUTURES = ClassFacts.from(Handling::futuresOf);

  private final Call call = Call.serve(Call.Protocol.HTTP);
  private final Frame frame = call.beginRead();

  /**
   * Ends the run. The exit must be recorded before the server can see the response, and a future
   * runs its callbacks in any order. So the server gets a future that waits for the exit.
   *
   * @param result null if the function has thrown, which is answered too
   * @return what the server gets instead, or null for the result itself
   */
  public @Nullable Object end(@Nullable Object result) throws ReflectiveOperationException {
    try {
      Futures futures = result == null ? null : FUTURES.get(result.getClass()).orElse(null);
      if (result != null && futures != null) {
        if (!(Boolean) Reflect.call(result, "isCompleted")) {
          Object respond = FUNCTIONS.make(futures.transform.getDeclaringClass(), this::respond);
          return futures.transform.invoke(result, respond, futures.sameThread);
        }
        Waits.read(result);
      }
      call.write();
      return null;
    } finally {
      Frame.leave(frame);
    }
  }

  private @Nullable Object respond(Object function, Method method, Object[] arguments)
      throws Throwable {
    if (!method.getName().equals("apply")) {
      Method ofObject = Object.class.getMethod(method.getName(), method.getParameterTypes());
      return Listeners.forward(this, ofObject, arguments);
    }
    try {
      call.write();
    } catch (Throwable failure) {
      Node.hookFailed(failure);
    }
    return arguments[0];
  }

  private static Optional<Futures> futuresOf(Class<?> type) {
    Class<?> future = Loaders.classBeside(type, "scala.concurrent.Future");
    if (!future.isAssignableFrom(type)) {
      return Optional.empty();
    }
    String context = "scala.concurrent.ExecutionContext";
    try {
      Method transform =
          future.getMethod(
              "transform",
              Loaders.classBeside(type, "scala.Function1"),
              Loaders.classBeside(type, context));
      return Optional.of(
          new Futures(transform, Loaders.objectBeside(type, context + "$parasitic")));
    } catch (NoSuchMethodException e) {
      throw new LinkageError("transform", e);
    }
  }
}
