package io.causeline.ledger;

import io.causeline.report.Event;
import io.causeline.report.Findings;
import io.causeline.report.Gap;
import io.causeline.report.Link;
import io.causeline.report.Report;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Cuts findings into commands that fit an entry. Progress and counts go in the last of them. */
final class FindingsSplitter {
  private FindingsSplitter() {}

  static List<byte[]> split(Findings findings) {
    List<byte[]> commands = new ArrayList<>();
    add(findings, commands);
    return commands;
  }

  private static void add(Findings all, List<byte[]> commands) {
    byte[] json = Codec.write(new Command.Submit(all));
    int items = all.reports().size() + all.gaps().size() + all.cleared().size();
    if (json.length <= (items > 1 ? Outbox.BATCH_BYTES : Outbox.COMMAND_BYTES_MAX)) {
      commands.add(json);
      return;
    }
    if (items == 0) {
      throw new RefusedException("the counts of these findings are too large to store");
    }
    List<Report> reports = all.reports();
    List<Gap> gaps = all.gaps();
    if (items == 1) {
      reports = reports.stream().map(FindingsSplitter::shortened).toList();
      gaps = gaps.stream().flatMap(gap -> smaller(gap).stream()).toList();
    }
    // Reports first, so that no suspect is cleared or shown ahead of its own report.
    int half = (reports.size() + gaps.size() + all.cleared().size()) / 2;
    int r = Math.min(half, reports.size());
    int g = Math.min(half - r, gaps.size());
    int c = half - r - g;
    if (items == 1 && reports.equals(all.reports()) && gaps.equals(all.gaps())) {
      throw new RefusedException("one of these findings is too large to store");
    }
    if (half > 0) {
      add(
          new Findings(
              reports.subList(0, r),
              gaps.subList(0, g),
              all.cleared().subList(0, c),
              Map.of(),
              Map.of()),
          commands);
    }
    add(
        new Findings(
            rest(reports, r),
            rest(gaps, g),
            rest(all.cleared(), c),
            all.checkedThrough(),
            all.counts(),
            all.openSince()),
        commands);
  }

  /** Statements that merge back into the gap; failing that, a gap that covers more. */
  private static List<Gap> smaller(Gap gap) {
    List<Report> suspects = gap.suspects();
    int half = suspects.size() / 2;
    if (half > 0) {
      return List.of(
          gap.withSuspects(suspects.subList(0, half)), gap.withSuspects(rest(suspects, half)));
    }
    boolean keysTooMany = Codec.write(gap.withSuspects(List.of())).length > Outbox.BATCH_BYTES;
    return List.of(
        keysTooMany
            ? gap.withKeys(null)
            : gap.withSuspects(suspects.stream().map(FindingsSplitter::shortened).toList()));
  }

  /** Keeps the trigger and the later half of the chain, and says that it is not complete. */
  private static Report shortened(Report report) {
    Set<String> kept =
        rest(report.events(), (report.events().size() + 1) / 2).stream()
            .map(Event::id)
            .collect(Collectors.toSet());
    List<Event> events =
        report.events().stream()
            .filter(event -> kept.contains(event.id()) || event.id().equals(report.trigger()))
            .toList();
    Set<String> ids = events.stream().map(Event::id).collect(Collectors.toSet());
    List<Link> links =
        report.links().stream()
            .filter(l -> ids.contains(l.from()) && ids.contains(l.to()))
            .toList();
    return report.withChain(
        false, report.matches().stream().filter(ids::contains).toList(), events, links);
  }

  private static <T> List<T> rest(List<T> list, int from) {
    return list.subList(from, list.size());
  }
}
