package io.causeline.api.export;

import static java.util.stream.Collectors.joining;

import io.causeline.report.Event;
import io.causeline.report.Report;
import io.causeline.report.outline.Outline;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** A chain as a Mermaid sequence diagram. */
final class Mermaid {
  private final ChainLayout chain;
  private final Map<String, String> lanes = new LinkedHashMap<>();
  private final Set<String> received = new HashSet<>();

  /** Those that stand for hidden events, and wait for the next shown one. */
  private final List<String> lines = new ArrayList<>();

  private final StringBuilder body = new StringBuilder();

  private Mermaid(ChainLayout chain) {
    this.chain = chain;
  }

  static String of(Report report, boolean full) {
    Mermaid diagram = new Mermaid(new ChainLayout(report, full));
    diagram.chain.outline().rows().forEach(diagram::draw);
    for (Event event : diagram.chain.events()) {
      if (event.id().equals(report.trigger())) {
        diagram.noteLines(event);
        diagram.note(event, "BROKEN " + report.rule() + " - " + report.clauseText());
        diagram.chain.outline().why().forEach(finding -> diagram.note(event, finding));
      }
    }
    StringBuilder text = new StringBuilder("sequenceDiagram\n");
    diagram.lanes.forEach((who, lane) -> text.append(line("participant " + lane + " as ", who)));
    return text.append(diagram.body).toString();
  }

  private void draw(Outline.Row row) {
    if (row.event() == null) {
      lines.add(String.valueOf(row.text()));
      return;
    }
    Event event = chain.get(row.event());
    noteLines(event);
    chain.pathsInto(event).forEach(path -> arrow(path, event));
    Optional<Event> receive = chain.foldedReceive(row);
    String source = ChainLayout.lines(event);
    String what = ChainLayout.what(event) + (source.isEmpty() ? "" : ", " + source);
    if (!row.parts().isEmpty()) {
      note(
          event,
          row.parts().stream().map(Outline.Part::word).collect(joining(", ")) + " - " + what);
    } else if (!hasArrow(event) && receive.isEmpty()) {
      note(event, what);
    } else if (!source.isEmpty()) {
      note(event, source);
    }
    if (row.note() != null) {
      note(event, row.note());
    }
    receive.ifPresent(it -> message(event, it));
  }

  /** They have no lane of their own. */
  private void noteLines(Event over) {
    lines.forEach(text -> note(over, "Folded - " + text));
    lines.clear();
  }

  /** A dashed arrow stands for a way through folded events, from one lane to another. */
  private void arrow(Outline.Path path, Event to) {
    Event from = chain.get(path.from());
    if (path.kind() == Outline.Kind.MESSAGE) {
      message(from, to);
    } else if (path.kind() == Outline.Kind.FOUND_GONE) {
      body.append(line(lane(from) + "-->>" + lane(to) + ": ", "found gone"));
    } else if (path.kind() == Outline.Kind.PATH) {
      List<Event> via = path.via().stream().map(chain::get).toList();
      int drawn = received.contains(via.get(0).id()) ? 1 : 0;
      String start = lane(drawn == 1 ? via.get(0) : from);
      if (!start.equals(lane(to))) {
        int count = via.size() - drawn;
        String text = count == 0 ? "then" : "through " + count + " folded";
        body.append(line(start + "-->>" + lane(to) + ": ", text));
      }
    }
  }

  private boolean hasArrow(Event event) {
    return received.contains(event.id()) || chain.hasShownReceive(event);
  }

  private void message(Event send, Event receive) {
    received.add(receive.id());
    Event named = receive.fields().isEmpty() ? send : receive;
    body.append(line(lane(send) + "->>" + lane(receive) + ": ", ChainLayout.message(named)));
  }

  private void note(Event event, String text) {
    body.append(line("Note over " + lane(event) + ": ", text));
  }

  private String lane(Event event) {
    String who = event.who() + " on " + event.node();
    return lanes.computeIfAbsent(who, absent -> "a" + lanes.size());
  }

  /** Writes all that could be syntax, markup or a directive as Mermaid's character codes. */
  private static String line(String syntax, String text) {
    return text.codePoints()
        .mapToObj(
            code ->
                Character.isLetterOrDigit(code) || " ()/,.-_".indexOf(code) >= 0
                    ? Character.toString(code)
                    : "#" + code + ";")
        .collect(joining("", "  " + syntax, "\n"));
  }
}
