package io.causeline.engine.suggest;

import io.causeline.report.study.Suggested.Kind;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Picks the pairs that are worth a rule, the best first, and drops what others imply. */
final class Candidates {
  static final int TRIGGERS_LEAST = 3;

  /** What has always held in a rare branch says little, unless it has had so many triggers. */
  private static final int TRIGGERS_CONVINCING = 1_000;

  /** An order is the rule, and the rest are exceptions, if this share of triggers has it. */
  private static final double NEARLY_ALL = 0.9;

  /** A message that nobody waits for is seldom a bug unless it is an answer, so few are shown. */
  private static final int ONE_WAY_RACES_MOST = 2;

  /** Races that most flows have, the likeliest bugs first. */
  private enum Sort {
    /** An answer that nobody waits for comes in time, so far. */
    WON,
    /** The flow goes ahead while an answer or some work is still to come. */
    LOST,
    ONE_WAY
  }

  record Candidate(Pair pair, Kind kind) {}

  private final FlowTable table;
  private final Joins joins;
  private final List<Pair> back = new ArrayList<>();
  private final List<Pair> ahead = new ArrayList<>();
  private final Map<List<Happening>, Pair> backByEnds = new HashMap<>();
  private final Set<Happening> answers = new HashSet<>();

  /** The flows whose fault some chosen rule already shows. */
  private final BitSet explained = new BitSet();

  Candidates(FlowTable table, Runnable betweenSteps) {
    this.table = table;
    table.happenings.stream().filter(table::isAnswer).forEach(answers::add);
    joins = new Joins(table, answers);
    for (Happening trigger : table.happenings) {
      betweenSteps.run();
      for (Happening other : table.happenings) {
        boolean overlap =
            trigger.ofAnybody().equals(other.ofAnybody())
                && (trigger.kind() == null || other.kind() == null);
        if (trigger.kind() != null && !trigger.equals(other) && !overlap) {
          compare(trigger, other);
        }
      }
    }
  }

  private void compare(Happening trigger, Happening other) {
    Pair before = table.lookingBack(trigger, other);
    if (joins.isLuck(before)) {
      return;
    } else if (isUsual(before)) {
      back.add(before);
      backByEnds.put(List.of(trigger, other), before);
    } else if (answers.contains(other) && (other.kind() != null || !table.isOfSeveral(other))) {
      long patience = table.microsMined / 2;
      Pair after = table.lookingAhead(trigger, other, patience);
      // An answer that takes much of the time that was read may often take longer still.
      if (isUsual(after) && after.longestMicros < patience / 2 && after.isNearlyAll(after.caused)) {
        ahead.add(after);
      }
    }
  }

  private static boolean isUsual(Pair pair) {
    return pair.triggers >= TRIGGERS_LEAST && pair.isNearlyAll(pair.inTime);
  }

  /** Each list has its best first. */
  Map<Kind, List<Candidate>> byKind() {
    List<Pair> rarelyBroken =
        Stream.concat(back.stream(), ahead.stream())
            .filter(it -> it.ordered < it.triggers && it.isNearlyAll(it.ordered))
            .toList();
    List<Pair> unawaited = joins.waits.stream().filter(it -> it.ordered < it.triggers).toList();
    List<Pair> races = cover(unawaited.stream().filter(it -> it.isNearlyAll(it.ordered)));
    races.addAll(
        cover(rarelyBroken.stream().filter(it -> 2 * it.racing() >= it.triggers - it.ordered)));
    races.addAll(oftenUnawaited(unawaited));
    usualRaces().stream()
        .filter(it -> unawaited.stream().noneMatch(wait -> isAbout(it, wait.other)))
        .forEach(races::add);
    List<Pair> exceptions =
        cover(rarelyBroken.stream().filter(it -> 2 * it.reversed >= it.triggers - it.ordered));
    exceptions.addAll(
        cover(
            rarelyBroken.stream()
                .filter(it -> it.triggers - it.ordered <= Math.max(2, it.triggers / 50))));
    // A message that reaches the wrong actor can be in order all the same.
    for (Pair race : races) {
      exceptions.addAll(
          rarelyBroken.stream()
              .filter(it -> it.looksBack && it.trigger.equals(race.trigger) && !it.equals(race))
              .filter(it -> it.other.ofAnybody().equals(race.other) && unexplained(it) > 0)
              .toList());
    }
    // What some flows lack is no safe ground for a further rule, however often that one has held.
    Set<Happening> unreliable =
        Stream.concat(races.stream(), exceptions.stream())
            .filter(it -> it.looksBack && it.share(it.ordered) >= NEARLY_ALL)
            .map(it -> it.other.ofAnybody())
            .collect(Collectors.toSet());
    List<Pair> always =
        always().stream()
            .filter(it -> it.caused == it.triggers || !unreliable.contains(it.other.ofAnybody()))
            .toList();
    Map<Kind, List<Candidate>> all = new EnumMap<>(Kind.class);
    Map.of(Kind.RACE, races, Kind.EXCEPTION, exceptions, Kind.ALWAYS, always)
        .forEach(
            (kind, pairs) ->
                all.put(kind, pairs.stream().map(it -> new Candidate(it, kind)).toList()));
    return all;
  }

