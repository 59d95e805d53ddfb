package testapp;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.pekko.actor.ActorRef;
import org.apache.pekko.actor.ActorSystem;
import org.apache.pekko.actor.Props;
import org.apache.pekko.actor.Scheduler;
import org.apache.pekko.dispatch.Futures;
import org.apache.pekko.pattern.Patterns;
import scala.concurrent.ExecutionContext;
import scala.concurrent.Future;
import scala.concurrent.Promise;
import scala.jdk.javaapi.FutureConverters;

/** Asks, futures and the scheduler. */
@SuppressWarnings("FutureReturnValueIgnored")
record FutureScenes(ActorSystem system) {
  private static final Duration LONG = Duration.ofSeconds(60);
  private static final Duration SHORT = Duration.ofMillis(20);

  private static final int RACES = 2000;
  private static final ExecutionContext DIRECT = ExecutionContext.fromExecutor(Runnable::run);

  /** What an actor does once, with the actor that serves it and a sink for the results. */
  private interface Deed {
    void on(Got got, ActorRef server, ActorRef sink);
  }

  void playAll() throws Exception {
    Scene.play("ask", 4, this::ask);
    Scene.play("pipe", 5, this::pipe);
    Scene.play("askTimeout", 3, this::askTimeout);
    Scene.play("scalaChain", 6, this::scalaChain);
    Scene.play("scalaSequence", 5, this::scalaSequence);
    Scene.play("scalaFlatMap", 4, this::scalaFlatMap);
    Scene.play("nestedFlatMap", 3 + 2, () -> nestedFlatMaps(2));
    Scene.play("deeplyNestedFlatMap", 3 + 20, () -> nestedFlatMaps(20));
    Scene.play("stageJoins", 8, this::stageJoins);
    Scene.play("stageAsync", 4, this::stageAsync);
    Scene.play("completeWith", 3, this::completeWith);
    Scene.play("lateAsScala", 1 + 1 + 2, this::lateAsScala);
    Scene.play("racingFutures", 1 + RACES * 4, this::races);
    Scene.play("racingMerges", 1 + RACES * 3, this::racingMerges);
    Scene.play("foreignPool", 4, this::foreignPool);
    Scene.play("scheduler", 1 + 1 + 3 + 1 + 3, this::scheduler);
  }

  private void ask() {
    askEcho(
        (got, echo, sink) ->
            Patterns.ask(echo, got.then("question"), LONG)
                .thenAccept(
                    reply -> {
                      Got joined = Scene.reply(got.actor(), reply);
                      Doer.tell(sink, joined.then("result").alsoCausedBy(got.name()));
                    }));
  }

  /** A reply that is piped on unchanged is relayed. */
  private void pipe() {
    askEcho(
        (got, echo, sink) -> {
          Patterns.pipe(Patterns.ask(echo, got.then("java"), LONG), system.dispatcher()).to(sink);
          Future<Object> scala = Patterns.ask(echo, got.then("scala"), LONG.toMillis());
          Patterns.pipe(scala, system.dispatcher()).to(sink);
        });
  }

  private void askTimeout() {
    ActorRef mute = Doer.sink(system, "mute");
    ActorRef sink = Doer.sink(system, "sink");
    Doer.once(
        system,
        "asker",
        (got, context) ->
            Patterns.ask(mute, got.then("question"), SHORT)
                .thenApply(reply -> reply)
                .whenComplete((reply, failure) -> Doer.tell(sink, got.then("gaveUp"))));
  }

  private void scalaChain() {
    ExecutionContext pool = system.dispatcher();
    askEcho(
        (got, echo, sink) ->
            Patterns.ask(echo, got.then("first"), LONG.toMillis())
                .flatMap(
                    first -> {
                      Got one = Scene.reply(got.actor(), first);
                      Note second = one.then("second").alsoCausedBy(got.name());
                      return Patterns.ask(echo, second, LONG.toMillis())
                          .map(
                              reply ->
                                  Scene.reply(got.actor(), reply)
                                      .then("result")
                                      .alsoCausedBy(one.name())
                                      .alsoCausedBy(got.name()),
                              pool);
                    },
                    pool)
                .foreach(result -> tell(sink, result), pool));
  }

  private void scalaSequence() {
    join(
        (got, keeper, sink) -> {
          List<Future<String>> parts = new ArrayList<>();
          for (int i = 0; i < 3; i++) {
            parts.add(promised(keeper, got));
          }
          Dialect.sequence(parts, system.dispatcher())
              .foreach(causes -> tell(sink, joined(got, causes)), system.dispatcher());
        });
  }

