package io.causeline.cli.reports;

import io.causeline.api.export.ChainLayout;
import io.causeline.cli.terminal.Table;
import io.causeline.cli.terminal.Text;
import io.causeline.report.Event;
import io.causeline.report.Story;
import io.causeline.report.outline.Outline;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A story as a person reads it in a terminal. Users' text is escaped. */
final class StoryText {
  private StoryText() {}

  static String of(Story story, String subject, boolean full) {
    List<String> parts = new ArrayList<>(List.of(Text.safe(headline(story, subject))));
    Outline outline = full ? Outline.whole(story) : Outline.of(story);
    OutlineText chain = new OutlineText(outline, story.events(), story.links());
    if (!story.events().isEmpty()) {
      parts.add(events(story, chain) + chain.legend());
    } else if (!story.losses().isEmpty()) {
      parts.add(lines(story.losses().stream().map(StoryText::loss)));
    }
    if (!story.matches().isEmpty()) {
      parts.add(
          story.verdicts().isEmpty()
              ? "None of its events is a trigger of a rule as it is now."
              : verdicts(story, chain).toString());
    }
    List<String> notes = new ArrayList<>(story.notes());
    if (chain.foldedCount() != null) {
      notes.add("Folded: " + chain.foldedCount() + ".");
    }
    if (story.next() != null) {
      notes.add("For older events, add: --page " + story.next());
    }
    parts.add(lines(notes.stream()));
    return String.join("\n\n", parts);
  }

  private static String lines(Stream<String> all) {
    return all.map(Text::safe).collect(Collectors.joining("\n"));
  }

  private static String headline(Story story, String subject) {
    Instant kept = story.recordsFrom();
    return "%s of %s from %s to %s. %s"
        .formatted(
            story.events().isEmpty() ? "No events" : "Events",
            subject,
            second(story.from()),
            second(story.to()),
            kept == null
                ? "The monitors keep no records."
                : "Records reach back to " + second(kept) + ".");
  }

  private static Table events(Story story, OutlineText chain) {
    Table table = new Table("#", "after", "time (UTC)", "id", "node", "actor", "step", "event");
    Deque<Story.Loss> losses = new ArrayDeque<>(story.losses());
    Runnable addLoss =
        () ->
            table.row(
                "!", "", time(losses.element().from()), "", "", "", "", loss(losses.remove()));
    for (Outline.Row row : chain.outline.rows()) {
      Event event = chain.eventOf(row);
      if (event == null) {
        table.row("...", "", "", "", "", "", "", chain.what(row));
        continue;
      }
      while (!losses.isEmpty() && losses.element().from().isBefore(event.time())) {
        addLoss.run();
      }
      table.row(
          chain.number(event.id()),
          chain.after(event),
          time(event.time()),
          event.id(),
          event.node(),
          event.who(),
          event.step(),
          chain.what(row) + mark(event, story));
    }
    while (!losses.isEmpty()) {
      addLoss.run();
    }
    return table;
  }

  private static String mark(Event event, Story story) {
    String marks =
        Stream.concat(
                Stream.of("asked about").filter(it -> event.id().equals(story.focus())),
                story.verdicts().stream()
                    .filter(
                        it ->
                            it.trigger().equals(event.id())
                                && it.outcome() == Story.Outcome.VIOLATED)
                    .map(it -> "broke " + it.rule()))
            .distinct()
            .collect(Collectors.joining(", "));
    return marks.isEmpty() ? "" : "  <== " + marks;
  }

  private static String loss(Story.Loss loss) {
    return "LOSS from %s to %s%s: %s"
        .formatted(
            second(loss.from()),
            second(loss.to()),
            loss.nodes().isEmpty() ? "" : " on " + ReportText.listed(loss.nodes()),
            loss.reason());
  }

  private static Table verdicts(Story story, OutlineText chain) {
    Table table = new Table("trigger", "rule", "clause", "verdict", "see");
    for (Story.Verdict verdict : story.verdicts()) {
      String command =
          switch (verdict.outcome()) {
            case VIOLATED -> "reports";
            case SUSPECT -> "suspects";
            default -> "gaps";
          };
      table.row(
          chain.number(verdict.trigger()),
          verdict.rule(),
          verdict.clause(),
          verdict.outcome().word()
              + (verdict.bindings() == null || verdict.bindings().isEmpty()
                  ? ""
                  : " with " + ChainLayout.values(verdict.bindings())),
          verdict.id() == null ? "" : "causeline " + command + " " + verdict.id());
    }
    return table;
  }

  static String progressOf(Story story) {
    Story.Progress progress = Objects.requireNonNull(story.progress());
    long all = Math.max(1, Duration.between(story.from(), story.to()).toMillis());
    long done = Duration.between(progress.searchedBackTo(), story.to()).toMillis();
    return "Searched back to %s (%d%%)%s"
        .formatted(
            second(progress.searchedBackTo()),
            100 * done / all,
            progress.waiting() ? ". Checking is late, and goes first" : "");
  }

  private static Instant second(Instant time) {
    return time.truncatedTo(ChronoUnit.SECONDS);
  }

  private static String time(Instant time) {
    return DateTimeFormatter.ofPattern("HH:mm:ss.SSSS", Locale.ROOT)
        .withZone(ZoneOffset.UTC)
        .format(time);
  }
}
