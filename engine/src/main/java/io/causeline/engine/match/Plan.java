package io.causeline.engine.match;

import io.causeline.engine.InstalledRule;
import io.causeline.engine.match.Slot.Filing;
import io.causeline.engine.match.Slot.Part;
import io.causeline.report.OpenSince;
import io.causeline.rules.Clause;
import io.causeline.rules.History;
import io.causeline.rules.Rule;
import io.causeline.rules.Selector;
import io.causeline.wire.Keys;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The installed rules as checks and slots. A rule that stays keeps its slots, and so its state. */
final class Plan {
  private final int chainEventsPerSecond;
  private final List<Slot> slots = new ArrayList<>();
  private final Map<String, Slot> byName = new HashMap<>();
  private final Map<Integer, List<Check>> bySerial = new HashMap<>();
  private List<InstalledRule> rules = List.of();
  private List<InstalledRule> lifelongRules = List.of();
  private List<Check> checks = List.of();
  private Set<String> steppedKinds = Set.of();
  private int checksEver;

  /** As the ledger has it. */
  OpenSince openSince = OpenSince.UNKNOWN;

  Plan(int chainEventsPerSecond) {
    this.chainEventsPerSecond = chainEventsPerSecond;
  }

  /** Returns whether any rule went away. */
  boolean install(List<InstalledRule> installed) {
    List<Check> before = checks;
    rules = List.copyOf(installed);
    checks = new ArrayList<>();
    steppedKinds = new HashSet<>();
    for (Slot slot : slots) {
      slot.retired = true;
      slot.rules = new ArrayList<>();
      slot.since = Integer.MAX_VALUE;
    }
    for (InstalledRule rule : rules) {
      for (Check check : bySerial.computeIfAbsent(rule.serial(), unused -> compile(rule))) {
        checks.add(check);
        if (check.hasSteps()) {
          steppedKinds.add(check.steppedKind());
        }
      }
      History history = rule.rule().history();
      for (Slot slot : slots) {
        boolean own =
            slot.check != null
                ? slot.check.installed.serial() == rule.serial()
                : history != null && slot.name.startsWith(history.signature());
        if (own) {
          slot.retired = false;
          slot.rules.add(rule.rule().name());
          slot.since = Math.min(slot.since, rule.since());
        }
      }
    }
    lifelongRules =
        rules.stream().filter(rule -> rule.rule().reachMicros() == Clause.FOREVER).toList();
    return !checks.containsAll(before);
  }

  private List<Check> compile(InstalledRule installed) {
    Rule rule = installed.rule();
    History history = rule.history();
    List<Check> compiled = new ArrayList<>();
    for (Clause clause : rule.clauses()) {
      String prefix = installed.serial() + "/" + clause.number() + "/";
      // Clauses with one key share each key's block, and so do rules with one history.
      boolean shared = history != null && !history.key().isEmpty();
      String spaceName =
          history == null
              ? installed.serial() + " by " + clause.indexKey()
              : history.signature() + (shared ? "" : rule.name());
      Filing filing =
          new Filing(
              clause.indexKey(),
              rule.variables().size(),
              Keys.code(spaceName),
              Keys.code(rule.name()));
      Slot until = null;
      if (history != null) {
        slot(spaceName + "/from", Part.HISTORY_FROM, history.from(), filing, Clause.FOREVER);
        until =
            history.until() == null
                ? null
                : slot(spaceName + "/until", Part.HISTORY_UNTIL, history.until(), filing, 0);
      }
      List<Slot> when = new ArrayList<>();
      for (Selector selector : rule.when()) {
        Part part = when.size() == rule.when().size() - 1 ? Part.TRIGGER : Part.EARLIER;
        when.add(slot(prefix + "when" + when.size(), part, selector, filing, Clause.FOREVER));
      }
      long lookBack =
          clause.relation().forward()
              ? 0
              : clause.withinMicros() == Clause.NONE ? Clause.FOREVER : clause.withinMicros();
      Slot target = slot(prefix + "target", Part.TARGET, clause.target(), filing, lookBack);
      Slot unless =
          clause.unless() == null
              ? null
              : slot(prefix + "unless", Part.UNLESS, clause.unless(), filing, lookBack);
      Check check =
          new Check(
              checksEver++, installed, clause, when, target, unless, until, chainEventsPerSecond);
      slots.stream()
          .filter(slot -> slot.name.startsWith(prefix))
          .forEach(
              slot -> {
                slot.check = check;
                slot.wants = Foresight.wantsOf(check, slot);
              });
      compiled.add(check);
    }
    return compiled;
  }

  private Slot slot(String name, Part part, Selector selector, Filing filing, long lookBack) {
    Slot slot = byName.get(name);
    if (slot == null) {
      slot = new Slot(slots.size() + 1, name, part, selector, filing, lookBack);
      slot.rules = new ArrayList<>();
      slot.since = Integer.MAX_VALUE;
      slots.add(slot);
      byName.put(name, slot);
    }
    return slot;
  }

  Slot slot(int id) {
    return slots.get(id - 1);
  }

  @Nullable Slot named(String name) {
    return byName.get(name);
  }

  /** All that there have been, retired ones too. */
  List<Slot> slots() {
    return slots;
  }

  List<InstalledRule> rules() {
    return rules;
  }

  /** The rules with a match that no time closes. */
  List<InstalledRule> lifelongRules() {
    return lifelongRules;
  }

  List<Check> checks() {
    return checks;
  }

  int checksEver() {
    return checksEver;
  }

  /** The kinds of actor whose steps some window counts. */
  Set<String> steppedKinds() {
    return steppedKinds;
  }

  List<Check> checksOf(InstalledRule rule) {
    return bySerial.getOrDefault(rule.serial(), List.of());
  }
}
