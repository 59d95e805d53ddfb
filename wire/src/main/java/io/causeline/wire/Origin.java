package io.causeline.wire;

import java.time.Instant;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Where a node runs, for a witness of its end. Monitors only keep its text.
 *
 * @param container its pod's uid, a slash, and the container's name
 * @param boot the id that the machine's kernel drew at its start
 * @param aliveAt a moment of the container's life by the machine's clock, which tells it from those
 *     that were restarted under the same name
 */
public record Origin(String container, String boot, Instant aliveAt) {
  public static final String CONTAINER = "[\\w-]{1,64}/[\\w-]{1,63}";

  private static final Pattern TEXT =
      Pattern.compile("(" + CONTAINER + ") ([\\w-]{1,64}) (\\d{1,15})");

  /** Null unless it is the {@link #text} of one. */
  public static @Nullable Origin parse(String text) {
    Matcher parts = TEXT.matcher(text);
    return parts.matches()
        ? new Origin(
            parts.group(1), parts.group(2), Instant.ofEpochMilli(Long.parseLong(parts.group(3))))
        : null;
  }

  public String text() {
    return container + " " + boot + " " + aliveAt.toEpochMilli();
  }
}
