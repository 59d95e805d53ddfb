package io.causeline.api;

import io.causeline.report.Gap;
import io.causeline.report.Report;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The body of one webhook call. It holds no chains and no keys, so that a flood stays small.
 *
 * @param text the whole in a few lines, for a person
 */
record Notification(int version, String text, List<Group> reports, List<Gap> gaps) {
  private static final int VERSION = 1;
  private static final int TEXT_LINES = 10;

  /** A receiver refuses a body past its limit, often 1 MB, each time that it is sent again. */
  private static final int GAPS_WHEN_FULL = 400;

  /** The reports of one clause, with the summary of the first. */
  record Group(String rule, int clause, String summary, List<String> ids) {}

  /** Gathers changes. */
  static final class Builder {
    private final Map<String, Group> groups = new LinkedHashMap<>();
    private final Map<String, Gap> gaps = new LinkedHashMap<>();

    void add(Report report) {
      groups
          .computeIfAbsent(
              report.rule() + " " + report.clause(),
              key -> new Group(report.rule(), report.clause(), report.summary(), new ArrayList<>()))
          .ids()
          .add(report.id());
    }

    void add(Gap gap) {
      gaps.put(gap.id(), gap.withSuspects(List.of()).withKeys(null));
    }

    boolean isFull() {
      return gaps.size() >= GAPS_WHEN_FULL;
    }

    Notification build() {
      List<String> lines =
          Stream.concat(
                  groups.values().stream().map(Builder::line),
                  gaps.values().stream().map(Builder::line))
              .toList();
      int shown = Math.min(lines.size(), TEXT_LINES);
      String rest = shown < lines.size() ? "\nand " + (lines.size() - shown) + " more" : "";
      return new Notification(
          VERSION,
          String.join("\n", lines.subList(0, shown)) + rest,
          List.copyOf(groups.values()),
          List.copyOf(gaps.values()));
    }

    // Chat tools read the text as markup, so it has none of the application's names or values.
    private static String line(Group group) {
      return "%s, clause %d: %d violated"
          .formatted(group.rule(), group.clause(), group.ids().size());
    }

    private static String line(Gap gap) {
      return "gap %s: unchecked from %s%s"
          .formatted(gap.id(), gap.from(), gap.to() == null ? ", still open" : " to " + gap.to());
    }
  }
}
