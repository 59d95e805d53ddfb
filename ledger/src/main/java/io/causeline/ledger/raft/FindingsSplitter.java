package io.causeline.ledger.raft;

import io.causeline.ledger.Codec;
import io.causeline.ledger.layout.Command;
import io.causeline.ledger.layout.PackedReport;
import io.causeline.ledger.layout.SubstituteGaps;
import io.causeline.ledger.store.Entries;
import io.causeline.report.Event;
import io.causeline.report.Findings;
import io.causeline.report.Gap;
import io.causeline.report.Link;
import io.causeline.report.Report;
import io.causeline.report.ViolatedTrigger;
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
public final class FindingsSplitter {
  private static final Logger LOG = LoggerFactory.getLogger(FindingsSplitter.class);

  /** Jackson refuses to read a name of over 50,000 bytes. */
  private static final int PLAIN_NAME_MAX = 1_000;

  private FindingsSplitter() {}

  /** The reports go first, so that no suspect is cleared or shown ahead of its own report. */
  public record Commands(List<byte[]> reports, List<byte[]> rest) {}

  public static Commands split(Findings findings) {
    List<byte[]> reports = new ArrayList<>();
    List<byte[]> commands = new ArrayList<>();
    try {
      addViolated(findings.violated(), reports);
      List<Gap> gaps = new ArrayList<>(addReports(findings.reports(), reports));
      for (Gap gap : findings.gaps()) {
        if (gap.suspects().isEmpty()) {
          gaps.add(gap);
        } else {
          addWithSuspects(gap, commands);
        }
      }
      add(findings.with(List.of(), gaps, findings.cleared()), commands);
    } catch (RuntimeException e) {
      LOG.error("some findings cannot be stored, and no narrow gap can stand for them", e);
      commands.add(
          Codec.write(new Command.Lost(true, "see the log of the monitor that found them")));
    }
    return new Commands(reports, commands);
  }

  private static void addViolated(List<ViolatedTrigger> triggers, List<byte[]> commands) {
    for (int from = 0; from < triggers.size(); from += Command.Violated.TRIGGERS_MAX) {
      int to = Math.min(triggers.size(), from + Command.Violated.TRIGGERS_MAX);
      commands.add(Codec.write(new Command.Violated(triggers.subList(from, to))));
    }
  }

  /** Returns the gaps that stand for those that cannot be stored. */
  private static List<Gap> addReports(List<Report> reports, List<byte[]> commands) {
    List<Gap> substitutes = new ArrayList<>();
    List<byte[]> part = new ArrayList<>();
    int partBytes = 0;
    for (Report report : reports) {
      byte[] packed;
      try {
        packed = pack(report);
      } catch (RuntimeException e) {
        LOG.error("report {} cannot be stored", report.id(), e);
        substitutes.add(SubstituteGaps.forReport(report));
        continue;
      }
      if (!part.isEmpty() && partBytes + packed.length > Outbox.BATCH_BYTES) {
        commands.add(Entries.reports(part));
        part.clear();
        partBytes = 0;
      }
      part.add(packed);
      partBytes += packed.length;
    }
    if (!part.isEmpty()) {
      commands.add(Entries.reports(part));
    }
    return substitutes;
  }

  /** A suspect that cannot be stored is left out, since its gap covers it. */
  private static void addWithSuspects(Gap gap, List<byte[]> commands) {
    List<Gap> bare = List.of(gap.withSuspects(List.of()));
    add(new Findings(List.of(), bare, List.of(), Map.of(), Map.of()), commands);
    for (Report suspect : gap.suspects()) {
      try {
        commands.add(Entries.suspect(gap.id(), pack(suspect)));
      } catch (RuntimeException e) {
        LOG.error("suspect {} cannot be stored", suspect.id(), e);
      }
    }
  }

  /** Fails unless the report can be read back, and is small enough with its chain cut. */
  private static byte[] pack(Report report) {
    PackedReport packed = PackedReport.of(report);
    if (packed.jsonBytes() <= Outbox.COMMAND_BYTES_MAX) {
      // The keys of its indexes must be those of the values as they are read.
      byte[] json = Codec.write(isPlain(report) ? packed : PackedReport.of(packed.unpack()));
      if (json.length <= Outbox.COMMAND_BYTES_MAX) {
        return json;
      }
    }
    Report shorter = shortened(report);
    if (shorter.events().size() == report.events().size()) {
      throw new IllegalArgumentException("it is too large");
    }
    return pack(shorter);
  }

  /** Whether it surely reads back as it was written. Trying would double the cost of packing. */
  private static boolean isPlain(Report report) {
    boolean plain = isPlain(report.bindings());
    for (Event event : report.events()) {
      plain &= isPlain(event.fields());
    }
    return plain;
  }

  private static boolean isPlain(Map<String, Object> values) {
    for (Map.Entry<String, Object> entry : values.entrySet()) {
      Object value = entry.getValue();
      if (entry.getKey().length() > PLAIN_NAME_MAX
          || !(value instanceof Long || value instanceof String || value instanceof Boolean)) {
        return false;
      }
    }
    return true;
  }

  /** For findings with no reports. */
  private static void add(Findings all, List<byte[]> commands) {
    int items = all.gaps().size() + all.cleared().size();
    byte[] json = readable(all, items <= 1);
    if (json != null
        && json.length <= (items > 1 ? Outbox.BATCH_BYTES : Outbox.COMMAND_BYTES_MAX)) {
      commands.add(json);
      return;
    }
    if (items <= 1
        && !(all.counts().isEmpty()
            && all.totals().isEmpty()
            && all.coverage().isEmpty()
            && all.openSince().byRule().isEmpty())) {
      add(new Findings(List.of(), all.gaps(), all.cleared(), Map.of(), Map.of()), commands);
      // Counts vouch for nothing, so they may be left out if they are what cannot be stored.
      add(
          items == 0
              ? new Findings(List.of(), List.of(), List.of(), all.checkedThrough(), Map.of())
              : all.with(List.of(), List.of(), List.of()),
          commands);
      return;
    }
    List<Gap> gaps =
        items == 1 && !all.gaps().isEmpty()
            ? List.of(all.gaps().get(0).withKeys(null))
            : all.gaps();
    if (items <= 1 && gaps.equals(all.gaps())) {
      throw new IllegalArgumentException("these findings cannot be made smaller");
    }
    int half = (gaps.size() + all.cleared().size()) / 2;
    int g = Math.min(half, gaps.size());
    int c = half - g;
    if (half > 0) {
      add(
          new Findings(
              List.of(), gaps.subList(0, g), all.cleared().subList(0, c), Map.of(), Map.of()),
          commands);
    }
    add(all.with(List.of(), rest(gaps, g), rest(all.cleared(), c)), commands);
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
