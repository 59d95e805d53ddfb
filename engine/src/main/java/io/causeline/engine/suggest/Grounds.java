package io.causeline.engine.suggest;

import io.causeline.report.Report;
import io.causeline.report.RuleCounts;
import io.causeline.report.study.Suggested;
import io.causeline.report.study.Suggested.Kind;
import io.causeline.report.study.Tried;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What is known of one draft.
 *
 * @param mined its trial on the time that it was mined from; null where that is too much to judge
 * @param later its trial on the time after that; null if there is too little
 */
record Grounds(Drafts.Draft draft, Tried.@Nullable OfRule mined, Tried.@Nullable OfRule later) {
  /** With more violations than this, an order that the quick reading saw is not the rule. */
  private static final double EXCEPTIONS_MOST = 0.3;

  private Stream<Tried.OfRule> trials() {
    return Stream.of(mined, later).flatMap(Stream::ofNullable);
  }

  /** Why no trial could judge the draft, if none could. */
  Optional<String> whyUnjudged() {
    return trials().allMatch(it -> it.cannotBeJudged() != null)
        ? trials().map(Tried.OfRule::cannotBeJudged).findFirst()
        : Optional.empty();
  }

  /** The engine's verdicts overrule the quick reading. Empty if they leave nothing to propose. */
  Optional<Suggested.Proposal> proposal() {
    RuleCounts all = trials().map(Tried.OfRule::counts).reduce(RuleCounts.NONE, RuleCounts::plus);
    long decided = all.held() + all.violated();
    Pair pair = draft.candidate().pair();
    Kind kind = draft.candidate().kind();
    boolean isRare = pair.share(pair.ordered) > 1 - EXCEPTIONS_MOST;
    // A flow that began before the mined time did looks violated there, but not later.
    if (all.violated() > 0 || (later != null && later.suspect() != null)) {
      kind = kind == Kind.ALWAYS ? Kind.EXCEPTION : kind;
    } else if (!isRare && (mined != null ? all.unchecked() == 0 : all.held() > all.unchecked())) {
      // The quick reading cannot follow a journal or a topic, as the engine has.
      kind = Kind.ALWAYS;
    }
    boolean isOfUse =
        switch (kind) {
          case RACE ->
              all.violated() > 0 || (mined == null ? decided > 0 || !isRare : hasSuspect());
          case EXCEPTION ->
              decided > 0
                  && (double) all.violated() <= EXCEPTIONS_MOST * (double) decided
                  && (all.violated() > 0 || mined == null || hasSuspect());
          case ALWAYS -> all.held() > all.unchecked();
        };
    return isOfUse
        ? Optional.of(
            new Suggested.Proposal(
                draft.name(),
                kind,
                draft.text(),
                sentences(kind, pair),
                later == null ? RuleCounts.NONE : later.counts(),
                example(kind)))
        : Optional.empty();
  }

  private boolean hasSuspect() {
    return trials().anyMatch(it -> it.suspect() != null);
  }

  private @Nullable Report example(Kind kind) {
    return Stream.concat(
            trials().flatMap(it -> it.groups().stream()).map(Tried.Group::example),
            Stream.of(later, mined)
                .flatMap(Stream::ofNullable)
                .filter(it -> kind != Kind.ALWAYS)
                .map(Tried.OfRule::suspect))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  private List<String> sentences(Kind kind, Pair pair) {
    String trigger = "`" + pair.trigger.pattern() + "`";
    String other = "`" + pair.other.pattern() + "`";
    String order = trigger + (pair.looksBack ? " came after " : " led to ") + other;
    List<String> lines = new ArrayList<>();
    lines.add(
        switch (kind) {
          case RACE ->
              pair.reversed > pair.inTime
                  ? "%s did not wait for %s, which came later on the clock in %d of %d cases. No path of the flow's own joined the two."
                      .formatted(trigger, other, pair.reversed, pair.triggers)
                  : "%s was earlier on the clock than %s in %d of %d cases.%s"
                      .formatted(other, trigger, pair.inTime, pair.triggers, howRaced(pair));
          case EXCEPTION -> order + " nearly always" + howBroken(pair) + ".";
          case ALWAYS ->
              "%s, at most %d ms apart in the flows that were read."
                  .formatted(order, (pair.longestMicros + 999) / 1_000);
        });
    if (mined != null) {
      lines.add("Judged on the time that was mined: " + mined.inWords() + ".");
    }
    if (later != null) {
      lines.add("Judged on later time: " + later.inWords() + ".");
    }
    return lines;
  }

  private static String howRaced(Pair pair) {
    String unordered = " In %d of them no path of the flow's own led from one to the other.";
    return (pair.racing() == 0 ? "" : unordered.formatted(pair.racing()))
        + (pair.reversed == 0 ? "" : " In " + pair.reversed + " it came later.");
  }

  private static String howBroken(Pair pair) {
    int broken = pair.triggers - pair.ordered;
    return broken == 0
        ? ""
        : ", but not in %d of the %d cases that were read".formatted(broken, pair.triggers)
            + (pair.reversed == 0
                ? ""
                : ", of which " + pair.reversed + " had it the other way round");
  }
}
