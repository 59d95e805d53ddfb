package testapp;

import java.io.IOException;
import java.io.InputStream;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import org.apache.pekko.actor.AbstractActor;
import org.apache.pekko.actor.ActorRef;
import org.apache.pekko.actor.ActorSystem;
import org.apache.pekko.actor.Props;
import org.apache.pekko.actor.typed.javadsl.Adapter;
import org.apache.pekko.actor.typed.javadsl.Behaviors;
import org.apache.pekko.persistence.AbstractPersistentActor;

/** Uses and drops class loaders and events, and prints how many of each are still alive. */
public final class ReleasingApp {
  private static final int COUNT = 200;
  private static final Semaphore DONE = new Semaphore(0);
  private static final List<WeakReference<Object>> DROPPED = new CopyOnWriteArrayList<>();

  private ReleasingApp() {}

  public static void main(String[] arguments) {
    String journal =
        "pekko.loglevel = off, pekko.persistence.journal.plugin = down, down { class = testapp.DownJournal, circuit-breaker.max-failures = 9999 }";
    Scene.main(
        () -> {
          ActorSystem system = ActorSystem.create("releasing", Scene.config(journal));
          for (int made = 0; made < COUNT; made++) {
            runPlugIn(system);
          }
          printAlive("loaders");
          for (int made = 0; made < COUNT; made++) {
            system.actorOf(Props.create(Writer.class)).tell("write", ActorRef.noSender());
            DONE.acquire();
          }
          printAlive("events");
        });
  }

  private static void printAlive(String what) {
    System.gc();
    System.out.println(what + " " + DROPPED.stream().filter(it -> !it.refersTo(null)).count());
    DROPPED.clear();
  }

  /** Its classes serve as a task, a callback, a message, a field, an actor and part of a set-up. */
  private static void runPlugIn(ActorSystem system) throws Exception {
    var loader = new PlugInLoader();
    DROPPED.add(new WeakReference<>(loader));
    Runnable job =
        (Runnable) loader.copy(Job.class).getConstructor(Semaphore.class).newInstance(DONE);
    system.dispatcher().execute(job);
    CompletableFuture.runAsync(job).thenRun(job).join();
    system.actorOf(Props.create(loader.copy(Runner.class))).tell(job, ActorRef.noSender());
    system.actorOf(Props.create(Runner.class)).tell(new Parcel(job), ActorRef.noSender());
    Adapter.spawnAnonymous(
        system,
        Behaviors.setup(
            context -> {
              job.run();
              return Behaviors.stopped();
            }));
    DONE.acquire(6);
  }

  private static final class PlugInLoader extends ClassLoader {
    Class<?> copy(Class<?> type) throws IOException {
      try (InputStream in = getResourceAsStream(type.getName().replace('.', '/') + ".class")) {
        byte[] file = in.readAllBytes();
        return defineClass(type.getName(), file, 0, file.length);
      }
    }
  }

  public static final class Job implements Runnable {
    public final int id = 7;
    private final Semaphore done;

    public Job(Semaphore done) {
      this.done = done;
    }

    @Override
    public void run() {
      done.release();
    }
  }

  record Parcel(Runnable job) implements Runnable {
    @Override
    public void run() {
      job.run();
    }
  }

  public static final class Runner extends AbstractActor {
    @Override
    public Receive createReceive() {
      return receiveBuilder()
          .match(
              Runnable.class,
              job -> {
                getContext().stop(getSelf());
                job.run();
              })
          .build();
    }
  }

  /** It stops at its first event's failure, and so leaves the second. */
  static final class Writer extends AbstractPersistentActor {
    @Override
    public String persistenceId() {
      return getSelf().path().name();
    }

    @Override
    public Receive createReceiveRecover() {
      return receiveBuilder().build();
    }

    @Override
    public Receive createReceive() {
      return receiveBuilder()
          .matchAny(
              any -> {
                Job second = new Job(DONE);
                DROPPED.add(new WeakReference<>(second));
                persistAll(List.of(new Job(DONE), second), event -> {});
              })
          .build();
    }

    @Override
    public void postStop() {
      DONE.release();
    }
  }
}
