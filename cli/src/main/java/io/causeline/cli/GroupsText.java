package io.causeline.cli;

import io.causeline.ledger.GroupMark;
import io.causeline.ledger.StoredFindings;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Groups of reports or of suspects, as a table. */
final class GroupsText {
  private GroupsText() {}

  /** {@code counted} is "reports" or "suspects". */
  static String of(String counted, List<StoredFindings.Group> groups) {
    Table table =
        new Table(counted, "rule", "clause", "group", "latest", "state", "chain ends with");
    groups.forEach(
        it ->
            table.row(
                it.count(),
                it.rule(),
                it.clause(),
                it.id(),
                it.last(),
                state(it.mark()),
                String.join(" > ", it.shape())
                    + it.matches().stream()
                        .map(match -> "; " + match)
                        .collect(Collectors.joining())));
    return groups.isEmpty() ? "No " + counted : table.toString();
  }

  private static String state(@Nullable GroupMark mark) {
    if (mark == null) {
      return "open";
    }
    return mark.state().name().toLowerCase(Locale.ROOT)
        + (mark.until() == null ? "" : " until " + mark.until().truncatedTo(ChronoUnit.SECONDS))
        + (mark.note().isEmpty() ? "" : " (" + mark.note() + ")");
  }
}
