package io.causeline.cli;

import io.causeline.ledger.Archive;
import java.util.List;
import java.util.stream.Collectors;

/** Groups of reports or of suspects, as a table. */
final class GroupsText {
  private GroupsText() {}

  /** {@code counted} is "reports" or "suspects". */
  static String of(String counted, List<Archive.Group> groups) {
    Table table = new Table(counted, "rule", "clause", "group", "latest", "chain ends with");
    groups.forEach(
        it ->
            table.row(
                it.count(),
                it.rule(),
                it.clause(),
                it.id(),
                it.last(),
                String.join(" > ", it.shape())
                    + it.matches().stream()
                        .map(match -> "; " + match)
                        .collect(Collectors.joining())));
    return groups.isEmpty() ? "No " + counted : table.toString();
  }
}