  /** The second future is older than the callback that returns it, and completes last. */
  private void scalaFlatMap() {
    join(
        (got, keeper, sink) -> {
          Promise<String> second = Promise.apply();
          Future<String> first = promised(keeper, got);
          Future<String> both = first.flatMap(unused -> second.future(), system.dispatcher());
          both.foreach(
              cause -> tell(sink, joined(got, List.of(cause, first.value().get().get()))),
              system.dispatcher());
          Consumer<String> complete = second::success;
          later(SHORT.multipliedBy(5), keeper, got.then("second").with(complete));
        });
  }

  /** The future that each callback returns is an older {@code flatMap}, which has yet to run. */
  private void nestedFlatMaps(int depth) {
    join(
        (got, keeper, sink) -> {
          List<Promise<String>> promises =
              Stream.generate(Promise::<String>apply).limit(depth + 1L).toList();
          Future<String> outer = promises.get(depth).future();
          for (int i = depth - 1; i >= 0; i--) {
            Future<String> inner = outer;
            outer = promises.get(i).future().flatMap(unused -> inner, DIRECT);
          }
          outer.foreach(
              unused ->
                  tell(sink, joined(got, promises.stream().map(FutureScenes::valueOf).toList())),
              DIRECT);
          promises.forEach(promise -> keep(keeper, got, promise));
        });
  }

  private void stageJoins() {
    join(
        (got, keeper, sink) -> {
          CompletableFuture<String> a = staged(keeper, got);
          CompletableFuture<String> b = staged(keeper, got);
          a.thenCombine(b, List::of).thenAccept(causes -> Doer.tell(sink, joined(got, causes)));
          Runnable both = () -> Doer.tell(sink, joined(got, List.of(a.join(), b.join())));
          CompletableFuture.allOf(a, b).thenRunAsync(both);
          a.thenCompose(unused -> b.minimalCompletionStage()).thenRun(both);
          CompletableFuture.anyOf(b.copy(), new CompletableFuture<>())
              .thenAccept(cause -> Doer.tell(sink, joined(got, List.of((String) cause))));
          a.acceptEither(
              new CompletableFuture<>(), cause -> Doer.tell(sink, joined(got, List.of(cause))));
        });
  }

  private void stageAsync() {
    ActorRef sink = Doer.sink(system, "sink");
    Doer.once(
        system,
        "worker",
        (got, context) -> {
          CompletableFuture.supplyAsync(() -> got.then("java"))
              .thenAccept(note -> Doer.tell(sink, note));
          CompletableFuture<Note> later = new CompletableFuture<>();
          later.thenAccept(note -> Doer.tell(sink, note));
          later.completeAsync(() -> got.then("async"));
          Future<Note> scala = Futures.future(() -> got.then("scala"), system.dispatcher());
          // The task runs on a future that was born complete.
          Patterns.pipe(scala, system.dispatcher()).to(sink);
        });
  }

  private void completeWith() {
    join(
        (got, keeper, sink) -> {
          Promise<String> promise = Promise.apply();
          promise.future().foreach(c -> tell(sink, joined(got, List.of(c))), system.dispatcher());
          promise.completeWith(promised(keeper, got));
        });
  }

  /** Scala reads a stage that is complete already, and adds no callback to it. */
  private void lateAsScala() {
    join(
        (got, keeper, sink) -> {
          CompletableFuture<String> stage = staged(keeper, got);
          CompletableFuture<String> derived = stage.thenApply(cause -> cause);
          derived.join();
          for (CompletableFuture<String> done : List.of(stage, derived)) {
            FutureConverters.asScala(done)
                .foreach(cause -> tell(sink, joined(got, List.of(cause))), DIRECT);
          }
        });
  }

  /** Another thread completes each future just as it is being merged into the next. */
  private void races() {
    join(
        (got, keeper, sink) -> {
          for (int i = 0; i < RACES; i++) {
            Future<String> inner = almostDone(keeper, got, Promise.apply());
            Future.unit()
                .flatMap(unused -> inner, DIRECT)
                .foreach(cause -> tell(sink, joined(got, List.of(cause))), DIRECT);
            Promise<String> promise = Promise.apply();
            promise.future().foreach(cause -> tell(sink, joined(got, List.of(cause))), DIRECT);
            promise.completeWith(almostDone(keeper, got, Promise.apply()));
          }
        });
  }

  /** Another thread merges a future into each one just as that is being merged into the next. */
  private void racingMerges() {
    join(
        (got, keeper, sink) -> {
          for (int i = 0; i < RACES; i++) {
            Promise<String> gate = Promise.apply();
            Promise<String> last = Promise.apply();
            Future<String> inner = gate.future().flatMap(unused -> last.future(), DIRECT);
            almostDone(keeper, got, gate);
            Future.unit()
                .flatMap(unused -> inner, DIRECT)
                .foreach(cause -> tell(sink, joined(got, List.of(valueOf(gate), cause))), DIRECT);
            keep(keeper, got, last);
          }
        });
  }

