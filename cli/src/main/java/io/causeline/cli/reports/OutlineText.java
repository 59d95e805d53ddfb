package io.causeline.cli.reports;

import io.causeline.api.export.ChainLayout;
import io.causeline.report.Event;
import io.causeline.report.Link;
import io.causeline.report.outline.ChainGraph;
import io.causeline.report.outline.Outline;
import io.causeline.wire.TypeNames;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The cells that the tables of reports and of stories have in common. */
final class OutlineText {
  final Outline outline;

  private final ChainGraph chain;
  private final Map<String, List<Outline.Path>> into;
  private final Set<String> inLines = new HashSet<>();

  OutlineText(Outline outline, List<Event> events, List<Link> links) {
    this.outline = outline;
    chain = new ChainGraph(events, links);
    into = outline.links().stream().collect(Collectors.groupingBy(Outline.Path::to));
    outline.rows().stream()
        .filter(row -> row.event() == null)
        .forEach(line -> inLines.addAll(line.folded()));
  }

  /** Null for a line of hidden events. */
  @Nullable Event eventOf(Outline.Row row) {
    return row.event() == null ? null : chain.get(row.event());
  }

  /** It is the same whether or not the chain is folded. */
  int number(String id) {
    return chain.placeOf(id) + 1;
  }

  /** Null unless more is folded than each send's receive. */
  @Nullable String foldedCount() {
    int folded = outline.rows().stream().mapToInt(row -> row.folded().size()).sum();
    return inLines.isEmpty() && outline.rows().stream().allMatch(row -> row.folded().size() < 2)
        ? null
        : "%d of %d events; --full prints all".formatted(folded, chain.events().size());
  }

  String after(Event event) {
    return into.getOrDefault(event.id(), List.of()).stream()
        .map(path -> number(path.from()) + sign(path))
        .collect(Collectors.joining(" "));
  }

  /** A line for the table's foot, which explains each sign of {@link #after} by its first use. */
  String legend() {
    Map<String, String> meanings = new TreeMap<>();
    for (Outline.Path path : outline.links()) {
      int row = number(path.from());
      String sign = sign(path);
      String meaning =
          switch (sign) {
            case ">" -> "on the message sent in row " + row;
            case "x" -> "on finding the actor of row " + row + " gone";
            case ".." -> "from row " + row + " through folded events";
            default -> "after row " + row + " in the same actor";
          };
      meanings.putIfAbsent(sign, "'" + row + sign + "' " + meaning);
    }
    return meanings.isEmpty() ? "" : "\n  after: " + String.join("; ", meanings.values());
  }

  private String sign(Outline.Path path) {
    Event from = chain.get(path.from());
    String next = path.via().isEmpty() ? path.to() : path.via().get(0);
    Link first =
        chain.linksOutOf(from).stream()
            .filter(it -> it.to().equals(next))
            .findFirst()
            .orElseThrow();
    if (path.via().stream().anyMatch(inLines::contains)) {
      return "..";
    }
    return switch (first.kind()) {
      case MESSAGE -> ">";
      case FOUND_GONE -> "x";
      case SAME_ACTOR ->
          path.via().isEmpty() || from.who().equals(chain.get(path.to()).who()) ? "" : "..";
    };
  }

  /** What happened, where in the code, and what it is to the verdict. */
  String what(Outline.Row row) {
    Event event = eventOf(row);
    if (event == null) {
      return "(" + row.text() + ")";
    }
    boolean isEnd = row.parts().contains(Outline.Part.FURTHEST);
    String actorClass = event.kind() == Event.Kind.SEND || isEnd ? event.actorClass() : null;
    String place = ChainLayout.lines(event);
    if (place.isEmpty() && actorClass != null) {
      place = TypeNames.simpleName(actorClass);
    }
    String parts = row.parts().stream().map(OutlineText::inWords).collect(Collectors.joining(", "));
    return ChainLayout.what(event)
        + (event.continuation() ? " in a callback" : "")
        + (place.isEmpty() ? "" : "  [" + place + "]")
        + (event.causesCutShort() ? "  (earlier causes not shown)" : "")
        + (event.waitsLeftOut() ? "  (its waits for other work are not shown)" : "")
        + (row.note() == null ? "" : "  (" + row.note() + ")")
        + (parts.isEmpty() ? "" : "  <== " + parts);
  }

  private static String inWords(Outline.Part part) {
    return switch (part) {
      case TRIGGER, MATCH, FORK -> part.word();
      case LEAVES -> "leaves the allowed path";
      case FURTHEST -> "got this far";
      case END -> "its end";
    };
  }
}
