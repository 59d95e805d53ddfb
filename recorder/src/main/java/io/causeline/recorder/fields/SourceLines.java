package io.causeline.recorder.fields;

import io.causeline.recorder.Locator;
import io.causeline.recorder.jit.DontInline;
import io.causeline.wire.Shape;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The source lines of one kind of actor's sends of one class, or of its failures with one class.
 *
 * <p>Reading a stack takes over 100,000 instructions, so it is done for the first events and then
 * seldom. The events between carry the lines that have been seen so far, and say that those are not
 * their own.
 */
public final class SourceLines {
  static final int READ_AT_ONCE = 32;
  static final long READ_EVERY_MICROS = 10_000_000;

  static final long REST_MAX_MICROS = 15 * READ_EVERY_MICROS;

  private static final int LINES_MAX = 8;
  private static final long BUSY_WITHIN_MICROS = 200_000;

  private final Reading unlocated;

  /** Threads may race for a reading of the stack, which at worst makes one more. */
  private volatile long nextReadAt;

  /** How much longer than usual it has waited for that. */
  private long rest;

  /** Null until a line has been found. */
  private volatile @Nullable Seen seen;

  /** A reading for each line, and one for the events whose stack is not read. */
  private record Seen(Map<String, Reading> byLine, Reading unread) {}

  SourceLines(Reading unlocated) {
    this.unlocated = unlocated;
  }

  /** {@code failure} is null for a send. */
  public Reading reading(Locator locator, @Nullable Throwable failure, long now) {
    if (now >= nextReadAt) {
      return read(locator, failure, now);
    }
    Seen known = seen;
    return known == null ? unlocated : known.unread();
  }

  @DontInline
  private Reading read(Locator locator, @Nullable Throwable failure, long now) {
    boolean busy = now - nextReadAt < BUSY_WITHIN_MICROS;
    nextReadAt =
        Math.max(nextReadAt, now - (READ_AT_ONCE - 1) * READ_EVERY_MICROS) + READ_EVERY_MICROS;
    String line =
        failure == null
            ? locator.ofSend(new Throwable().getStackTrace())
            : locator.ofFailure(stackOf(failure));
    if (line == null) {
      restIf(busy);
      return unlocated;
    }
    Seen before = seen;
    Map<String, Reading> known = before == null ? Map.of() : before.byLine();
    Reading exact = known.get(line);
    if (exact != null || known.size() == LINES_MAX) {
      restIf(busy);
      return exact == null ? unlocated : exact;
    }
    rest = 0;
    exact = unlocated.from(new Shape.Source(List.of(line), true));
    Map<String, Reading> more = new TreeMap<>(known);
    more.put(line, exact);
    seen = new Seen(more, unlocated.from(new Shape.Source(List.copyOf(more.keySet()), false)));
    return exact;
  }

  /** Of events that come so often, hardly one has its own line, and the stack shows nothing new. */
  private void restIf(boolean busy) {
    rest = busy ? Math.min(2 * rest + READ_EVERY_MICROS, REST_MAX_MICROS) : 0;
    long usual = nextReadAt;
    nextReadAt = usual + rest;
  }

  /** No method of the application's may run, so a stack that it computes itself is left unread. */
  private static StackTraceElement[] stackOf(Throwable failure) {
    try {
      Class<?> author = failure.getClass().getMethod("getStackTrace").getDeclaringClass();
      return Modules.isJdk(author) ? failure.getStackTrace() : new StackTraceElement[0];
    } catch (NoSuchMethodException | LinkageError unresolvable) {
      return new StackTraceElement[0];
    }
  }
}