  @SuppressWarnings("ThreadPriorityCheck") // Parking would wake too late to race.
  private static Future<String> almostDone(ActorRef keeper, Got got, Promise<String> promise) {
    AtomicBoolean begun = new AtomicBoolean();
    Consumer<String> complete =
        cause -> {
          begun.set(true);
          promise.success(cause);
        };
    Doer.tell(keeper, got.then("keep").with(complete));
    while (!begun.get()) {
      Thread.yield();
    }
    return promise.future();
  }

  /** A thread that knows nothing of actors completes the futures. */
  private void foreignPool() throws Exception {
    ActorRef sink = Doer.sink(system, "sink");
    CompletableFuture<String> stage = new CompletableFuture<>();
    Promise<String> promise = Promise.apply();
    CountDownLatch waiting = new CountDownLatch(1);
    stage.thenRun(() -> Doer.tell(sink, Note.root("unowned")));
    Doer.once(
        system,
        "waiter",
        (got, context) -> {
          stage.thenAccept(cause -> Doer.tell(sink, joined(got, List.of(cause))));
          promise.future().foreach(c -> tell(sink, joined(got, List.of(c))), system.dispatcher());
          waiting.countDown();
        });
    waiting.await();
    Runnable complete =
        () -> {
          stage.complete("root");
          promise.success("root");
        };
    Scene.startOutside(new Thread(complete, "database-driver"));
  }

  private void scheduler() {
    ActorRef sink = Doer.sink(system, "sink");
    Scheduler scheduler = system.scheduler();
    ExecutionContext pool = system.dispatcher();
    Doer.once(
        system,
        "armer",
        (got, context) -> {
          later(SHORT, sink, got.then("once"));
          scheduler.scheduleOnce(SHORT, sink, got.then("never"), pool, sink).cancel();
          AtomicInteger rounds = new AtomicInteger();
          Runnable round =
              () -> {
                if (rounds.incrementAndGet() <= 3) {
                  Doer.tell(sink, got.then("round"));
                }
              };
          scheduler.scheduleWithFixedDelay(SHORT, SHORT, round, pool);
          Callable<CompletionStage<Note>> delayed =
              () -> CompletableFuture.completedFuture(got.then("delayed"));
          Patterns.after(SHORT, scheduler, pool, delayed).thenAccept(n -> Doer.tell(sink, n));
          Callable<CompletionStage<Object>> attempt =
              () -> {
                Doer.tell(sink, got.then("attempt"));
                return CompletableFuture.failedFuture(new IllegalStateException("as planned"));
              };
          Patterns.retry(attempt, 2, SHORT, scheduler, pool);
        });
  }

  private void askEcho(Deed deed) {
    once("asker", Doer.echo(system, "echo"), deed);
  }

  private void join(Deed deed) {
    once("joiner", keeper(), deed);
  }

  private void once(String name, ActorRef server, Deed deed) {
    ActorRef sink = Doer.sink(system, "sink");
    Doer.once(system, name, (got, context) -> deed.on(got, server, sink));
  }

  private void later(Duration delay, ActorRef target, Note note) {
    system.scheduler().scheduleOnce(delay, target, note, system.dispatcher(), ActorRef.noSender());
  }

  /** An actor that completes the future in each note with the name of its own step. */
  @SuppressWarnings("unchecked")
  private ActorRef keeper() {
    Props props =
        Doer.props((got, context) -> ((Consumer<String>) got.note().with()).accept(got.name()));
    return system.actorOf(props.withDispatcher("pinned"), Scene.named("keeper"));
  }

  private static Future<String> promised(ActorRef keeper, Got got) {
    Promise<String> promise = Promise.apply();
    keep(keeper, got, promise);
    return promise.future();
  }

  private static void keep(ActorRef keeper, Got got, Promise<String> promise) {
    Doer.tell(keeper, got.then("keep").with((Consumer<String>) promise::success));
  }

  private static String valueOf(Promise<String> promise) {
    return promise.future().value().get().get();
  }

  private static CompletableFuture<String> staged(ActorRef keeper, Got got) {
    CompletableFuture<String> stage = new CompletableFuture<>();
    Doer.tell(keeper, got.then("keep").with((Consumer<String>) stage::complete));
    return stage;
  }

  private static Note joined(Got setUp, Iterable<String> causes) {
    Note note = setUp.then("joined");
    for (String cause : causes) {
      note = note.alsoCausedBy(cause);
    }
    return note;
  }

  /** For Scala's callbacks, which return a value. */
  private static boolean tell(ActorRef target, Note note) {
    Doer.tell(target, note);
    return true;
  }
}
