package io.causeline.agent.trace.tasks;

import static java.util.Objects.requireNonNull;

import io.causeline.agent.trace.ClassFacts;
import io.causeline.agent.trace.Framework;
import io.causeline.agent.trace.Holder;
import io.causeline.agent.trace.Reflect;
import io.causeline.agent.trace.code.Callers;
import io.causeline.agent.trace.core.Continuation;
import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.core.JournalRoute;
import io.causeline.agent.trace.core.Lane;
import io.causeline.agent.trace.core.ObservableChange;
import io.causeline.agent.trace.core.TracedActor;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;

/**
 * What has brought a circuit breaker into each of its states. Whoever learns the state comes after
 * that. The framework has one object for each state: the closed one is the count of failures, and
 * the half-open one is the flag that lets one call through.
 *
 * <p>The lock makes one step of a change and its note. Nothing is recorded under it, and none of
 * the application's code runs.
 */
public final class Breaker {
  private static final ClassFacts<Field> STATE = field("_currentStateDoNotCallMeDirectly");
  private static final ClassFacts<Field> FAILURES_MAX = field("maxFailures");
  private static final ClassFacts<Field> TIME_OUT = field("callTimeout");

  /** The method that asks for a state, such as {@code isOpen}. */
  private static final ClassFacts<String> QUESTIONS =
      ClassFacts.from(type -> Framework.nameOf(type).replaceAll(".*\\$(\\w+)\\$", "is$1"));

  /** The event that each method for listeners is about, such as {@code CallFailure}. */
  private static final Map<String, String> EVENTS = new ConcurrentHashMap<>();

  /** Scala inlines the method that tells of this event, so no hook sees it. */
  private static final String REFUSAL = "CallBreakerOpen";

  private final Object breaker;

  /** Whether the framework has made it for a journal, and it arms a timer for each call. */
  private final boolean ofJournal;

  private final Past failures = new Past();
  private final Past opened = new Past();
  private final Past trial = new Past();
  private final Past closed = new Past();

  /** Who has added the listeners for each event. */
  private final Map<String, Past> listening = new ConcurrentHashMap<>();

  private static final class Past {
    private static final int ACTS_MAX = 32;

    final AtomicReference<List<ObservableChange>> acts = new AtomicReference<>(List.of());

    /** Whether a result has ended the half-open state this way. Only the first counts. */
    boolean decided;

    void set(List<ObservableChange> earlier, List<ObservableChange> later) {
      List<ObservableChange> all = new ArrayList<>(earlier);
      all.addAll(later);
      acts.set(all);
    }

    List<ObservableChange> get() {
      return requireNonNull(acts.get());
    }

    void foldIfOver(int count) {
      List<ObservableChange> all = get();
      if (all.size() > count) {
        acts.compareAndSet(all, ObservableChange.fold(all));
      }
    }
  }

  public Breaker(Object breaker) {
    this.breaker = breaker;
    TracedActor maker = Lane.runningTraced();
    ofJournal =
        maker != null
            && maker.isJournal
            && isMadeByJournal()
            && Reflect.callLong(read(TIME_OUT), "length") > 0;
  }

  private static boolean isMadeByJournal() {
    return Callers.first(type -> !isPartOfMaking(type))
        .filter(type -> Framework.nameOf(type).equals("persistence.journal.AsyncWriteJournal"))
        .isPresent();
  }

  private static boolean isPartOfMaking(Class<?> type) {
    return type.getClassLoader() == null || Framework.nameOf(type).startsWith("pattern.");
  }

  private static Breaker of(Object state) {
    return (Breaker) requireNonNull(((Holder) Reflect.call(state, "$outer")).causelineHeld());
  }

  /** Notes a call through this breaker, which is in that state. */
  public void called(Object state) {
    JournalRoute.noteCall(ofJournal);
    if (!Lane.isInSilentRelay()) {
      foundForCall(state);
    }
  }

  private static void foundForCall(Object state) {
    found(state);
    if (QUESTIONS.get(state.getClass()).equals("isOpen")) {
      of(state).tell(REFUSAL);
    }
  }

  /** Notes that the running code has found its breaker in this state. */
  private static void found(Object state) {
    Breaker notes = of(state);
    ObservableChange.follow((state instanceof AtomicInteger ? notes.closed : notes.opened).get());
  }

  /** The same for the answer to a question, during which the state may have changed. */
  public static void answered(String question, boolean answer, Object before, Object after) {
    found(QUESTIONS.get(after.getClass()).equals(question) == answer ? after : before);
  }

