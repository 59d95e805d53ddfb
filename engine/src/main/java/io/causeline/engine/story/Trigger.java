package io.causeline.engine.story;

import io.causeline.engine.chain.ChainBuilder;
import io.causeline.engine.host.NodesById;
import io.causeline.engine.host.Timing;
import io.causeline.engine.plan.Answer;
import io.causeline.engine.plan.Check;
import io.causeline.engine.plan.Plan;
import io.causeline.engine.plan.Route;
import io.causeline.engine.plan.Slot;
import io.causeline.engine.protocol.FiledTrigger;
import io.causeline.engine.protocol.Vertex;
import io.causeline.report.Gap;
import io.causeline.report.Report;
import io.causeline.report.Times;
import io.causeline.rules.Relation;
import io.causeline.wire.Keys;
import io.causeline.wire.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An event that fits the last pattern of a clause's {@code when}. */
final class Trigger {
  private static final int BYTES_LIKE_A_TRIGGER = 512;

  final Vertex record;
  final Check check;

  /** False if a value is unreadable, so that it may not fit. */
  final boolean isSure;

  private final Route route;
  private final @Nullable Object[] bindings;

  /** The first of a pattern's triggers looks up the reports that name the event as a match. */
  private boolean isFirst;

  private Trigger(
      Vertex record, Check check, Route route, @Nullable Object[] bindings, boolean isSure) {
    this.record = record;
    this.check = check;
    this.route = route;
    this.bindings = bindings;
    this.isSure = isSure;
  }

  /** Gives a record's triggers one pattern at a time, since each may have one for each element. */
  static void forEachPattern(Vertex record, Plan plan, Consumer<List<Trigger>> action) {
    @Nullable Object[] read = record.values();
    for (Route route : plan.routes(record.type)) {
      Check check = route.slot.check;
      if (route.slot.part == Slot.Part.TRIGGER
          && check != null
          && record.clock >= check.installed.installedAt()) {
        List<Trigger> triggers = new ArrayList<>();
        Set<List<@Nullable Object>> seen = new HashSet<>();
        for (@Nullable Object[] values : route.ways(read)) {
          @Nullable Object[] bindings = Route.unbound(route.slot.variables);
          Answer fits = route.bind(values, bindings);
          if (fits != Answer.NO && seen.add(Arrays.asList(bindings))) {
            Trigger trigger = new Trigger(record, check, route, bindings, fits == Answer.YES);
            trigger.isFirst = triggers.isEmpty();
            triggers.add(trigger);
          }
        }
        action.accept(triggers);
      }
    }
  }

  /** How many triggers a record is. Reading a large one counts too, even if nothing in it fits. */
  static long weightOf(Vertex record, Plan plan) {
    long[] weight = {0};
    forEachPattern(
        record,
        plan,
        own -> weight[0] += Math.max(own.size(), record.heapBytes() / BYTES_LIKE_A_TRIGGER));
    return weight[0];
  }

  String event() {
    return ChainBuilder.idOf(record.id, 0);
  }

  FiledTrigger filed() {
    return new FiledTrigger(route.keyHash(bindings), route.slot.name, record.id, record.clock);
  }

  /** Equal for the triggers that are {@link #filed} alike. */
  long code() {
    return Keys.combine(Keys.combine(route.slot.code, record.id), route.keyHash(bindings));
  }

  int partition() {
    return Keys.partition(route.keyHash(bindings));
  }

  /**
   * The values under which its reports are listed, with null for a report that has none. A
   * concurrent pair has one report, which may have the values of the other event's trigger.
   */
  Set<@Nullable String> reportKeys(Plan plan) {
    Set<@Nullable String> keys = new HashSet<>();
    keys.add(reportKey(route, bindings));
    for (Route other : plan.routes(record.type)) {
      if (isFirst
          && check.relation == Relation.CONCURRENT_WITH
          && check.equals(other.slot.check)
          && other.slot.part == Slot.Part.TARGET) {
        for (@Nullable Object[] values : other.ways(record.values())) {
          @Nullable Object[] asMatch = Route.unbound(other.slot.variables);
          if (other.bind(values, asMatch) == Answer.YES) {
            keys.add(reportKey(other, asMatch));
          }
        }
      }
    }
    return keys;
  }

  private static @Nullable String reportKey(Route route, @Nullable Object[] bindings) {
    return route.keyValues(bindings).stream()
        .filter(value -> value != null && value != Values.UNREADABLE)
        .map(String::valueOf)
        .findFirst()
        .orElse(null);
  }

  /** A time by which its violation would be settled, whatever the clocks' error. */
  long settledBy() {
    long reach = check.clause.reachMicros();
    return record.clock + (reach == 0 ? 0 : reach + 2 * Timing.CLOCK_ERROR_MAX);
  }

  boolean isAbout(Report report) {
    return report.rule().equals(check.rule.name())
        && (report.trigger().equals(event())
            || (check.relation == Relation.CONCURRENT_WITH && report.matches().contains(event())))
        && check.clause.isSpeltBy(report.clauseText());
  }

  /**
   * The values that tell which element of a collection a report is about; null with no collection.
   * A race over several elements has one report, which shows one's values and is listed under all.
   */
  @Nullable Map<String, Object> elementIn(Report report, @Nullable String listedUnder) {
    if (!route.readsElements()) {
      return null;
    } else if (listedUnder == null
        || !listedUnder.equals(reportKey(route, bindings))
        || report.bindings().values().stream().map(String::valueOf).anyMatch(listedUnder::equals)) {
      return report.bindings();
    }
    Map<String, Object> own = new LinkedHashMap<>();
    for (String name : check.rule.variables()) {
      Object value = valueOf(name);
      if (value != null && value != Route.UNBOUND && value != Values.UNREADABLE) {
        own.put(name, value);
      }
    }
    return own;
  }

  /** Whether the gap's time was checked after all, with no trigger of its key range left over. */
  boolean wasCheckedLateUnder(Gap gap) {
    return isSure && gap.checkedLate().getOrDefault(partition(), 1L) == 0;
  }

  /** A node that retention has deleted may have had any name. */
  boolean mayLieUnder(Gap gap, GapKeys keys, NodesById roster) {
    return gap.rules().contains(check.rule.name())
        && !gap.beforeJoining()
        && Times.micros(gap.from()) <= record.clock
        && (gap.to() == null || record.clock <= Times.micros(gap.to()))
        && (gap.nodes() == null
            || roster.get(record.node()) == null
            || gap.nodes().contains(roster.nameOf(record.node())))
        && keys.mayInclude(this::valueOf)
        && (!route.hasKey(bindings)
            || gap.keyRanges() == null
            || gap.keyRanges().contains(partition()));
  }

  private @Nullable Object valueOf(String name) {
    int variable = check.rule.variables().indexOf(name);
    return variable < 0 ? Route.UNBOUND : bindings[variable];
  }
}
