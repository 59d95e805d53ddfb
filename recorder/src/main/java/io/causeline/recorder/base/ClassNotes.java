package io.causeline.recorder.base;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * What the {@linkplain ClassTable tables} know of a class that is not {@linkplain LastingClasses
 * lasting}. The class itself holds it, so the two go together.
 */
public final class ClassNotes {
  private record Notes(int era, Map<Object, Object> byTable) {}

  private static final AtomicInteger ERA = new AtomicInteger();

  private static final ClassValue<Notes> NOTES =
      new ClassValue<>() {
        @Override
        protected Notes computeValue(Class<?> type) {
          return new Notes(ERA.get(), new ConcurrentHashMap<>());
        }
      };

  private ClassNotes() {}

  /** Has each class drop its notes at its next use, so that those of dead tables do not add up. */
  public static void forgetAll() {
    ERA.incrementAndGet();
  }

  static Map<Object, Object> of(Class<?> type) {
    Notes notes = NOTES.get(type);
    if (notes.era != ERA.get()) {
      NOTES.remove(type);
      notes = NOTES.get(type);
    }
    return notes.byTable;
  }
}