  /** Notes that the running code has changed the state, and will now tell its listeners. */
  public static void entered(Object state) {
    Breaker notes = of(state);
    String event = eventOf(QUESTIONS.get(state.getClass()));
    if (event.equals("Open")) {
      synchronized (notes) {
        notes.opened.decided = false;
        notes.closed.decided = false;
      }
    }
    if (!((List<?>) Reflect.call(state, "listeners")).isEmpty()) {
      leaveReply();
      notes.tell(event);
      found(state);
    }
  }

  public static String eventOf(String method) {
    return EVENTS.computeIfAbsent(
        method, name -> name.replaceAll("^(addOn|.*notify|is)|(Listeners?|d)$", ""));
  }

  /** Notes that the running code is about to add a listener. */
  public void listen(String event) {
    Past adders = listening.computeIfAbsent(event, none -> new Past());
    List<ObservableChange> adding = List.of(ObservableChange.now());
    synchronized (this) {
      adders.set(adders.get(), adding);
    }
    adders.foldIfOver(1);
  }

  public boolean hasListeners() {
    return !listening.isEmpty();
  }

  /** Notes that the running code will tell this event's listeners. */
  public void tell(String event) {
    Past adders = listening.get(event);
    if (adders != null) {
      leaveReply();
      ObservableChange.follow(adders.get());
    }
  }

  /** The breaker's own callback has the call's reply, which no listener receives. */
  private static void leaveReply() {
    Continuation running = Frames.current().top().continuation;
    if (!running.isApplications()) {
      running.passOnPayload();
    }
  }

  /** Notes a result that is about to end the half-open state, unless that is over. */
  public static void decide(Object halfOpen, boolean closes) {
    Breaker notes = of(halfOpen);
    Past next = closes ? notes.closed : notes.opened;
    ObservableChange result = ObservableChange.now();
    synchronized (notes) {
      if (next.decided || notes.read(STATE) != halfOpen) {
        return;
      }
      next.decided = true;
      next.set(notes.opened.get(), List.of(result));
    }
    next.foldIfOver(0);
  }

  /** Woven code calls this to count a failure. */
  public static int incrementAndGet(AtomicInteger closed) {
    boolean counted = false;
    int count = 0;
    try {
      Breaker notes = of(closed);
      ObservableChange failure = ObservableChange.now();
      boolean trips;
      synchronized (notes) {
        count = closed.incrementAndGet();
        counted = true;
        notes.failures.set((count == 1 ? notes.closed : notes.failures).get(), List.of(failure));
        trips = notes.read(FAILURES_MAX).equals(count) && notes.read(STATE) == closed;
        if (trips) {
          notes.opened.acts.set(notes.failures.get());
        }
      }
      notes.failures.foldIfOver(Past.ACTS_MAX);
      if (trips) {
        notes.opened.foldIfOver(0);
      }
    } catch (Throwable failure) {
      Frames.hookFailed(failure);
    }
    return counted ? count : closed.incrementAndGet();
  }

  /** Woven code calls this to ask for the one call. A refusal tells that another has it. */
  public static boolean compareAndSet(AtomicBoolean halfOpen, boolean expected, boolean next) {
    boolean asked = false;
    boolean granted = false;
    try {
      Breaker notes = of(halfOpen);
      List<ObservableChange> call = List.of(ObservableChange.now());
      List<ObservableChange> rival = List.of();
      synchronized (notes) {
        granted = halfOpen.compareAndSet(expected, next);
        asked = true;
        if (granted) {
          notes.trial.acts.set(call);
        } else {
          rival = notes.trial.get();
        }
      }
      if (!granted) {
        ObservableChange.follow(rival);
        notes.tell(REFUSAL);
      }
    } catch (Throwable failure) {
      Frames.hookFailed(failure);
    }
    return asked ? granted : halfOpen.compareAndSet(expected, next);
  }

  private Object read(ClassFacts<Field> field) {
    return requireNonNull(Reflect.read(field.get(breaker.getClass()), breaker));
  }

  /** Scala may give a private field's name a prefix. */
  private static ClassFacts<Field> field(String name) {
    return ClassFacts.from(
        subclass -> {
          Class<?> type = subclass;
          while (!Framework.nameOf(type).equals("pattern.CircuitBreaker")) {
            type = type.getSuperclass();
          }
          return Reflect.instanceFields(type).stream()
              .filter(field -> field.getName().endsWith(name) && field.trySetAccessible())
              .findFirst()
              .orElseThrow();
        });
  }
}
