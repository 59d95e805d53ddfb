package io.causeline.cli.terminal;

import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Keeps users' text from acting on a terminal. */
public final class Text {
  /** Control characters, line separators, and the invisible ones that reorder a line. */
  private static final Pattern UNSAFE =
      Pattern.compile("[\\p{Cc}\\p{Zl}\\p{Zp}\\u202A-\\u202E\\u2066-\\u2069]");

  private static final Pattern UNSAFE_IN_LINES = Pattern.compile("(?![\\n\\t])" + UNSAFE);

  private Text() {}

  /** One line, with each unsafe character written as its escape. */
  public static String safe(String text) {
    return escape(UNSAFE, text);
  }

  private static String escape(Pattern unsafe, String text) {
    // The pattern takes twenty times as long as this.
    if (text.chars().allMatch(it -> it >= ' ' && it <= '~')) {
      return text;
    }
    return unsafe
        .matcher(text)
        .replaceAll(
            found -> Matcher.quoteReplacement("\\u%04x".formatted((int) found.group().charAt(0))));
  }

  /** Such as "1 report" or "2 reports". */
  public static String count(long number, String noun) {
    return number + " " + noun + (number == 1 ? "" : "s");
  }

  /** The same, but line breaks and tabs stay. */
  public static String safeLines(String text) {
    return escape(UNSAFE_IN_LINES, text.stripTrailing());
  }

  /** Who has made a change, and who has spoken for them. */
  public static String author(@Nullable String name, @Nullable String via) {
    return Objects.toString(name, "") + (via == null ? "" : " via " + via);
  }

  /** What a change was, with its note and with what it makes agents read. */
  public static String change(String detail, @Nullable String note, @Nullable List<String> reads) {
    String why = note == null ? "" : "  \"" + note + "\"";
    boolean readsMore = reads != null && !reads.isEmpty();
    return (detail + why + (readsMore ? "  now reads: " + String.join(", ", reads) : "")).strip();
  }
}
