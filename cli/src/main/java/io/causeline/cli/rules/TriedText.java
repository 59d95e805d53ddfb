package io.causeline.cli.rules;

import static io.causeline.cli.rules.PeriodOptions.seconds;

import io.causeline.cli.reports.ReportText;
import io.causeline.cli.terminal.Text;
import io.causeline.report.study.Tried;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A trial's result, for a terminal. */
final class TriedText {
  private static final int GROUPS_LISTED_MOST = 10;

  private TriedText() {}

  static String of(Tried tried, int chains) {
    List<String> lines = new ArrayList<>();
    for (Tried.OfRule rule : tried.rules()) {
      if (chains > 0 && rule.groups().isEmpty() && rule.suspect() != null) {
        lines.add(ReportText.of("SUSPECT", rule.suspect()) + "\n");
      }
      rule.groups().stream()
          .limit(chains)
          .flatMap(group -> Stream.ofNullable(group.example()))
          .forEach(example -> lines.add(ReportText.of(example) + "\n"));
    }
    List<Tried.Unseen> ofAll = gapsOfAll(tried);
    int width = tried.rules().stream().mapToInt(it -> it.rule().length()).max().orElse(0);
    for (Tried.OfRule rule : tried.rules()) {
      String indent = " ".repeat(width + 2);
      lines.add(Text.safe((rule.rule() + indent).substring(0, width + 2) + rule.inWords()));
      details(rule, tried, ofAll).forEach(line -> lines.add(indent + Text.safe(line)));
    }
    ofAll.forEach(gap -> lines.add(Text.safe("For all rules, a " + inWords(gap))));
    tried.notes().forEach(note -> lines.add(Text.safe(note)));
    lines.add(
        "Tried from %s to %s. Nothing was stored or sent. %s"
            .formatted(
                seconds(tried.from()),
                seconds(tried.to()),
                tried.recordsFrom() == null
                    ? "The monitors keep no record."
                    : "Records reach back to " + seconds(tried.recordsFrom()) + "."));
    return String.join("\n", lines);
  }

  private static List<Tried.Unseen> gapsOfAll(Tried tried) {
    List<Tried.OfRule> judged =
        tried.rules().stream().filter(it -> it.cannotBeJudged() == null).toList();
    return judged.size() < 2
        ? List.of()
        : judged.get(0).gaps().stream()
            .filter(gap -> judged.stream().allMatch(it -> it.gaps().contains(gap)))
            .toList();
  }

  private static String inWords(Tried.Unseen gap) {
    return "gap from %s to %s: %s".formatted(seconds(gap.from()), seconds(gap.to()), gap.reason());
  }

  private static List<String> details(Tried.OfRule rule, Tried tried, List<Tried.Unseen> ofAll) {
    List<String> lines = new ArrayList<>();
    if (rule.from() != null && rule.from().isAfter(tried.from())) {
      lines.add(
          "only since " + seconds(rule.from()) + ", when agents began to record what it needs");
    }
    for (Tried.Group group : rule.groups().stream().limit(GROUPS_LISTED_MOST).toList()) {
      lines.add(
          "%d broke clause %d, first at %s%s"
              .formatted(
                  group.count(),
                  group.clause(),
                  seconds(group.first()),
                  group.example() == null ? "" : ", such as: " + group.example().summary()));
    }
    if (rule.groups().stream().mapToLong(Tried.Group::count).sum() < rule.counts().violated()
        && rule.violations().stream().anyMatch(it -> it.group() == null)) {
      lines.add("the later violations were counted, and not grouped");
    }
    rule.gaps().stream()
        .filter(gap -> !ofAll.contains(gap))
        .forEach(gap -> lines.add(inWords(gap)));
    lines.addAll(rule.notes());
    return lines;
  }
}
