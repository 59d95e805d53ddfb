package io.causeline.agent.trace;

import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReferenceFieldUpdater;
import org.jspecify.annotations.Nullable;

/** What the agent has noted about each future: its {@link Completion}, or where to find that. */
public final class Outcomes {
  public static final String FIELD = "causelineOutcome";

  /** More are joined into one send, or an endless loop of futures would fill the heap. */
  private static final int EARLIER_CALLBACKS_KEPT = 8;

  /** A Scala future that {@code flatMap} has merged into another, which completes for both. */
  public record Merged(Object into) {}

  /** A Scala future that is not complete yet, but will come after these sends when it is. */
  public record After(Completion earlier) {}

  private static final ClassFacts<AtomicReferenceFieldUpdater<Object, @Nullable Object>> FIELDS =
      ClassFacts.from(Outcomes::fieldOf);

  /** For the JDK's futures, when their class was loaded too early to be given the fields. */
  private static final IdentityTable<Beside> TABLE = new IdentityTable<>();

  /** The fields that such a future lacks. */
  public static final class Beside implements Noted {
    public volatile @Nullable Object causelineOutcome;
    private long maker;

    @Override
    public @Nullable Object causelineOutcome() {
      return causelineOutcome;
    }

    @Override
    public long causelineMaker() {
      return maker;
    }

    @Override
    public void causelineMadeBy(long turn) {
      maker = turn;
    }
  }

  private Outcomes() {}

  public static @Nullable Object get(Object future) {
    Noted noted = future instanceof Noted own ? own : TABLE.get(future);
    return noted == null ? null : noted.causelineOutcome();
  }

  /** Replaces the note if it is still {@code expected}. */
  public static boolean replace(Object future, @Nullable Object expected, @Nullable Object note) {
    Noted noted = noted(future);
    return FIELDS.get(noted.getClass()).compareAndSet(noted, expected, note);
  }

  static Noted noted(Object future) {
    return future instanceof Noted own
        ? own
        : Objects.requireNonNull(TABLE.update(future, old -> old == null ? new Beside() : old));
  }

  /** Notes one more send that a task's result comes after. */
  static void add(Object task, Completion completion) {
    while (true) {
      Object old = get(task);
      Completion earlier = old instanceof Completion sends ? sends : null;
      if ((earlier != null && earlier.hasPast() && earlier.record() == completion.record())
          || replace(task, old, Completion.both(completion, earlier))) {
        return;
      }
    }
  }

  /**
   * Notes who is about to complete a future. If another has been noted, the two are racing, and the
   * hook cannot see which will win.
   */
  public static void complete(Object future, Completion completion) {
    while (true) {
      Object root = root(future);
      Object old = get(root);
      Object note = completion;
      if (old instanceof Completion rival) {
        note = rival.isPastless() && completion.isPastless() ? rival : Completion.UNKNOWN;
      } else if (old instanceof After after) {
        note = Completion.both(after.earlier(), completion);
      }
      if (!(old instanceof Merged) && replace(root, old, Objects.requireNonNull(note))) {
        return;
      }
    }
  }

  /** Notes that a Scala future can complete only after the frame's callback, which has ended. */
  public static void precede(Object future, Frame frame, Object returned) {
    while (true) {
      Object root = root(future);
      Object old = get(root);
      if (old instanceof Completion) {
        return;
      }
      Completion earlier = old instanceof After after ? after.earlier().withPast() : null;
      if (earlier != null && earlier.count() > EARLIER_CALLBACKS_KEPT) {
        Continuation.alsoReceive(frame, earlier);
        earlier = null;
      }
      Completion callback = Completion.send(frame, returned);
      After note = new After(Objects.requireNonNull(Completion.both(callback, earlier)));
      if (!(old instanceof Merged) && replace(root, old, note)) {
        return;
      }
    }
  }

  /** The Scala future that stands for this one and for all that were merged into it. */
  public static Object root(Object future) {
    Object root = future;
    while (get(root) instanceof Merged merged) {
      root = merged.into();
    }
    return root;
  }

  /** Null if the future is incomplete, or was born complete. */
  public static @Nullable Completion ofScala(Object future) {
    return get(root(future)) instanceof Completion completion ? completion : null;
  }

  /** The same for a future of either kind. */
  public static @Nullable Completion of(Object future) {
    return future instanceof CompletableFuture<?> stage
        ? Stage.completionOf(stage)
        : ofScala(future);
  }

  @SuppressWarnings("unchecked")
  private static AtomicReferenceFieldUpdater<Object, @Nullable Object> fieldOf(Class<?> type) {
    try {
      Class<Object> declaring = (Class<Object>) type.getField(FIELD).getDeclaringClass();
      return AtomicReferenceFieldUpdater.newUpdater(declaring, Object.class, FIELD);
    } catch (NoSuchFieldException e) {
      throw new LinkageError(type + " was not given its field", e);
    }
  }
}
