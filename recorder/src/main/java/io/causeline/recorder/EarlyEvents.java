package io.causeline.recorder;

import io.causeline.wire.EventKind;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** What an actor did before its class was final, which was recorded under a provisional kind. */
final class EarlyEvents {
  static final long NEVER = Long.MAX_VALUE;

  /** For each event and message class, the clock of the first. Its continuations add too. */
  private final Map<Map.Entry<EventKind, Class<?>>, Long> firstAt = new ConcurrentHashMap<>();

  void add(EventKind event, @Nullable Object message, long clock) {
    Class<?> type = Objects.requireNonNullElse(message, event).getClass();
    firstAt.putIfAbsent(Map.entry(event, type), clock);
  }

  /** The clock of the first that some rule reads differently for these two, or {@link #NEVER}. */
  long firstMisread(RoleReader provisional, RoleReader actual) {
    long first = NEVER;
    for (var early : firstAt.entrySet()) {
      EventKind event = early.getKey().getKey();
      Class<?> type = event == EventKind.SEND ? early.getKey().getValue() : null;
      if (!provisional.captures(event, type).equals(actual.captures(event, type))) {
        first = Math.min(first, early.getValue());
      }
    }
    return first;
  }
}
