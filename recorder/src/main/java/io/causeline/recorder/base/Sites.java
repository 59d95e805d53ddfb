package io.causeline.recorder.base;

import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** Numbers the lines of the application that send, persist or fail. They count from 1. */
public final class Sites {
  public static final int NONE = 0;

  /** Only generated code has more lines than this. The others have no number. */
  private static final int COUNT_MAX = 100_000;

  private static final AtomicInteger COUNT = new AtomicInteger();
  private static final Map<String, Integer> NUMBERS = new ConcurrentHashMap<>();
  private static final Map<Integer, String> LINES = new ConcurrentHashMap<>();

  private Sites() {}

  public static int of(String file, int line) {
    String text = file + ":" + line;
    Integer known = NUMBERS.get(text);
    if (known != null || COUNT.get() >= COUNT_MAX) {
      return known == null ? NONE : known;
    }
    int site = COUNT.incrementAndGet();
    LINES.put(site, text);
    return Objects.requireNonNullElse(NUMBERS.putIfAbsent(text, site), site);
  }

  /** As {@code Dock.scala:41}. */
  public static String lineOf(int site) {
    return Objects.requireNonNull(LINES.get(site));
  }
}
