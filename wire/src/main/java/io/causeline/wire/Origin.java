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
 * @param seenEnd what a witness has seen end, for those that come after it
 */
public record Origin(String container, String boot, Instant aliveAt, SeenEnd seenEnd) {
  public enum SeenEnd {
    NONE,
    CONTAINER,
    MACHINE
  }

  public static final String CONTAINER = "[\\w-]{1,64}/[\\w-]{1,63}";

  private static final Pattern TEXT =
      Pattern.compile("(" + CONTAINER + ") ([\\w-]{1,64}) (\\d{1,15})(?: (CONTAINER|MACHINE))?");

  public Origin(String container, String boot, Instant aliveAt) {
    this(container, boot, aliveAt, SeenEnd.NONE);
  }

  /** Null unless it is the {@link #text} of one. */
  public static @Nullable Origin parse(String text) {
    Matcher parts = TEXT.matcher(text);
    return parts.matches()
        ? new Origin(
            parts.group(1),
            parts.group(2),
            Instant.ofEpochMilli(Long.parseLong(parts.group(3))),
            parts.group(4) == null ? SeenEnd.NONE : SeenEnd.valueOf(parts.group(4)))
        : null;
  }

  public Origin with(SeenEnd end) {
    return new Origin(container, boot, aliveAt, end);
  }

  public String text() {
    return container
        + " "
        + boot
        + " "
        + aliveAt.toEpochMilli()
        + (seenEnd == SeenEnd.NONE ? "" : " " + seenEnd);
  }
}
