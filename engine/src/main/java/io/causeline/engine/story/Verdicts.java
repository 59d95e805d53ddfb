package io.causeline.engine.story;

import io.causeline.engine.host.NodesById;
import io.causeline.engine.host.Timing;
import io.causeline.engine.plan.Plan;
import io.causeline.engine.protocol.Vertex;
import io.causeline.report.Gap;
import io.causeline.report.Story.Outcome;
import io.causeline.report.Story.Verdict;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Works out what each rule decided. Nobody stores that a trigger held. But one that has been
 * decided, and has neither a report nor a gap once the ledger has that time, did hold.
 */
final class Verdicts {
  /** A report may be settled a little before its trigger's time, by the clocks' error. */
  static final long EARLY_MICROS = 2 * Timing.CLOCK_ERROR_MAX;

  /** A page ends before its events are more triggers than this. Each takes reads of the ledger. */
  static final int TRIGGERS_OF_PAGE = 50_000;

  private static final int TRIGGERS_AT_ONCE = 5_000;

  private final Sources sources;
  private final NodesById roster;
  private final Plan plan;
  private final Asker asker;

  /** The records whose triggers' owners have been asked. */
  private final LongSet expected = new LongOpenHashSet();

  /**
   * By {@link Trigger#code}: a time by which it was decided, or 0 if its key's owner still keeps
   * it.
   */
  private final Long2LongMap decidedBy = new Long2LongOpenHashMap();

  /** The batch at hand. */
  private final List<Trigger> triggers = new ArrayList<>();

  /** Reports are listed by each of their values, and by their rule. */
  private record Listing(@Nullable String rule, @Nullable String key) {
    static Listing of(Trigger trigger, @Nullable String key) {
      return new Listing(key == null ? trigger.check.rule.name() : null, key);
    }
  }

  Verdicts(Plan plan, NodesById roster, Asker asker, Sources sources) {
    this.plan = plan;
    this.roster = roster;
    this.asker = asker;
    this.sources = sources;
  }

  /**
   * Takes the matches so far, and asks their keys' owners, so that the ledger catches up meanwhile.
   */
  void expect(Collection<Vertex> matches) {
    forEachBatch(
        matches.stream().filter(it -> !it.type.isUndecided() && expected.add(it.id)).toList(),
        () -> {
          // Only a single event can be more than a page.
          if (decidedBy.size() < TRIGGERS_OF_PAGE) {
            askOwners();
          }
        });
  }

  private void forEachBatch(List<Vertex> records, Runnable action) {
    for (Vertex record : records) {
      Trigger.forEachPattern(
          record,
          plan,
          more -> {
            triggers.addAll(more);
            if (triggers.size() >= TRIGGERS_AT_ONCE) {
              action.run();
              triggers.clear();
            }
          });
    }
    action.run();
    triggers.clear();
  }

  private void askOwners() {
    List<Trigger> byKey =
        triggers.stream()
            .filter(
                it ->
                    it.isSure && !it.record.type.isUndecided() && !decidedBy.containsKey(it.code()))
            .sorted(Comparator.comparingLong(it -> it.filed().key()))
            .toList();
    long[] times = asker.decidedBy(byKey.stream().map(Trigger::filed).toList());
    for (int at = 0; at < times.length; at++) {
      decidedBy.put(byKey.get(at).code(), times[at]);
    }
  }

  /** The verdicts on some records, which are given by clock. */
  List<Verdict> of(List<Vertex> matches) {
    Set<Verdict> each = new LinkedHashSet<>();
    forEachBatch(
        matches,
        () -> {
          askOwners();
          addVerdicts(each);
          triggers.forEach(it -> decidedBy.remove(it.code()));
        });
    // An event triggers once for each element of a collection, and holds only if they all do.
    Set<List<Object>> notHeld =
        each.stream().filter(it -> !holds(it)).map(Verdicts::subject).collect(Collectors.toSet());
    return each.stream().filter(it -> !holds(it) || !notHeld.contains(subject(it))).toList();
  }

  /** The order of the reads matters: what is stored later only adds to what was stored before. */
  private void addVerdicts(Set<Verdict> into) {
    Set<Trigger> decided = triggers.stream().filter(this::isDecided).collect(Collectors.toSet());
    Map<Trigger, Verdict> underGaps = new HashMap<>();
    Map<Trigger, Collection<Verdict>> stored = new HashMap<>();
    addStored(Outcome.SUSPECT, stored);
    addGaps(underGaps);
    addStored(Outcome.VIOLATED, stored);
    for (Trigger it : triggers) {
      if (stored.containsKey(it)) {
        into.addAll(stored.get(it));
      } else if (underGaps.containsKey(it)) {
        into.add(underGaps.get(it));
      } else {
        into.add(verdict(it, byItself(it, decided.contains(it)), null));
      }
    }
  }

