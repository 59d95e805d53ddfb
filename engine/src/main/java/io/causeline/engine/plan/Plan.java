package io.causeline.engine.plan;

import io.causeline.engine.host.InstalledRule;
import io.causeline.engine.host.RuleEdition;
import io.causeline.report.InstalledClause;
import io.causeline.rules.Clause;
import io.causeline.rules.History;
import io.causeline.rules.Pattern;
import io.causeline.rules.Rule;
import io.causeline.rules.Selector;
import io.causeline.wire.Keys;
import io.causeline.wire.SecretCodes;
import io.causeline.wire.Shape;
import io.causeline.wire.batch.IdCodes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The installed rules as checks and slots. A clause that stays keeps the numbers of its check and
 * its slots, and so its state. Any thread may read it, but not during {@link #install}.
 */
public final class Plan {
  private final List<Slot> slots = new ArrayList<>();
  private final Map<String, Slot> byName = new HashMap<>();
  private final List<Check> byIndex = new ArrayList<>();

  /** Numbers to give again. Until then the lists keep the retired slot or check in that place. */
  private final BitSet freeIds = new BitSet();

  private final BitSet freeIndexes = new BitSet();
  private Slot[] byId = new Slot[0];
  private RuleEdition edition = RuleEdition.NONE;
  private SecretCodes secret = new SecretCodes(edition.keySecret());
  private List<Check> checks = List.of();
  private ThroughNames throughNames = new ThroughNames(checks);
  private Set<String> steppedKinds = Set.of();

  /** By the type's number. Threads may race to fill it, and then only do the work twice. */
  @SuppressWarnings("VolatileArray")
  private volatile Route[] @Nullable [] routes = new Route[0][];

  private final Map<RecordType, RouteTable> routeTables = new ConcurrentHashMap<>();
  private final Map<List<Route.Form>, RouteTable.Comparisons> comparisons =
      new ConcurrentHashMap<>();

  private final boolean hasTriggers;

  public Plan() {
    this(true);
  }

  /** With no triggers, records only give the events that other records' triggers need. */
  public Plan(boolean hasTriggers) {
    this.hasTriggers = hasTriggers;
  }

  public void install(RuleEdition rules) {
    routeTables.clear();
    comparisons.clear();
    edition = rules;
    secret = new SecretCodes(rules.keySecret());
    checks = new ArrayList<>();
    steppedKinds = new HashSet<>();
    routes = new Route[0][];
    for (Slot slot : slots) {
      slot.retired = true;
      slot.rules.clear();
      slot.since = Integer.MAX_VALUE;
    }
    for (InstalledRule rule : rules.rules()) {

      for (Check check : compile(rule)) {
        checks.add(check);
        if (check.hasSteps) {
          steppedKinds.add(check.steppedKind());
        }
        for (Slot slot : slotsOf(check)) {
          slot.retired = false;
          slot.rules.add(rule.rule().name());
          slot.since = Math.min(slot.since, check.installed.since());
        }
      }
    }
    throughNames = new ThroughNames(checks);
    byId = slots.toArray(Slot[]::new);
  }

  private static List<Slot> slotsOf(Check check) {
    List<Slot> used = new ArrayList<>(check.earlier);
    Stream.of(check.trigger, check.target, check.unless, check.historyFrom, check.historyUntil)
        .filter(Objects::nonNull)
        .forEach(used::add);
    return used;
  }

  /** How many checks have ended and still have their numbers. */
  public int retiredChecks() {
    return byIndex.size() - freeIndexes.cardinality() - checks.size();
  }

  /**
   * Forgets the retired checks that are not needed, and all slots that no other check has. Later
   * clauses get their numbers, so the caller must drop whatever it keeps by those.
   */
  public List<Check> freeRetired(Predicate<Check> hasCounts, Predicate<Slot> isInRows) {
    List<Check> freed = new ArrayList<>();
    BitSet keptIds = new BitSet();
    for (Check check : byIndex) {
      if (freeIndexes.get(check.index)) {
        continue;
      }
      List<Slot> used = slotsOf(check);
      // A history that another clause still has says nothing of this one.
      if (!check.trigger.retired
          || hasCounts.test(check)
          || used.stream().anyMatch(slot -> slot.retired && isInRows.test(slot))) {
        used.forEach(slot -> keptIds.set(slot.id));
      } else {
        freeIndexes.set(check.index);
        freed.add(check);
      }
    }
    byName.values().removeIf(slot -> !keptIds.get(slot.id));
    freeIds.set(1, slots.size() + 1);
    freeIds.andNot(keptIds);
    return freed;
  }

  private static int take(BitSet free, int next) {
    int number = free.isEmpty() ? next : free.nextSetBit(0);
    free.clear(number);
    return number;
  }

  private List<Check> compile(InstalledRule installed) {
    Rule rule = installed.rule();
    List<Check> compiled = new ArrayList<>();
    for (Clause clause : rule.clauses()) {
      InstalledClause state = installed.clauses().get(clause.number() - 1);
      // Every slice names every slot, so only enough of the fingerprint to tell a rule's apart.
      String prefix = state.serial() + "/" + state.fingerprint().substring(0, 12) + "/";
      Slot before = byName.get(prefix + "target");
      int index =
          before == null || before.check == null
              ? take(freeIndexes, byIndex.size())
              : before.check.index;
      var filing =
          new Slot.Filing(clause.indexKey(), rule.variables().size(), Keys.code(rule.name()));
      List<Slot> when = new ArrayList<>();
      for (Selector selector : rule.when()) {
        Slot.Part part =
            when.size() == rule.when().size() - 1 ? Slot.Part.TRIGGER : Slot.Part.EARLIER;
        long kept = part == Slot.Part.EARLIER ? rule.lookBackMicros(when.size()) : Clause.FOREVER;
        when.add(slot(prefix + "when" + when.size(), part, selector, filing, kept));
      }
      long lookBack =
          clause.relation().forward()
              ? 0
              : clause.withinMicros() == Clause.NONE ? Clause.FOREVER : clause.withinMicros();
      Slot target = slot(prefix + "target", Slot.Part.TARGET, clause.target(), filing, lookBack);
      Slot unless =
          clause.unless() == null
              ? null
              : slot(prefix + "unless", Slot.Part.UNLESS, clause.unless(), filing, lookBack);
      var check =
          new Check(
              index,
              installed,
              state,
              clause,
              when,
              target,
              unless,
              history(rule, filing),
              new IdCodes(edition.keySecret()));
      if (index == byIndex.size()) {
        byIndex.add(check);
      }
      byIndex.set(index, check);
      compiled.add(check);
    }
    return compiled;
  }

  /** Rules with one history share its slots. Returns that of its start. */
  private @Nullable Slot history(Rule rule, Slot.Filing filing) {
    History history = rule.history();
    if (history == null) {
      return null;
    }
    String name = history.signature() + (history.key().isEmpty() ? rule.name() : "");
    Slot from =
        slot(name + "/from", Slot.Part.HISTORY_FROM, history.from(), filing, Clause.FOREVER);
    from.historyFrom = from;
    if (history.until() != null) {
      Slot until = slot(name + "/until", Slot.Part.HISTORY_UNTIL, history.until(), filing, 0);
      until.historyFrom = from;
      from.historyUntil = until;
    }
    return from;
  }

  /**
   * An edit may number a clause's variables anew, so its slots are made again under their old
   * numbers. A history's slots share no variable with anything, and stay.
   */
  private Slot slot(
      String name, Slot.Part part, Selector selector, Slot.Filing filing, long lookBack) {
    Slot old = byName.get(name);
    if (old != null && old.check == null) {
      return old;
    }
    int id = old == null ? take(freeIds, slots.size() + 1) : old.id;
    var slot = new Slot(id, name, part, selector, filing, lookBack);
    slot.hasMatched = old != null && old.hasMatched;
    if (id > slots.size()) {
      slots.add(slot);
    }
    slots.set(id - 1, slot);
    byName.put(name, slot);
    return slot;
  }

  /** The patterns that records of a type could match. */
  public Route[] routes(RecordType type) {
    Route[][] known = routes;
    Route[] found = type.number < known.length ? known[type.number] : null;
    if (found == null && type.number == 0) {
      return fit(type);
    } else if (found == null) {
      found = fit(type);
      known = Arrays.copyOf(known, Math.max(known.length, type.number + 1));
      known[type.number] = found;
      routes = known;
    }
    return found;
  }

  /** The ways in which an event with these values may match a slot. */
  public List<Way> ways(RecordType type, Supplier<@Nullable Object[]> values, Slot slot) {
    List<Way> ways = new ArrayList<>(1);
    @Nullable Object[] read = null;
    for (Route route : routes(type)) {
      if (route.slot.id == slot.id) {
        read = read != null ? read : values.get();
        for (@Nullable Object[] way : route.ways(read)) {
          ways.add(new Way(route, way));
        }
      }
    }
    return ways;
  }

  public RouteTable routeTable(RecordType type) {
    return routeTables.computeIfAbsent(type, it -> new RouteTable(routes(it), comparisons));
  }

  private Route[] fit(RecordType type) {
    List<Route> fitting = new ArrayList<>();
    for (Slot slot : slots) {
      for (Pattern pattern : slot.selector.alternatives()) {
        if (!slot.retired
            && (hasTriggers || slot.part != Slot.Part.TRIGGER)
            && Route.fits(slot, pattern, type)
            && !isForAnotherVersion(slot, pattern, type)) {
          fitting.add(new Route(slot, pattern, type, secret));
        }
      }
    }
    return fitting.toArray(Route[]::new);
  }

  /** Whether the class lacks a field of this alternative, and has those of one that replaces it. */
  private static boolean isForAnotherVersion(Slot slot, Pattern pattern, RecordType type) {
    Shape shape = type.shape;
    return shape != null
        && pattern.fields().stream().anyMatch(field -> shape.lacks(field.path()))
        && slot.selector.alternatives().stream()
            .anyMatch(other -> pattern.differsByFieldNames(other) && hasFields(type, other));
  }

  private static boolean hasFields(RecordType type, Pattern pattern) {
    return pattern.fields().stream().allMatch(field -> type.fields().contains(field.path()));
  }

  public Slot slot(int id) {
    return byId[id - 1];
  }

  public @Nullable Slot named(String name) {
    return byName.get(name);
  }

  /** By their ids, from 1, retired ones too. */
  public List<Slot> slots() {
    return slots;
  }

  /** The {@link Slot#unknownNames} of all of a rule's slots. */
  public List<String> unknownNames(String rule) {
    return slots.stream()
        .filter(slot -> !slot.unknownNames.isEmpty() && !slot.retired && slot.rules.contains(rule))
        .flatMap(slot -> slot.unknownNames.stream())
        .distinct()
        .toList();
  }

  public SecretCodes secret() {
    return secret;
  }

  public RuleEdition edition() {
    return edition;
  }

  public List<Check> checks() {
    return checks;
  }

  /** By their index, with those that have ended and whose index no other has taken. */
  public List<Check> checksEver() {
    return byIndex;
  }

  /** The kinds of actor whose steps some window counts. */
  public Set<String> steppedKinds() {
    return steppedKinds;
  }

  public ThroughNames throughNames() {
    return throughNames;
  }

  /** The longest time between a trigger and an event that bears on it. */
  public long reachMicros() {
    return checks.stream().mapToLong(check -> check.reachMicros).max().orElse(0);
  }

  /** Half of what is kept leaves room for a report to grow, and for a takeover. */
  public boolean needsArchives(long keptMicros) {
    return reachMicros() > keptMicros / 2;
  }
}
