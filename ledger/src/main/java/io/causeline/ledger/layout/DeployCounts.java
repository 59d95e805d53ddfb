package io.causeline.ledger.layout;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.causeline.ledger.Codec;
import io.causeline.ledger.disk.Database;
import io.causeline.report.Event;
import io.causeline.report.HeldTrigger;
import io.causeline.report.Report;
import io.causeline.report.ServiceVersion;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Keeps, for each group, how many of its reports pass through each version, and for each clause,
 * the versions on which its triggers have held.
 */
public final class DeployCounts {
  private static final int HELD_MOST = 64;

  /** One version's part in one report's chain. */
  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  record Part(ServiceVersion deploy, boolean trigger, boolean fork) {}

  /** One group on one version. Times are those at which reports were settled. */
  public record Count(
      String group,
      ServiceVersion deploy,
      long reports,
      long triggers,
      long forks,
      long first,
      long last) {}

  private record Held(List<Latest> latestFirst) {}

  /** The time of a trigger that held. */
  public record Latest(ServiceVersion deploy, long at) {}

  private DeployCounts() {}

  static List<Part> partsOf(Report report) {
    Set<String> forks = new HashSet<>();
    for (Event event : report.events()) {
      if (event.standing() != null) {
        forks.add(event.standing().fork());
      }
    }
    Map<ServiceVersion, Part> parts = new LinkedHashMap<>();
    for (Event event : report.events()) {
      ServiceVersion deploy = ServiceVersion.of(event.service(), event.version());
      if (deploy != null) {
        parts.merge(
            deploy,
            new Part(deploy, event.id().equals(report.trigger()), forks.contains(event.id())),
            (a, b) -> new Part(deploy, a.trigger || b.trigger, a.fork || b.fork));
      }
    }
    return List.copyOf(parts.values());
  }

  /** {@code step} is 1 for a report that is stored, and -1 for one that goes. */
  public static void count(Layout.StoredReport stored, int step, Database.Writing writing) {
    PackedReport report = stored.packed();
    for (Part part : report == null ? List.<Part>of() : report.deploys()) {
      long at = stored.settledMicros();
      String key =
          Layout.deploysOf(Objects.requireNonNull(report).rule())
              + stored.group()
              + Codec.text(part.deploy);
      Count old =
          Objects.requireNonNullElse(
              writing.get(key, Count.class),
              new Count(stored.group(), part.deploy, 0, 0, 0, at, at));
      if (old.reports + step == 0) {
        writing.delete(key);
      } else {
        writing.put(
            key,
            new Count(
                old.group,
                old.deploy,
                old.reports + step,
                old.triggers + (part.trigger ? step : 0),
                old.forks + (part.fork ? step : 0),
                Math.min(old.first, at),
                Math.max(old.last, at)));
      }
    }
  }

  public static List<Count> ofRule(String rule, Database.Reading stored) {
    List<Count> counts = new ArrayList<>();
    stored.ascend(
        Layout.deploysOf(rule), "", (key, json) -> counts.add(Codec.read(json, Count.class)));
    return counts;
  }

  public static void noteHeld(HeldTrigger trigger, Database.Writing writing) {
    List<Latest> all = new ArrayList<>(held(trigger.rule(), trigger.clause(), writing));
    all.add(new Latest(trigger.deploy(), trigger.at()));
    all.sort(Comparator.comparingLong(Latest::at).reversed());
    Set<ServiceVersion> known = new HashSet<>();
    writing.put(
        Layout.heldOf(trigger.rule(), trigger.clause()),
        new Held(all.stream().filter(it -> known.add(it.deploy)).limit(HELD_MOST).toList()));
  }

  public static List<Latest> held(String rule, String clause, Database.Source stored) {
    Held held = stored.get(Layout.heldOf(rule, clause), Held.class);
    return held == null ? List.of() : held.latestFirst;
  }
}
