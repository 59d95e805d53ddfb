package io.causeline.api.export;

import io.causeline.report.Event;
import io.causeline.report.Report;
import io.causeline.report.outline.Outline;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** A chain as a Mermaid sequence diagram. */
final class Mermaid {
  private final ChainLayout chain;
  private final Map<String, String> lanes = new LinkedHashMap<>();
  private final StringBuilder body = new StringBuilder();

  private Mermaid(ChainLayout chain) {
    this.chain = chain;
  }

  static String of(Report report) {
    Mermaid diagram = new Mermaid(new ChainLayout(report));
    List<Event> events = diagram.chain.events();
    for (Outline.Row row : diagram.chain.outline().rows()) {
      if (row.event() == null) {
        diagram.note(diagram.chain.get(row.folded().get(0)), String.valueOf(row.text()));
        continue;
      }
      diagram.draw(diagram.chain.get(row.event()));
      // The arrow of a send is drawn with its receive.
      row.folded().stream()
          .map(diagram.chain::get)
          .filter(it -> diagram.chain.sendOf(it).map(Event::id).equals(Optional.of(row.event())))
          .forEach(diagram::draw);
    }
    for (Event event : events) {
      if (event.id().equals(report.trigger())) {
        diagram.note(event, "BROKEN " + report.rule() + " - " + report.clauseText());
        diagram.chain.outline().why().forEach(finding -> diagram.note(event, finding));
      }
    }
    StringBuilder text = new StringBuilder("sequenceDiagram\n");
    diagram.lanes.forEach((who, lane) -> text.append(line("participant " + lane + " as ", who)));
    return text.append(diagram.body).toString();
  }

  private void draw(Event event) {
    String lane = lane(event);
    Optional<Event> send = chain.sendOf(event);
    send.ifPresent(
        from -> body.append(line(lane(from) + "->>" + lane + ": ", ChainLayout.message(event))));
    Optional<String> part = chain.part(event);
    if (part.isPresent()) {
      String lines = ChainLayout.lines(event);
      note(
          event,
          part.get() + " - " + ChainLayout.what(event) + (lines.isEmpty() ? "" : ", " + lines));
    } else if (send.isEmpty() && !chain.isReceived(event)) {
      note(event, ChainLayout.what(event));
    }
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
        .collect(Collectors.joining("", "  " + syntax, "\n"));
  }
}
