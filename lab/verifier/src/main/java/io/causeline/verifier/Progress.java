package io.causeline.verifier;

import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Says how long each phase of a verification took, and how far a slow one has come. */
final class Progress {
  private static final long QUIET_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Consumer<String> lines;
  private String phase = "";
  private long beganAt;
  private long toldAt;

  Progress(Consumer<String> lines) {
    this.lines = lines;
  }

  /** Phases follow one another, and do not nest. */
  <T> T phase(String name, Supplier<T> work) {
    begin(name);
    T result = work.get();
    tell("");
    return result;
  }

  /** Works on the items with {@link Cores}, as one part of the current phase. */
  <I, T> List<T> map(String part, long logSize, List<I> items, Function<I, T> work) {
    var done = new AtomicInteger();
    return Cores.map(
        logSize,
        items.size(),
        i -> {
          T result = work.apply(items.get(i));
          tellIfSlow(part, 100L * done.incrementAndGet() / items.size());
          return result;
        });
  }

  private synchronized void tellIfSlow(String part, long percent) {
    if (System.nanoTime() - toldAt > QUIET_NANOS) {
      tell(" so far (" + part + ": " + percent + "%)");
    }
  }

  private synchronized void begin(String name) {
    phase = name;
    beganAt = System.nanoTime();
    toldAt = beganAt;
  }

  private synchronized void tell(String state) {
    toldAt = System.nanoTime();
    lines.accept(
        String.format(Locale.ROOT, "%s: %.1f s%s", phase, (toldAt - beganAt) / 1e9, state));
  }
}
