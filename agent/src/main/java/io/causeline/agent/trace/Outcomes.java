package io.causeline.agent.trace;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReferenceFieldUpdater;
import java.util.stream.Stream;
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

  private record Access(@Nullable AtomicReferenceFieldUpdater<Object, @Nullable Object> field) {}

  private static final ClassFacts<Access> ACCESS = ClassFacts.from(Outcomes::accessTo);

  /** For the JDK's futures, when their class was loaded too early to be given the field. */
  private static final List<Map<Object, @Nullable Object>> TABLES =
      Stream.generate(
              () -> Collections.synchronizedMap(new WeakHashMap<Object, @Nullable Object>()))
          .limit(64)
          .toList();

  private Outcomes() {}

  public static @Nullable Object get(Object future) {
    var field = ACCESS.get(future.getClass()).field();
    return field != null ? field.get(future) : table(future).get(future);
  }

  /** Replaces the note if it is still {@code expected}. */
  public static boolean replace(Object future, @Nullable Object expected, Object note) {
    var field = ACCESS.get(future.getClass()).field();
    if (field != null) {
      return field.compareAndSet(future, expected, note);
    }
    return table(future).compute(future, (key, old) -> old == expected ? note : old) == note;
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

  private static Map<Object, @Nullable Object> table(Object future) {
    return TABLES.get(System.identityHashCode(future) & (TABLES.size() - 1));
  }

  @SuppressWarnings("unchecked")
  private static Access accessTo(Class<?> type) {
    try {
      Class<Object> declaring = (Class<Object>) type.getField(FIELD).getDeclaringClass();
      return new Access(AtomicReferenceFieldUpdater.newUpdater(declaring, Object.class, FIELD));
    } catch (NoSuchFieldException e) {
      return new Access(null);
    }
  }
}
