package testapp;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.apache.pekko.actor.ActorRef;
import org.apache.pekko.actor.ActorSystem;
import org.apache.pekko.pattern.Patterns;
import org.apache.pekko.testkit.javadsl.TestKit;

/** Threads, waits and executors, from Java. A plain queue hands notes on without ordering them. */
@SuppressWarnings("FutureReturnValueIgnored")
record WaitScenes(ActorSystem system, ActorRef sink, ActorRef echo) {
  private static final Duration LONG = Duration.ofSeconds(60);

  private interface Read {
    Object of(CompletableFuture<Object> future) throws Exception;
  }

  /** Plays a scenario on a thread that has no past. */
  static void play(String name, Scene.Script script) throws Exception {
    var failure = new ConcurrentLinkedQueue<Exception>();
    Runnable body =
        () -> {
          try {
            Scene.play(name, 0, script);
          } catch (Exception e) {
            failure.add(e);
          }
        };
    Thread thread = new Thread(body, name);
    Scene.startOutside(thread);
    thread.join();
    if (!failure.isEmpty()) {
      throw failure.remove();
    }
  }

  void playAll() throws Exception {
    play("twoSends", () -> Claims.precedes(mark(), mark()));
    play("join", () -> read(CompletableFuture::join));
    play("get", () -> read(CompletableFuture::get));
    play("timedGet", () -> read(future -> future.get(60, SECONDS)));
    play("getNow", () -> read(future -> whenDone(future).getNow(null)));
    play("derived", () -> read(future -> future.thenApply(reply -> reply).join()));
    play("joinInStep", this::joinInStep);
    play("noResult", this::noResult);
    play("cached", this::cached);
    play("classicProbe", this::probe);
    play("longTask", this::longTask);
    play("parallelStream", this::parallelStream);
    play("tasksStayAsGiven", this::tasksStayAsGiven);
    Map<String, ExecutorService> pools =
        Map.of(
            "fixed", Executors.newFixedThreadPool(2, oneThreadOnly()),
            "scheduled", Executors.newScheduledThreadPool(2, oneThreadOnly()),
            "forkJoin", new ForkJoinPool(1));
    for (var pool : pools.entrySet()) {
      play(pool.getKey() + "Execute", () -> execute(pool.getValue()));
      play(pool.getKey() + "Afresh", () -> afresh(pool.getValue()));
      play(pool.getKey() + "Submit", () -> submit(pool.getValue()));
    }
    play("dispatcherExecute", () -> execute(system.dispatcher()));
    play("threadPerTask", this::threadPerTask);
  }

  /** Makes a pool reuse one thread, though it promises no such thing. */
  static ThreadFactory oneThreadOnly() {
    AtomicBoolean isMade = new AtomicBoolean();
    return worker -> isMade.getAndSet(true) ? null : new Thread(worker);
  }

  private Note mark() {
    return Claims.mark(sink);
  }

  private CompletableFuture<Object> ask() {
    return Patterns.ask(echo, Note.root("question"), LONG).toCompletableFuture();
  }

  private static <T extends Future<?>> T whenDone(T future) throws InterruptedException {
    while (!Scene.isDone(future)) {
      Thread.sleep(1);
    }
    return future;
  }

  private void read(Read read) throws Exception {
    Claims.causes((Note) read.of(ask()), mark());
  }

  private void joinInStep() throws Exception {
    var done = new CountDownLatch(1);
    Doer.once(
        system,
        "waiter",
        (got, context) -> {
          Note reply = (Note) ask().join();
          Note after = mark();
          Claims.causes(reply, after);
          Claims.causes(got.note(), after);
          Claims.received(reply, 1);
          done.countDown();
        });
    done.await();
  }

  private void noResult() throws Exception {
    CompletableFuture<Object> future = whenDone(ask());
    CompletableFuture<Object> later = future.thenCombine(new CompletableFuture<>(), (a, b) -> a);
    later.getNow(null);
    try {
      later.get(1, MILLISECONDS);
    } catch (TimeoutException expected) {
      Note before = mark();
      Claims.notBefore((Note) future.join(), before);
    }
  }

