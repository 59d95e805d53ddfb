package testapp;

import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.apache.pekko.actor.ActorRef;
import org.apache.pekko.actor.ActorSystem;

/** The local scenarios, after a check that OpenTelemetry's context follows a message. */
public final class TracedApp {
  /** The other agent's own copy of its API, which it puts in the bootstrap class loader. */
  private static final String CONTEXT =
      "io.opentelemetry.javaagent.shaded.io.opentelemetry.context.Context";

  private static final String TRACE =
      "io.opentelemetry.javaagent.shaded.io.opentelemetry.api.trace.";

  private TracedApp() {}

  private static AutoCloseable enterSpan() throws ReflectiveOperationException {
    Class<?> context = Class.forName(TRACE + "SpanContext");
    Class<?> flags = Class.forName(TRACE + "TraceFlags");
    Class<?> state = Class.forName(TRACE + "TraceState");
    Class<?> span = Class.forName(TRACE + "Span");
    Object ids =
        context
            .getMethod("create", String.class, String.class, flags, state)
            .invoke(
                null,
                "0af7651916cd43dd8448eb211c80319c",
                "b7ad6b7169203331",
                flags.getMethod("getSampled").invoke(null),
                state.getMethod("getDefault").invoke(null));
    return (AutoCloseable)
        span.getMethod("makeCurrent").invoke(span.getMethod("wrap", context).invoke(null, ids));
  }

  public static void main(String[] arguments) throws Exception {
    Class<?> context = Class.forName(CONTEXT);
    Class<?> keyType = Class.forName(CONTEXT + "Key");
    Object key = keyType.getMethod("named", String.class).invoke(null, "test");
    Callable<Object> current = () -> context.getMethod("current").invoke(null);
    Object marked =
        context.getMethod("with", keyType, Object.class).invoke(current.call(), key, "kept");
    CompletableFuture<Object> seen = new CompletableFuture<>();
    ActorSystem system = ActorSystem.create("traced", Scene.config(""));
    Scene.play(
        "traced",
        2,
        () -> {
          ActorRef sink = Doer.sink(system, "sink");
          Executor pool = Executors.newSingleThreadExecutor();
          ActorRef reader =
              Doer.spawn(
                  system,
                  "reader",
                  (got, actor) -> {
                    seen.complete(context.getMethod("get", keyType).invoke(current.call(), key));
                    // OpenTelemetry wraps this task, before or after the agent has seen it.
                    pool.execute(() -> Doer.tell(sink, got.then("task")));
                  });
          AutoCloseable scope = (AutoCloseable) context.getMethod("makeCurrent").invoke(marked);
          AutoCloseable span = enterSpan();
          Doer.tell(reader, Note.root("traced"));
          span.close();
          scope.close();
        });
    // A wait by this thread would make the reader a cause of every later scenario.
    var unused = seen.thenAccept(value -> System.out.println("context " + value));
    LocalApp.main(arguments);
  }
}