  private static boolean holds(Verdict verdict) {
    return verdict.outcome() == Outcome.HELD || verdict.outcome() == Outcome.NOT_VIOLATED;
  }

  private static List<Object> subject(Verdict verdict) {
    return List.of(verdict.trigger(), verdict.rule(), verdict.clause());
  }

  private boolean isDecided(Trigger trigger) {
    return !trigger.record.type.isUndecided()
        && (sources.checkedThrough(trigger.partition(), 0) >= trigger.settledBy()
            || wasDecidedWhileNodesRan(trigger)
            || isDoneAtItsOwner(trigger));
  }

  /**
   * With no node, only its deadline can decide a trigger. This spares the wait for the ledger,
   * which is then seldom written.
   */
  private boolean wasDecidedWhileNodesRan(Trigger trigger) {
    long time = decidedBy.get(trigger.code());
    return time != 0
        && time + EARLY_MICROS < trigger.record.clock + trigger.check.clause.reachMicros()
        && !roster.anyRanBetween(
            sources.checkedThrough(trigger.partition(), 0) - Timing.NODE_SILENT, time);
  }

  /** It waits until the ledger has what that owner had found by then. */
  private boolean isDoneAtItsOwner(Trigger trigger) {
    long time = decidedBy.get(trigger.code());
    return time != 0 && sources.checkedThrough(trigger.partition(), time) >= time;
  }

  private void addStored(Outcome outcome, Map<Trigger, Collection<Verdict>> into) {
    Map<Listing, List<Trigger>> listings = new HashMap<>();
    for (Trigger trigger : triggers) {
      for (String key : trigger.reportKeys(plan)) {
        listings.computeIfAbsent(Listing.of(trigger, key), none -> new ArrayList<>()).add(trigger);
      }
    }
    // A race's trigger is in a listing for each of its elements.
    Map<Trigger, Map<@Nullable Object, Verdict>> lines = new HashMap<>();
    listings.forEach(
        (listing, listed) -> {
          long from = listed.get(0).record.clock - EARLY_MICROS;
          long to = listed.stream().mapToLong(Trigger::settledBy).max().orElseThrow();
          // The triggers of one event and clause share a line for each element that has a report.
          Collection<List<Trigger>> byEvent =
              listed.stream()
                  .collect(Collectors.groupingBy(it -> List.of(it.record.id, it.check)))
                  .values();
          sources
              .stored(
                  outcome == Outcome.SUSPECT,
                  listing.rule,
                  listing.key,
                  from,
                  to + Timing.WRITE_AWAITED)
              .forEach(
                  report -> {
                    for (List<Trigger> alike : byEvent) {
                      Trigger first = alike.get(0);
                      if (first.isAbout(report)) {
                        var element = first.elementIn(report, listing.key);
                        lines
                            .computeIfAbsent(first, none -> new LinkedHashMap<>())
                            .put(element, verdict(first, outcome, report.id()).about(element));
                      }
                    }
                  });
          for (List<Trigger> alike : byEvent) {
            if (lines.containsKey(alike.get(0))) {
              alike.forEach(it -> into.put(it, List.of()));
            }
          }
        });
    lines.forEach((first, own) -> into.put(first, own.values()));
  }

  private void addGaps(Map<Trigger, Verdict> into) {
    if (!triggers.isEmpty()) {
      sources
          .gaps(triggers.get(0).record.clock, triggers.get(triggers.size() - 1).record.clock)
          .forEach(
              gap -> {
                var keys = new GapKeys(gap.keys());
                triggers.stream()
                    .filter(
                        it -> !into.containsKey(it) || into.get(it).outcome() == Outcome.UNKNOWN)
                    .filter(it -> it.mayLieUnder(gap, keys, roster))
                    // A late pass may say that it is done while a key still waits for its chain.
                    .filter(it -> !(it.wasCheckedLateUnder(gap) && isDoneAtItsOwner(it)))
                    .forEach(it -> into.put(it, verdict(it, under(gap, it), gap.id())));
              });
    }
  }

  private Outcome under(Gap gap, Trigger trigger) {
    return gap.nodes() != null && roster.get(trigger.record.node()) == null
        ? Outcome.UNKNOWN
        : Outcome.UNCHECKED;
  }

  /** For a trigger of which the ledger has nothing. */
  private Outcome byItself(Trigger trigger, boolean decided) {
    if (!trigger.isSure) {
      return Outcome.UNCHECKED;
    } else if (!decided) {
      return Outcome.OPEN;
    } else if (sources.deletedThrough(trigger.check.rule.name())
        >= trigger.record.clock - EARLY_MICROS) {
      return Outcome.UNKNOWN;
    }
    return trigger.check.earlier.isEmpty() ? Outcome.HELD : Outcome.NOT_VIOLATED;
  }

  private static Verdict verdict(Trigger of, Outcome outcome, @Nullable String id) {
    return new Verdict(
        of.event(), of.check.rule.name(), of.check.clause.number(), outcome, id, null);
  }
}
