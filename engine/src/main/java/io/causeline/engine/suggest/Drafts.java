package io.causeline.engine.suggest;

import io.causeline.engine.host.Timing;
import io.causeline.rules.Durations;
import io.causeline.rules.Explanation;
import io.causeline.rules.Hashing;
import io.causeline.rules.RuleSet;
import io.causeline.wire.CapturePlan;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Writes candidates as rules. */
final class Drafts {
  /** A window is this many times the longest time that was seen, and then the next of these. */
  private static final int MARGIN = 5;

  private static final List<String> WINDOWS =
      List.of("10s", "30s", "1m", "5m", "10m", "1h", "6h", "24h", "7d");

  /** For a time that may well be longer than the reading could show. */
  private static final long UNSEEN_MICROS = TimeUnit.MINUTES.toMicros(10);

  private static final int STOPS_MOST = 16;

  record Draft(Candidates.Candidate candidate, String name, String text) {}

  private final String field;
  private final FlowTable table;
  private final Set<String> names = new HashSet<>();

  Drafts(String field, FlowTable table) {
    this.field = field;
    this.table = table;
  }

  /** Whoever installs the file in place of another must not lose that one's hashes. */
  static String declarations(String field, RuleSet installed) {
    List<String> lines = new ArrayList<>(List.of("show " + field));
    Hashing hashing = installed.hashing();
    hashing.fields().stream()
        .filter(it -> new Hashing(List.of(it), List.of(), List.of()).hidesField(field))
        .forEach(it -> lines.add("hash field " + it));
    for (CapturePlan.Kind kind : installed.kinds()) {
      if (hashing.hidesIdOf(kind.name())) {
        String pattern =
            kind.by() == CapturePlan.By.CLASS ? kind.pattern() : quoted(kind.pattern());
        lines.add(
            "actor %s = %s %s"
                .formatted(
                    quoted(kind.name()), kind.by().name().toLowerCase(Locale.ROOT), pattern));
      }
    }
    hashing.actorKinds().forEach(kind -> lines.add("hash actor " + quoted(kind)));
    return String.join("\n", lines) + "\n";
  }

  private static String quoted(String text) {
    return '"' + text.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
  }

  Draft of(Candidates.Candidate candidate) {
    Pair pair = candidate.pair();
    String name = nameOf(pair);
    String text =
        """
        shadow rule %s {
          when %s(%s: k)
          must be %s by %s(%s: k)%s within %s
        }
        """
            .formatted(
                name,
                pair.trigger.pattern(),
                field,
                pair.looksBack ? "preceded" : "followed",
                pair.other.pattern(),
                field,
                pair.looksBack ? through(pair) : "",
                window(pair));
    return new Draft(candidate, name, text);
  }

  private String nameOf(Pair pair) {
    String plain =
        (pair.looksBack
                ? pair.other.message() + "-before-" + pair.trigger.message()
                : pair.trigger.message() + "-gets-" + pair.other.message())
            .replaceAll("([\\p{Ll}\\d])(\\p{Lu})", "$1-$2")
            .toLowerCase(Locale.ROOT)
            .replaceAll("[^\\p{L}\\p{M}\\d]+", "-")
            .replaceAll("^-|-$", "");
    String name = plain;
    for (int number = 2; !names.add(name); number++) {
      name = plain + "-" + number;
    }
    return name;
  }

  /** A path may always pass the two events' own actors, but `through` must name something. */
  private String through(Pair pair) {
    Set<Stop> stops = table.stopsOf(pair);
    Stop own = table.stopOf(pair.trigger);
    Stop narrowest = own.isKeyed() || pair.other.kind() == null ? own : table.stopOf(pair.other);
    Set<Stop> named = !stops.isEmpty() ? stops : Set.of(narrowest);
    return named.size() > STOPS_MOST
        ? ""
        : named.stream()
            .filter(it -> !(it.isKeyed() && named.contains(new Stop(it.kind(), false))))
            .map(it -> Explanation.actor(it.kind()) + (it.isKeyed() ? "(k)" : ""))
            .sorted()
            .collect(Collectors.joining(", ", "\n    through ", ""));
  }

  private String window(Pair pair) {
    boolean mayBeLonger =
        pair.looksBack && pair.longestMicros > Math.max(Timing.RETRY, table.microsMined / MARGIN);
    long wanted = Math.max(MARGIN * pair.longestMicros, mayBeLonger ? UNSEEN_MICROS : 0);
    return WINDOWS.stream()
        .filter(it -> Durations.micros(it) >= wanted)
        .findFirst()
        .orElse(WINDOWS.get(WINDOWS.size() - 1));
  }
}
