package io.causeline.ledger.store;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toList;

import io.causeline.ledger.Versions.On;
import io.causeline.ledger.Versions.State;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;

/** A group's versions in words, which the command and the page share. */
final class VersionsText {
  private static final int NAMED_MOST = 3;

  private VersionsText() {}

  /** One line for each service. {@code total} is the number of the group's reports. */
  static List<String> of(List<On> deploys, long total) {
    Map<String, List<On>> byService =
        deploys.stream()
            .collect(
                groupingBy(
                    it -> Objects.requireNonNullElse(it.service(), ""),
                    LinkedHashMap::new,
                    toList()));
    List<String> lines = new ArrayList<>();
    byService.forEach(
        (service, own) -> lines.add((service.isEmpty() ? "" : service + ": ") + line(own, total)));
    return lines;
  }

  private static String line(List<On> deploys, long total) {
    List<String> parts = new ArrayList<>();
    for (State state : State.values()) {
      List<On> alike = deploys.stream().filter(it -> it.state() == state).toList();
      if (!alike.isEmpty()) {
        parts.add(
            switch (state) {
              case SEEN -> "on " + named(alike, it -> share(it, total, alike.size() > 1));
              case ABSENT -> "not on " + named(alike, On::version) + ", where triggers held";
              case OTHER_GROUPS ->
                  "the clause breaks in other ways on " + named(alike, On::version);
              case UNKNOWN -> "not known for " + named(alike, On::version);
            });
      }
    }
    return String.join("; ", parts);
  }

  /**
   * In a rolling deploy a flow passes through both versions, and the fork or trigger tells more.
   */
  private static String share(On on, long total, boolean amongSeveral) {
    String reports = on.reports() == total ? "all " + total : on.reports() + " of " + total;
    String fork = amongSeveral && on.forks() == total ? ", every fork" : "";
    String trigger = amongSeveral && on.triggers() == total ? ", every trigger" : "";
    return on.version()
        + (total == 1 && !amongSeveral ? "" : " (" + reports + fork + trigger + ")");
  }

  private static String named(List<On> deploys, Function<On, String> name) {
    int rest = deploys.size() - NAMED_MOST;
    return deploys.stream().limit(NAMED_MOST).map(name).collect(joining(", "))
        + (rest > 0 ? " and others" : "");
  }
}