  /** One for each answer, with the step that comes soonest. */
  private static Collection<Pair> oftenUnawaited(List<Pair> waits) {
    return waits.stream()
        .filter(it -> !it.isNearlyAll(it.ordered))
        .collect(
            Collectors.toMap(
                it -> it.other,
                it -> it,
                BinaryOperator.minBy(Comparator.comparingDouble(Pair::meanDistance)),
                LinkedHashMap::new))
        .values();
  }

  /** Whether a race has an answer, or the request for it, at either end. */
  private boolean isAbout(Pair race, Happening answer) {
    return race.trigger.equals(answer) || race.other.equals(answer) || causes(race.other, answer);
  }

  /**
   * One fault breaks many pairs. This takes the closest for each, the most frequent fault first.
   */
  private List<Pair> cover(Stream<Pair> pairs) {
    List<Pair> left = pairs.collect(Collectors.toCollection(ArrayList::new));
    List<Pair> chosen = new ArrayList<>();
    while (true) {
      Map<Pair, Integer> news = new HashMap<>();
      left.forEach(pair -> news.put(pair, unexplained(pair)));
      left.removeIf(pair -> 2 * news.getOrDefault(pair, 0) <= pair.broken.cardinality());
      int most = left.stream().mapToInt(it -> news.getOrDefault(it, 0)).max().orElse(0);
      Optional<Pair> best =
          left.stream()
              .filter(it -> news.getOrDefault(it, 0) >= NEARLY_ALL * most)
              .min(
                  Comparator.comparingDouble(Pair::meanDistance)
                      .thenComparing(it -> it.other.kind() == null));
      if (best.isEmpty()) {
        return chosen;
      }
      chosen.add(best.get());
      explained.or(best.get().broken);
    }
  }

  private int unexplained(Pair pair) {
    BitSet flows = (BitSet) pair.broken.clone();
    flows.andNot(explained);
    return flows.cardinality();
  }

  /** Where two branches race, the rule is about the end of the one that nobody waits for. */
  private List<Pair> usualRaces() {
    Map<Happening, List<Pair>> byEarlier =
        back.stream()
            .filter(it -> !it.isNearlyAll(it.ordered) && it.share(it.forked) > 1 - NEARLY_ALL)
            .filter(it -> it.other.kind() != null)
            .collect(
                Collectors.groupingBy(it -> it.other, LinkedHashMap::new, Collectors.toList()));
    List<Pair> ranked =
        byEarlier.entrySet().stream()
            .filter(
                it -> byEarlier.keySet().stream().noneMatch(later -> causes(it.getKey(), later)))
            .map(it -> lastOfFirstBranch(it.getValue()))
            .sorted(Comparator.comparing(this::sortOf).thenComparingInt(it -> -it.racing()))
            .toList();
    List<Pair> races = new ArrayList<>();
    for (Pair race : ranked) {
      long oneWay = races.stream().filter(it -> sortOf(it) == Sort.ONE_WAY).count();
      if (oneWay < ONE_WAY_RACES_MOST
          && races.stream().noneMatch(better -> mirrors(race, better))) {
        races.add(race);
      }
    }
    return races.stream().map(it -> sortOf(it) == Sort.LOST ? turnedRound(it) : it).toList();
  }