  private void cached() throws Exception {
    CompletableFuture<Object> future = ask();
    Claims.received((Note) future.join(), 1);
    var done = new CountDownLatch(1);
    Thread reader =
        new Thread(
            () -> {
              Claims.precedes((Note) future.join(), mark());
              done.countDown();
            });
    Scene.startOutside(reader);
    done.await();
  }

  private void probe() {
    TestKit probe = new TestKit(system);
    echo.tell(Note.root("question"), probe.getRef());
    Note reply = probe.expectMsgClass(LONG, Note.class);
    Claims.causes(reply, mark());
    Claims.received(reply, 1);
  }

  /** The same task is given twice, so it cannot hold its own set-up. */
  private void execute(Executor pool) throws Exception {
    var sent = new LinkedBlockingQueue<Note>();
    Runnable task = () -> sent.add(mark());
    for (String name : List.of("first", "second")) {
      Note go = Note.root("go");
      Doer.tell(Doer.spawn(system, name, (got, context) -> pool.execute(task)), go);
      Note note = sent.take();
      Claims.causes(go, note);
      Claims.sentBy(note, Scene.named(name));
    }
  }

  private void afresh(Executor pool) throws Exception {
    var sent = new LinkedBlockingQueue<Note>();
    pool.execute(() -> sent.add(mark()));
    Note first = sent.take();
    pool.execute(() -> sent.addAll(List.of(mark(), mark())));
    Note second = sent.take();
    Claims.notBefore(first, second);
    Claims.precedes(second, sent.take());
  }

  private void submit(ExecutorService pool) throws Exception {
    Callable<Note> task = this::mark;
    Claims.before(whenDone(pool.submit(task)).get(), mark());
    Note before = mark();
    Claims.precedes(before, whenDone(pool.submit(task)).get());
    Callable<Object> asks = () -> ask().join();
    Claims.causes((Note) whenDone(pool.submit(asks)).get(), mark());
    List<Future<Note>> all = pool.invokeAll(List.of(task, task, task));
    Note after = mark();
    for (Future<Note> each : all) {
      Claims.before(each.get(), after);
    }
  }

  private void threadPerTask() throws Exception {
    if (Runtime.version().feature() >= 21) {
      execute((Executor) Executors.class.getMethod("newVirtualThreadPerTaskExecutor").invoke(null));
    }
  }

  private void longTask() throws Exception {
    var sent = new LinkedBlockingQueue<Note>();
    Callable<Object> polls =
        () -> {
          sent.add(mark());
          Thread.sleep(1100);
          return sent.add(mark());
        };
    ExecutorService pool = Executors.newSingleThreadExecutor(task -> new Thread(task, "poller"));
    Note go = Note.root("go");
    Doer.tell(Doer.spawn(system, "owner", (got, context) -> pool.submit(polls)), go);
    Note early = sent.take();
    Note late = sent.take();
    Claims.causes(go, early);
    Claims.mayCause(go, late);
    Claims.before(early, late);
    Claims.sentBy(late, "poller");
  }

  private void parallelStream() {
    Note before = mark();
    List<Note> parts = IntStream.range(0, 200).parallel().mapToObj(unused -> mark()).toList();
    Note after = mark();
    for (Note part : parts) {
      Claims.before(before, part);
      Claims.before(part, after);
    }
  }

  /** A task that was taken out of the queue must not lend its set-up to a later run. */
  private void tasksStayAsGiven() throws Exception {
    var pool = new ThreadPoolExecutor(1, 1, 0, SECONDS, new LinkedBlockingQueue<>());
    var open = new CountDownLatch(1);
    var sent = new LinkedBlockingQueue<Note>();
    Runnable task = () -> sent.add(mark());
    pool.submit(() -> open.await(60, SECONDS));
    mark();
    pool.execute(task);
    if (pool.getQueue().peek() != task || !pool.remove(task)) {
      throw new IllegalStateException("the pool holds another task than it was given");
    }
    Note before = mark();
    pool.execute(task);
    open.countDown();
    Claims.precedes(before, sent.take());
  }
}
