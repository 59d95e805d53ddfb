package io.causeline.agent.trace;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.causeline.recorder.Hold;
import io.causeline.recorder.Hold.Glimpse;
import io.causeline.recorder.Sender;
import java.lang.instrument.Instrumentation;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Looks at each handler that is about to outlast its {@link Hold}, and doubts its step if the code
 * that it has yet to run could change what the record says. No other slow handler gives a gap.
 */
public final class SlowHandlers {
  private static final long IDLE_MILLIS = 50;
  private static final long BUSY_MILLIS = 20;
  private static final long LOOK_AGAIN_MICROS = 250_000;

  /** A look at a thread's stack may pause the whole JVM, so looks are rationed. */
  private static final int LOOKS_MAX = 400;

  private static final long RATION_MICROS = 10_000_000;

  private static final Queue<Watch> WATCHES = new ConcurrentLinkedQueue<>();

  /** Handlers that have stashed too late, and were not doubted. Their code is no guide. */
  private static final Set<String> UNFORESEEN = ConcurrentHashMap.newKeySet();

  private static volatile @Nullable Instrumentation classes;

  /** One frame of one thread, and the step that it was last seen to hold. */
  private static final class Watch {
    final WeakReference<Opening> opening;
    final WeakReference<Thread> thread = new WeakReference<>(Thread.currentThread());
    long position = -1;
    long seenSince;
    long nextLook;

    Watch(Opening opening) {
      this.opening = new WeakReference<>(opening);
    }
  }

  private record Due(Watch watch, Opening opening, Thread thread, Glimpse step) {}

  private final Map<List<Object>, Boolean> byStack = new HashMap<>();

  /** It stands in for a look when the ration is used up. */
  private final Map<String, Boolean> byHandler = new HashMap<>();

  private long rationSince = micros();
  private int looks;

  private SlowHandlers() {}

  public static void findClassesWith(Instrumentation instrumentation) {
    classes = instrumentation;
  }

  static void start() {
    Sender.daemon(new SlowHandlers()::run, "causeline-slow-handlers").start();
  }

  /** Call it once, on the thread whose frame this is. */
  static void watch(Opening opening) {
    WATCHES.add(new Watch(opening));
  }

  static void noteUnforeseen(String handler) {
    UNFORESEEN.add(handler);
  }

  private void run() {
    for (boolean busy = false; ; ) {
      try {
        Thread.sleep(busy ? BUSY_MILLIS : IDLE_MILLIS);
        busy = pass();
      } catch (InterruptedException | OutOfMemoryError theApplicationsDoing) {
        busy = false;
      } catch (RuntimeException | Error failure) {
        Node.warn(
            "a slow handler's code could not be read, so it may give a gap: "
                + failure.getClass().getName());
      }
    }
  }

  /** Returns whether any step is held. */
  private boolean pass() {
    long now = micros();
    if (now - rationSince >= RATION_MICROS) {
      rationSince = now;
      looks = 0;
      // Classes that were loaded since may give other answers.
      byStack.clear();
    }
    boolean busy = false;
    List<Due> due = new ArrayList<>();
    for (var each = WATCHES.iterator(); each.hasNext(); ) {
      Watch watch = each.next();
      Opening opening = watch.opening.get();
      Thread thread = watch.thread.get();
      if (opening == null || thread == null || !thread.isAlive()) {
        each.remove();
        continue;
      }
      Glimpse step = opening.hold().glimpse();
      busy |= step != null;
      if (step != null && isDue(watch, step, now)) {
        // The sender then waits for as long as the looks take.
        opening.hold().doubt(step, true);
        due.add(new Due(watch, opening, thread, step));
      }
    }
    due.forEach(slow -> look(slow, now));
    return busy;
  }

  private static boolean isDue(Watch watch, Glimpse step, long now) {
    if (watch.position != step.position()) {
      watch.position = step.position();
      watch.seenSince = now;
      watch.nextLook = now;
    }
    return now >= watch.nextLook && step.isHalfOver(now - watch.seenSince);
  }

  private void look(Due slow, long now) {
    Watch watch = slow.watch;
    watch.nextLook = now + LOOK_AGAIN_MICROS;
    Boolean mayChange = mayChange(slow.thread, slow.opening.handler(), slow.step);
    if (Boolean.FALSE.equals(mayChange)) {
      watch.nextLook = Long.MAX_VALUE;
    }
    slow.opening.hold().doubt(slow.step, requireNonNullElse(mayChange, slow.step.inDoubt()));
  }

  /** Null if the thread is in none of the application's code just now. */
  private @Nullable Boolean mayChange(Thread thread, String handler, Glimpse step) {
    boolean handled = step.isPresumedHandled();
    if (handled && UNFORESEEN.contains(handler)) {
      return true;
    } else if (looks >= LOOKS_MAX && byHandler.containsKey(handler + handled)) {
      return byHandler.get(handler + handled);
    }
    looks++;
    List<StackTraceElement> stack = RestOfHandler.framesOf(thread.getStackTrace());
    if (stack.isEmpty()) {
      return null;
    }
    boolean answer =
        byStack.computeIfAbsent(
            List.of(stack, handled, step.isOfActorWithStash()), unused -> read(stack, step));
    byHandler.put(handler + handled, answer);
    return answer;
  }

  private static boolean read(List<StackTraceElement> stack, Glimpse step) {
    var rest = new RestOfHandler(stack, requireNonNull(classes).getAllLoadedClasses());
    return step.isPresumedHandled() ? rest.mayStash(step.isOfActorWithStash()) : rest.maySend();
  }

  private static long micros() {
    return System.nanoTime() / 1000;
  }
}
