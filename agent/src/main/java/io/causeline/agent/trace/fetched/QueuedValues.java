package io.causeline.agent.trace.fetched;

import io.causeline.agent.trace.ClassFacts;
import io.causeline.agent.trace.Holder;
import io.causeline.agent.trace.IdentityTable;
import io.causeline.agent.trace.Reflect;
import io.causeline.agent.trace.core.Completion;
import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.core.Waits;
import java.lang.ref.WeakReference;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The values of Kafka records that their reader has put in one of the JDK's blocking queues.
 * Whoever takes one out, or is shown it, reads its record, as if the record itself had been queued.
 */
public final class QueuedValues {
  /** In place of the record, for a value that may have come from elsewhere too. */
  private static final Object UNKNOWN = new Object();

  private static final ThreadLocal<@Nullable InHand> IN_HAND = new ThreadLocal<>();

  /** By queue and by value, an {@link Element} or {@link #UNKNOWN}. */
  private static final IdentityTable<IdentityTable<Object>> QUEUED = new IdentityTable<>();

  private static final ClassFacts<Boolean> IS_CONSTANT =
      ClassFacts.from(
          type ->
              Enum.class.isAssignableFrom(type)
                  || type == Boolean.class
                  || (!type.isArray() && Reflect.instanceFields(type).isEmpty()));

  /** Spares the queues of a JVM that reads no Kafka. */
  private static volatile boolean inUse;

  /** The value that a thread has last taken out of a record. */
  private static final class InHand extends WeakReference<Object> {
    final Element record;

    InHand(Object value, Element record) {
      super(value);
      this.record = record;
    }
  }

  private QueuedValues() {}

  public static void takenFromRecord(Holder record, @Nullable Object value) {
    if (value != null && record.causelineHeld() instanceof Element element) {
      IN_HAND.set(new InHand(value, element));
      if (!inUse) {
        inUse = true;
      }
    }
  }

  /** Call it before the value is in the queue. A second call for the same record adds nothing. */
  public static void put(Object queue, @Nullable Object value) {
    if (!inUse || value == null) {
      return;
    }
    InHand last = IN_HAND.get();
    if (last != null && last.refersTo(value)) {
      Object source = isShared(value) ? UNKNOWN : last.record;
      Objects.requireNonNull(QUEUED.update(queue, old -> old == null ? new IdentityTable<>() : old))
          .update(value, old -> old == null || old == source ? source : UNKNOWN);
    } else {
      IdentityTable<Object> values = valuesIn(queue);
      if (values != null) {
        values.update(value, old -> old == null ? null : UNKNOWN);
      }
    }
  }

  public static boolean hasHadAny(Object queue) {
    return valuesIn(queue) != null;
  }

  public static void taken(Object queue, @Nullable Object value) {
    IdentityTable<Object> values = valuesIn(queue);
    if (values == null || value == null) {
      return;
    }
    Object source = values.get(value);
    if (source instanceof Element record) {
      record.look();
    } else if (source != null) {
      Waits.join(Frames.current().top(), Completion.UNKNOWN);
    }
  }

  /** Notes that the running code is given these, which were in the queue. */
  public static void takenAll(Object queue, Object @Nullable [] values) {
    if (values != null && hasHadAny(queue)) {
      for (Object value : values) {
        taken(queue, value);
      }
    }
  }

  /** What stands in for a function that is given the queue's values, or null if none is needed. */
  public static @Nullable Consumer<Object> visit(Object queue, @Nullable Consumer<Object> visitor) {
    if (visitor == null || !hasHadAny(queue)) {
      return null;
    }
    return value -> {
      takenSafely(queue, value);
      visitor.accept(value);
    };
  }

  /** The same for a test. */
  public static @Nullable Predicate<Object> test(Object queue, @Nullable Predicate<Object> test) {
    if (test == null || !hasHadAny(queue)) {
      return null;
    }
    return value -> {
      takenSafely(queue, value);
      return test.test(value);
    };
  }

  private static void takenSafely(Object queue, Object value) {
    try {
      taken(queue, value);
    } catch (Throwable failure) {
      Frames.hookFailed(failure);
    }
  }

  private static @Nullable IdentityTable<Object> valuesIn(Object queue) {
    return !inUse || QUEUED.isEmpty() ? null : QUEUED.get(queue);
  }

  /** Anybody may have queued the same object before. */
  private static boolean isShared(Object value) {
    return value instanceof Long || value instanceof Integer || value instanceof Short
        ? ((Number) value).longValue() == ((Number) value).byteValue()
        : IS_CONSTANT.get(value.getClass());
  }
}
