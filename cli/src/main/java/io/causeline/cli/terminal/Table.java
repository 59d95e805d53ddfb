package io.causeline.cli.terminal;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Rows of users' text in aligned columns. */
public final class Table {
  /** A longer cell pushes its own row out of line, and not every row. */
  private static final int WIDTH_MOST = 48;

  private final List<List<String>> rows = new ArrayList<>();

  public Table(String... headings) {
    rows.add(List.of(headings));
  }

  public void row(@Nullable Object... cells) {
    rows.add(Stream.of(cells).map(cell -> Text.safe(Objects.toString(cell, ""))).toList());
  }

  @Override
  public String toString() {
    int[] widths = IntStream.range(0, rows.get(0).size()).map(this::width).toArray();
    return rows.stream().map(row -> line(row, widths)).collect(Collectors.joining("\n"));
  }

  private int width(int column) {
    return Math.min(
        WIDTH_MOST, rows.stream().mapToInt(row -> row.get(column).length()).max().orElse(0));
  }

  private static String line(List<String> row, int[] widths) {
    StringBuilder line = new StringBuilder();
    for (int column = 0; column < widths.length; column++) {
      String cell = row.get(column);
      line.append("  ")
          .append(cell)
          .append(" ".repeat(Math.max(0, widths[column] - cell.length())));
    }
    return line.toString().stripTrailing();
  }
}
