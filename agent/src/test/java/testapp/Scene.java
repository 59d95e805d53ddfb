package testapp;

import com.typesafe.config.Config;
import com.typesafe.config.ConfigFactory;
import io.aeron.mock.OpenCalls;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Runs scenarios one after another, and keeps the application's own log of what was received. */
final class Scene {
  private static final String PROCESS = Long.toString(ProcessHandle.current().pid(), 36);
  private static final List<String> SKIPPED = List.of(System.getProperty("skip", "").split(","));
  private static final AtomicLong IDS = new AtomicLong();
  private static final Queue<String> LOG = new ConcurrentLinkedQueue<>();
  private static final Semaphore RECEIVES = new Semaphore(0);
  private static volatile String current = "";

  private static final BlockingQueue<Thread> UNSTARTED = new LinkedBlockingQueue<>();
  private static final Semaphore STARTED = new Semaphore(0);

  /** A scenario. */
  interface Script {
    void play() throws Exception;
  }

  private Scene() {}

  // This is before the application has sent anything, so the thread has no past.
  static {
    Thread outside = new Thread(Scene::startThreads, "outside");
    outside.setDaemon(true);
    outside.start();
  }

  /** Starts a thread with no past, as a library does for its I/O. */
  static void startOutside(Thread thread) throws InterruptedException {
    UNSTARTED.add(thread);
    STARTED.acquire();
  }

  private static void startThreads() {
    try {
      while (true) {
        UNSTARTED.take().start();
        STARTED.release();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Whether a future is done, or a thread has ended. Unlike their own methods, it is no wait. */
  static boolean isDone(Object work) {
    return OpenCalls.peek(work);
  }

  static Config config(String overrides) {
    Config settings = ConfigFactory.parseResources(Scene.class.getClassLoader(), "testapp.conf");
    // Rebranding for Akka rewrites the constants in this class, but not the file.
    String text =
        settings
            .root()
            .render()
            .replaceAll("org.apache.p[e]kko", "org.apache.pekko")
            .replaceAll("p[e]kko", "pekko");
    return ConfigFactory.parseString(overrides)
        .withFallback(ConfigFactory.parseString(text))
        .withFallback(ConfigFactory.load(Scene.class.getClassLoader()));
  }

  /** Plays a scenario and waits for its receives. */
  static void play(String name, int receives, Script script) throws Exception {
    if (skips(name)) {
      return;
    }
    current = name;
    script.play();
    await(receives);
  }

  /** Whether the run is without these scenarios, for want of their module. */
  static boolean skips(String name) {
    return SKIPPED.contains(name);
  }

  static void await(int receives) throws InterruptedException {
    if (!RECEIVES.tryAcquire(receives, 60, TimeUnit.SECONDS)) {
      throw new IllegalStateException(
          current + " got " + RECEIVES.availablePermits() + " of " + receives + " messages");
    }
  }

  /** Waits until nothing has been received for a second. */
  static void awaitQuiet() throws InterruptedException {
    while (RECEIVES.tryAcquire(1, TimeUnit.SECONDS)) {
      RECEIVES.drainPermits();
    }
  }

  static String newId(String what) {
    return newId(current, what);
  }

  static String newId(String scenario, String what) {
    return scenario + "/" + what + "#" + PROCESS + "-" + IDS.incrementAndGet();
  }

  /** An actor's name that no other scenario uses. */
  static String named(String name) {
    return current + "-" + name;
  }

  static Got step(String actor, Note note) {
    return log("step", actor, note);
  }

  /** Logs that a callback of this actor's receives an ask's reply. */
  static Got reply(String actor, Object reply) {
    return log("join", actor, (Note) reply);
  }

  /** Logs a step whose message is not a note. */
  static void other(String actor, String type, Note cause) {
    log("step", actor, new Note(type, type, cause.causes(), cause.sender(), ""));
  }

  /** Runs a main method's body, prints the log, and exits. */
  static void main(Script body) {
    int status = 0;
    try {
      body.play();
    } catch (Throwable failure) {
      failure.printStackTrace();
      status = 1;
    }
    System.out.println(String.join("\n", LOG));
    System.exit(status);
  }

  private static Got log(String kind, String actor, Note note) {
    String causes = String.join(",", note.causes());
    int slash = note.id().indexOf('/');
    String scenario = slash < 0 ? current : note.id().substring(0, slash);
    LOG.add(String.join("\t", "LOG", scenario, kind, actor, note.id(), causes, note.sender()));
    RECEIVES.release();
    return new Got(actor, note);
  }
}