  private Sort sortOf(Pair race) {
    if (answers.contains(race.other)) {
      return Sort.WON;
    }
    boolean answerIsUnused =
        answers.contains(race.trigger)
            && table.happenings.stream().noneMatch(it -> causes(race.trigger, it));
    boolean replyGoesAhead =
        answers.stream()
            .anyMatch(
                it -> it.kind() == null && leadsTo(race.other, it) && !leadsTo(race.trigger, it));
    return answerIsUnused || replyGoesAhead ? Sort.LOST : Sort.ONE_WAY;
  }

  private boolean leadsTo(Happening earlier, Happening later) {
    Pair pair = table.lookingBack(later, earlier);
    return !table.isOfSeveral(later) && pair.triggers > 0 && pair.isNearlyAll(pair.ordered);
  }

  private Pair turnedRound(Pair race) {
    Pair turned = table.lookingBack(/* trigger= */ race.other, /* other= */ race.trigger);
    turned.longestMicros = race.longestMicros;
    return turned;
  }

  /** Whether two races are between the same two branches, each of which is ahead at some point. */
  private boolean mirrors(Pair one, Pair other) {
    return areInOrder(one.other, other.trigger) && areInOrder(one.trigger, other.other);
  }

  private boolean areInOrder(Happening one, Happening other) {
    return one.equals(other) || precedes(one, other) || precedes(other, one);
  }

  private Pair lastOfFirstBranch(List<Pair> races) {
    int most = races.stream().mapToInt(it -> it.triggers).max().orElseThrow();
    List<Pair> usual = races.stream().filter(it -> 2 * it.triggers > most).toList();
    Pair first = Collections.min(usual, Comparator.comparingDouble(Pair::meanDistance));
    return usual.stream()
        .filter(it -> it.equals(first) || causes(first.trigger, it.trigger))
        .max(Comparator.comparingDouble(Pair::meanDistance))
        .orElseThrow();
  }

  private boolean causes(Happening earlier, Happening later) {
    Pair pair = backByEnds.get(List.of(later, earlier));
    return pair != null && pair.share(pair.caused) >= NEARLY_ALL;
  }

  private boolean precedes(Happening earlier, Happening later) {
    Pair pair = backByEnds.get(List.of(later, earlier));
    return pair != null && pair.share(pair.ordered) >= NEARLY_ALL;
  }

  /**
   * An order that an actor keeps by waiting comes first, since an edit can break it unnoticed. Then
   * come answers, and last what one handler does after another.
   */
  private List<Pair> always() {
    List<Pair> direct =
        back.stream()
            .filter(it -> it.ordered == it.triggers && it.other.kind() != null)
            .filter(
                it ->
                    table.happenings.stream()
                        .filter(between -> between.kind() != null)
                        .noneMatch(
                            between ->
                                precedes(it.other, between) && precedes(between, it.trigger)))
            .toList();
    Collection<Pair> answered =
        ahead.stream()
            .filter(it -> it.ordered == it.triggers)
            .collect(
                Collectors.toMap(
                    it -> it.other,
                    it -> it,
                    BinaryOperator.maxBy(Comparator.comparingDouble(Pair::meanDistance)),
                    LinkedHashMap::new))
            .values();
    // Of the answers that one event leads to, the last implies the others.
    Collection<Pair> last =
        answered.stream()
            .filter(
                it ->
                    answered.stream()
                        .noneMatch(
                            later ->
                                later.trigger.equals(it.trigger)
                                    && precedes(it.other, later.other)))
            .toList();
    Comparator<Pair> bySupport = Comparator.comparingInt(it -> -it.triggers);
    return Stream.of(
            direct.stream().filter(it -> it.share(it.caused) < NEARLY_ALL),
            last.stream(),
            direct.stream().filter(it -> it.share(it.caused) >= NEARLY_ALL))
        .flatMap(pairs -> pairs.sorted(bySupport))
        .filter(it -> it.triggers >= Math.min(TRIGGERS_CONVINCING, table.flows.size() / 10))
        .toList();
  }
}
