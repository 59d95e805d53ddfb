package io.causeline.ledger;

import io.causeline.report.Event;
import io.causeline.report.Findings;
import io.causeline.report.Gap;
import io.causeline.report.Link;
import io.causeline.report.OpenSince;
import io.causeline.report.Report;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Cuts findings into commands that fit an entry and can be read back. Progress and counts go in the
 * last of them. It refuses nothing: what cannot be stored is replaced by a gap that covers it.
 */
final class FindingsSplitter {
  private static final Logger LOG = LoggerFactory.getLogger(FindingsSplitter.class);

  private FindingsSplitter() {}

  static List<byte[]> split(Findings findings) {
    List<byte[]> commands = new ArrayList<>();
    try {
      add(findings, commands);
    } catch (RuntimeException e) {
      LOG.error("some findings cannot be stored, and no narrow gap can stand for them", e);
      commands.add(
          Codec.write(new Command.Lost(true, "see the log of the monitor that found them")));
    }
    return commands;
  }

  private static void add(Findings all, List<byte[]> commands) {
    int items = all.reports().size() + all.gaps().size() + all.cleared().size();
    byte[] json = readable(all, items <= 1);
    if (json != null
        && json.length <= (items > 1 ? Outbox.BATCH_BYTES : Outbox.COMMAND_BYTES_MAX)) {
      commands.add(json);
      return;
    }
    if (items <= 1 && !(all.counts().isEmpty() && all.openSince().byRule().isEmpty())) {
      add(new Findings(all.reports(), all.gaps(), all.cleared(), Map.of(), Map.of()), commands);
      // Counts vouch for nothing, so they may be left out if they are what cannot be stored.
      add(
          new Findings(
              List.of(),
              List.of(),
              List.of(),
              all.checkedThrough(),
              items == 0 ? Map.of() : all.counts(),
              items == 0 ? OpenSince.UNKNOWN : all.openSince()),
          commands);
      return;
    }
    List<Report> reports = all.reports();
    List<Gap> gaps = all.gaps();
    if (items == 1 && !reports.isEmpty()) {
      Report shorter = json == null ? reports.get(0) : shortened(reports.get(0));
      boolean hopeless = shorter.events().size() == reports.get(0).events().size();
      gaps = hopeless ? List.of(SubstituteGaps.forReport(reports.get(0))) : List.of();
      reports = hopeless ? List.of() : List.of(shorter);
    } else if (items == 1 && !gaps.isEmpty()) {
      gaps = smaller(gaps.get(0), json != null);
    }
    if (items <= 1 && reports.equals(all.reports()) && gaps.equals(all.gaps())) {
      throw new IllegalArgumentException("these findings cannot be made smaller");
    }
    // Reports first, so that no suspect is cleared or shown ahead of its own report.
    int half = (reports.size() + gaps.size() + all.cleared().size()) / 2;
    int r = Math.min(half, reports.size());
    int g = Math.min(half - r, gaps.size());
    int c = half - r - g;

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

  /** The command for these findings; null if it cannot be written, or read again. */
  private static byte @Nullable [] readable(Findings findings, boolean logFailure) {
    try {
      byte[] json = Codec.write(new Command.Submit(findings));
      Codec.read(json, Command.class);
      return json;
    } catch (UncheckedIOException e) {
      if (logFailure) {
        LOG.error("a finding cannot be stored", e);
      }
      return null;
    }
  }

  /**
   * Statements that merge back into the gap; failing that, a gap that covers more or shows less.
   */
  private static List<Gap> smaller(Gap gap, boolean readable) {
    List<Report> suspects = gap.suspects();
    int half = suspects.size() / 2;
    if (half > 0) {
      return List.of(
          gap.withSuspects(suspects.subList(0, half)), gap.withSuspects(rest(suspects, half)));
    }
    Gap bare = gap.withSuspects(List.of());
    byte[] json =
        readable(new Findings(List.of(), List.of(bare), List.of(), Map.of(), Map.of()), false);
    if (suspects.isEmpty()
        || json == null
        || (gap.keys() != null && json.length > Outbox.BATCH_BYTES)) {
      return List.of(gap.withKeys(null));
    }
    Report shorter = shortened(suspects.get(0));
    return List.of(
        readable && shorter.events().size() < suspects.get(0).events().size()
            ? gap.withSuspects(List.of(shorter))
            : bare);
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
