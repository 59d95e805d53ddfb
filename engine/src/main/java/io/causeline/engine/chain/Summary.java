package io.causeline.engine.chain;

import io.causeline.report.Event;
import io.causeline.rules.Clause;
import io.causeline.rules.Pattern;
import io.causeline.rules.Relation;
import io.causeline.rules.Selector;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/** Says in one sentence what went wrong. */
public final class Summary {
  private Summary() {}

  /**
   * For a report or a suspect.
   *
   * @param stepsRanOut whether a step window, and not time, ended the wait
   * @param violated false for a suspect, whose matches may count after all
   */
  public static String of(
      Event trigger, Clause clause, List<Event> matches, boolean stepsRanOut, boolean violated) {
    String subject = capitalized(sentence(trigger));
    if (clause.isNever()) {
      return subject + ", which must never happen";
    } else if (clause.needsMatch() && !violated && !matches.isEmpty()) {
      return subject + inDoubt(clause);
    } else if (clause.negated()
        && clause.relation() == Relation.PRECEDED_BY
        && matches.size() == 1
        && sentence(matches.get(0)).equals(sentence(trigger))) {
      return subject + " again";
    }
    return subject + (clause.negated() ? forbidden(clause, matches) : missing(clause, stepsRanOut));
  }

  private static String forbidden(Clause clause, List<Event> matches) {
    String other =
        matches.size() == 1
            ? sentence(matches.get(0))
            : matches.size() + " " + namesOf(clause.target()) + " events";
    String one = matches.size() == 1 ? "" : "there were ";
    return switch (clause.relation()) {
      case PRECEDED_BY -> " after " + other;
      case CAUSED_BY -> " because " + one + other;
      case FOLLOWED_BY -> ", and then " + one + other;
      case CAUSES -> ", and as a result " + one + other;
      case CONCURRENT_WITH -> " while, in no order with it, " + other;
    };
  }

  private static String inDoubt(Clause clause) {
    List<String> limits = new ArrayList<>();
    if (clause.withinSteps() != Clause.NONE) {
      limits.add(steps(clause));
    }
    if (clause.withinMicros() != Clause.NONE) {
      limits.add(duration(clause.withinMicros()));
    }
    String relation =
        switch (clause.relation()) {
          case PRECEDED_BY -> " came before it";
          case CAUSED_BY -> " caused it";
          case FOLLOWED_BY, CONCURRENT_WITH -> " followed";
          case CAUSES -> " came of it";
        };
    return ", and it is in doubt whether "
        + (clause.count() == 1
            ? "the " + namesOf(clause.target())
            : clause.count() + " of " + namesOf(clause.target()))
        + relation
        + (clause.through().isEmpty() ? "" : " by the allowed path")
        + (limits.isEmpty() ? "" : " within " + String.join(" and ", limits))
        + (clause.unless() == null ? "" : ", with nothing between that undoes it");
  }

  private static String steps(Clause clause) {
    return clause.withinSteps() + (clause.withinSteps() == 1 ? " step" : " steps");
  }

  private static String missing(Clause clause, boolean stepsRanOut) {
    String of = clause.distinctVariable() == Clause.NONE ? " " : " distinct values in ";
    String none =
        (clause.count() == 1 ? "no " : "fewer than " + clause.count() + of)
            + namesOf(clause.target());
    String time =
        clause.withinMicros() == Clause.NONE ? "" : " within " + duration(clause.withinMicros());
    Selector unless = clause.unless();
    String window =
        (stepsRanOut ? " within " + steps(clause) : time)
            + (unless == null ? "" : ", other than with " + namesOf(unless) + " between");
    String way = clause.through().isEmpty() ? "" : " by the allowed path";
    return switch (clause.relation()) {
      case PRECEDED_BY -> " with " + none + " before it" + way + window;
      case CAUSED_BY -> " with " + none + " among its causes" + way + window;
      case FOLLOWED_BY, CONCURRENT_WITH -> ", and " + none + " followed" + way + window;
      case CAUSES -> ", which caused " + none + way + window;
    };
  }

  private static String namesOf(Selector selector) {
    return selector.alternatives().stream()
        .map(Summary::name)
        .distinct()
        .collect(Collectors.joining(" or "));
  }

  private static String name(Pattern pattern) {
    return pattern.type() != null ? pattern.type() : pattern.kind().name().toLowerCase(Locale.ROOT);
  }

  static String capitalized(String text) {
    return text.substring(0, 1).toUpperCase(Locale.ROOT) + text.substring(1);
  }

  /** Such as "the CaptureAck". */
  static String name(Event event) {
    return switch (event.kind()) {
      case START -> "the start";
      case STOP -> "the stop";
      case FAIL -> "the failure";
      default -> "the " + event.message();
    };
  }

  static String distance(long micros) {
    boolean inMillis = micros < 1_000_000;
    long tenths = inMillis ? (micros + 50) / 100 : (micros + 50_000) / 100_000;
    return tenths / 10 + "." + tenths % 10 + (inMillis ? " ms" : " s");
  }

  static String subject(Event event) {
    if (event.actor() == null) {
      return "thread " + event.thread();
    }
    String[] kindAndId = event.actor().split("/", 2);
    String name = event.path() == null ? kindAndId[1] : event.path();
    // The only actor of a class is often named after it.
    return name.equalsIgnoreCase(kindAndId[0]) ? kindAndId[0] : kindAndId[0] + " " + name;
  }

  static String sentence(Event event) {
    String actor = subject(event);
    String message =
        event.message()
            + event.fields().entrySet().stream()
                .filter(field -> field.getValue() != null)
                .findFirst()
                .map(field -> " for " + field.getKey() + " " + field.getValue())
                .orElse("");
    return switch (event.kind()) {
      case SEND -> actor + " sent " + message;
      case RECEIVE -> actor + " received " + message;
      case START -> actor + " started";
      case STOP -> actor + " stopped";
      case FAIL -> actor + " failed" + (event.message() == null ? "" : " with " + event.message());
      case PERSIST -> actor + " persisted " + message;
      case UNHANDLED -> actor + " left " + message + " unhandled";
      case DEAD_LETTER -> message + " became a dead letter";
    };
  }

  private static String duration(long micros) {
    long[] units = {3_600_000_000L, 60_000_000, 1_000_000};
    String[] names = {"h", "m", "s"};
    for (int unit = 0; unit < units.length; unit++) {
      if (micros > 0 && micros % units[unit] == 0) {
        return micros / units[unit] + names[unit];
      }
    }
    return BigDecimal.valueOf(micros, 3).stripTrailingZeros().toPlainString() + "ms";
  }
}
