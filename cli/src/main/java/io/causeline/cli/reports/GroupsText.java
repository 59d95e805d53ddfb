package io.causeline.cli.reports;

import io.causeline.api.ReportContext;
import io.causeline.cli.terminal.Table;
import io.causeline.cli.terminal.Text;
import io.causeline.ledger.GroupMark;
import io.causeline.ledger.StoredFindings.Group;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Groups of reports or of suspects, for a terminal. */
final class GroupsText {
  private GroupsText() {}

  /**
   * A table, with more about each group under its row. {@code counted} is "reports" or "suspects".
   */
  static String of(String counted, List<Group> groups) {
    Table table =
        new Table(counted, "rule", "clause", "group", "first", "latest", "lately", "state");
    for (Group it : groups) {
      table.row(
          it.count(),
          it.rule(),
          it.clause(),
          it.id(),
          seconds(it.first()),
          seconds(it.last()),
          pace(it.everyMs()),
          state(it.mark()));
    }
    List<String> rows = table.toString().lines().toList();
    List<String> lines = new ArrayList<>(List.of(rows.get(0)));
    for (int at = 0; at < groups.size(); at++) {
      lines.add(rows.get(at + 1));
      versions(groups.get(at)).forEach(line -> lines.add("  " + fact("version", line)));
      lines.add("  " + fact("ends with", ending(groups.get(at))));
    }
    return groups.isEmpty() ? "No " + counted : String.join("\n", lines);
  }

  /** What goes below one report: its group, and its links. */
  static String of(ReportContext context) {
    List<String> lines = new ArrayList<>();
    Group group = context.group();
    if (group != null) {
      String pace = group.everyMs() == null ? "" : ", lately " + pace(group.everyMs());
      String size = Text.count(group.count(), "report") + " since " + seconds(group.first());
      lines.add(fact("group", group.id() + ": " + size + pace + "; " + state(group.mark())));
      versions(group).forEach(line -> lines.add(fact("version", line)));
    }
    lines.add(fact("page", context.page()));
    context.links().forEach(it -> lines.add(fact(it.name(), it.url() + "  (" + it.of() + ")")));
    return String.join("\n", lines);
  }

  private static String fact(String name, String value) {
    return "  %-10s  %s".formatted(name, Text.safe(value));
  }

  private static List<String> versions(Group group) {
    return group.versions() == null ? List.of() : group.versions().text();
  }

  private static String ending(Group group) {
    return String.join(" > ", group.shape())
        + group.matches().stream().map(match -> "; " + match).collect(Collectors.joining());
  }

  private static Instant seconds(Instant time) {
    return time.truncatedTo(ChronoUnit.SECONDS);
  }

  private static String pace(@Nullable Long everyMs) {
    if (everyMs == null) {
      return "";
    } else if (everyMs < 2_000) {
      return "every " + (everyMs == 0 ? "<1" : everyMs) + " ms";
    } else if (everyMs < 120_000) {
      return "every " + Math.round(everyMs / 1e3) + " s";
    }
    return everyMs < 7_200_000
        ? "every " + Math.round(everyMs / 60e3) + " min"
        : "every " + Math.round(everyMs / 3_600e3) + " h";
  }

  private static String state(@Nullable GroupMark mark) {
    if (mark == null) {
      return "open";
    }
    return mark.state().name().toLowerCase(Locale.ROOT)
        + (mark.until() == null ? "" : " until " + seconds(mark.until()))
        + (mark.note().isEmpty() ? "" : " (" + mark.note() + ")");
  }
}
