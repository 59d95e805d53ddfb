package io.causeline.conformance;

import io.causeline.conformance.Recording.Entry;
import io.causeline.report.Gap;
import io.causeline.report.Times;
import io.causeline.rules.Clause;
import io.causeline.rules.Rule;
import io.causeline.rules.RuleException;
import io.causeline.rules.RuleSet;
import io.causeline.verifier.Claims;
import io.causeline.verifier.Sighting;
import io.causeline.wire.CapturePlan;
import io.causeline.wire.CapturePlan.Capture;
import io.causeline.wire.EventKind;
import io.causeline.wire.Role;
import io.causeline.wire.Shape;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The rules of a case that are edited in mid-run, or switched off and on. The run is recorded under
 * a plan that serves every edition, and each record then loses what its node's plan did not read.
 */
final class Edits {
  /** The rules that are on from a time. Version 1 is there from the start. */
  record Edition(int version, long at, RuleSet rules, CapturePlan plan) {}

  final List<Edition> editions = new ArrayList<>();
  final CapturePlan planOfAll;

  private final Dice dice;
  private final RuleSet last;
  private final List<RuleSet> earlier = new ArrayList<>();
  private final Map<Object, Object> interned = new HashMap<>();

  /** By node, from 1: how long it takes to follow an edition. */
  private long[] delays = new long[0];

  Edits(long seed, List<String> rules, Set<Twist> twists) throws RuleException {
    dice = new Dice(seed, "edits");
    last = RandomRules.compile(rules, twists);
    List<String> all = new ArrayList<>(rules);
    if (twists.contains(Twist.EDITED_RULES)) {
      List<String> before = rules.stream().map(rule -> beforeEdit(seed, rule, twists)).toList();
      earlier.add(RandomRules.compile(before, twists));
      before.forEach(rule -> all.add(rule.replace("rule r", "rule earlier")));
    } else {
      earlier.add(last);
      earlier.add(last.without(Set.of(last.rules().get(0).name())));
    }
    planOfAll = RandomRules.compile(all, twists).capturePlan(Agents.PLAN_VERSION);
  }

  static boolean areIn(Set<Twist> twists) {
    return twists.contains(Twist.EDITED_RULES) || twists.contains(Twist.SWITCHED_RULE);
  }

  /** The edit adds, removes, moves or changes a clause. The rule's name alone decides which. */
  private static String beforeEdit(long seed, String rule, Set<Twist> twists) {
    List<String> clauses = rule.lines().filter(line -> line.startsWith("  must ")).toList();
    if (clauses.isEmpty()) {
      return rule;
    }
    String first = clauses.get(0);
    String last = clauses.get(clauses.size() - 1);
    String other = last.replace(" A", " D").replace(" B(", " A(").replace(" C", " B");
    List<String> before =
        new Dice(seed, rule.lines().findFirst().orElseThrow())
            .pick(
                List.of(
                    List.of(first),
                    List.of(last),
                    List.of(last, first),
                    List.of(other),
                    List.of(first, other),
                    List.of(other, first)));
    String text =
        rule.substring(0, rule.indexOf(first))
            + before.stream().distinct().collect(Collectors.joining("\n", "", "\n}\n"));
    return RandomRules.compiles(List.of(text), twists) ? text : rule;
  }

  /** Chooses the times, once the run's end is known. */
  void schedule(int nodes, long end, long tickMicros) {
    long at = Agents.JOINED_AT - 1;
    for (RuleSet rules : Stream.concat(earlier.stream(), Stream.of(last)).toList()) {
      int version = editions.size() + 1;
      editions.add(new Edition(version, at, rules, rules.capturePlan(version)));
      at = dice.between(Math.max(at, RandomRun.START_MICROS) + 1, Math.max(at, end) + 1);
    }
    delays = new long[nodes + 1];
    for (int node = 1; node <= nodes; node++) {
      delays[node] = tickMicros * dice.pick(0, 5, 50);
    }
  }

  /** The edition under which a node reads events at a time. */
  Edition followedBy(int node, long time) {
    return editions.stream()
        .filter(edition -> edition.version == 1 || time > edition.at + delays[node])
        .reduce((older, newer) -> newer)
        .orElseThrow();
  }

  /** From now on every node follows the last edition. */
  long settledAt() {
    return lastEdition().at + Arrays.stream(delays).max().orElseThrow();
  }

  Role role(int node, Entry entry) {
    Role role = entry.who.role();
    CapturePlan plan = followedBy(node, entry.clock).plan;
    List<String> kinds =
        role.kinds().stream()
            .filter(
                kind ->
                    kind.equals(role.kind())
                        || plan.kinds().stream().anyMatch(known -> known.name().equals(kind)))
            .toList();
    return role.nature() == Role.Nature.THREAD
        ? role
        : intern(new Role(role.kind(), kinds, role.className(), role.nature(), plan.version()));
  }

  Shape shape(int node, Entry entry, Shape ofAll) {
    CapturePlan plan = followedBy(node, entry.clock).plan;
    EventKind event = ofAll.standsFor() == null ? entry.kind.event() : ofAll.standsFor();
    List<String> kinds = role(node, entry).kinds();
    List<Capture> captures =
        plan.captures().stream()
            .filter(capture -> capture.type() != null && ofAll.types().contains(capture.type()))
            .toList();
    boolean watched =
        captures.stream()
            .anyMatch(
                capture ->
                    capture.event() == event
                        && (capture.actorKind() == null || kinds.contains(capture.actorKind())));
    List<Capture> used = watched ? captures : List.of();
    return intern(
        new Shape(
            ofAll.name(),
            used.stream().map(Capture::type).filter(Objects::nonNull).distinct().toList(),
            ofAll.fields().stream()
                .filter(
                    field ->
                        plan.shown().contains(field)
                            || used.stream().anyMatch(capture -> capture.fields().contains(field)))
                .toList(),
            plan.version(),
            ofAll.standsFor(),
            ofAll.source(),
            ofAll.mark()));
  }

  /** Whether the clause was there, and on, in every edition. */
  boolean keeps(String rule, Clause clause) {
    return editions.stream().allMatch(edition -> has(edition, rule, clause));
  }

  boolean leavesAlone(Rule rule) {
    return editions.stream()
        .allMatch(
            edition ->
                edition.rules.rules().stream().anyMatch(each -> each.text().equals(rule.text())));
  }

  /** The claims for the last edition. No rule has a concern with a trigger while it is off. */
  Claims ofLast(Claims claims) {
    Map<String, Instant> since = new HashMap<>(claims.installedAt());
    for (Rule rule : last.rules()) {
      rule.clauses().stream()
          .filter(clause -> !has(editions.get(0), rule.name(), clause))
          .forEach(
              clause ->
                  since.put(
                      Claims.nameOf(rule.name(), clause.number()),
                      Times.instant(lastEdition().at)));
    }
    Claims dated = new Claims(claims.reports(), claims.gaps(), claims.sightings(), true, since);
    return editions.size() == 2
        ? dated
        : excusing(dated, List.of(last.rules().get(0).name()), Times.instant(lastEdition().at));
  }

  /** The claims for the first edition, which has no concern with any trigger after it. */
  Claims ofFirst(Claims claims) {
    return excusing(
        claims,
        last.rules().stream().map(Rule::name).toList(),
        Instant.parse("2100-01-01T00:00:00Z"));
  }

  private Claims excusing(Claims claims, List<String> rules, Instant until) {
    long from = editions.get(1).at;
    var gap =
        new Gap(
            "not in force", rules, Times.instant(from + 1), until, "", null, null, null, List.of());
    return new Claims(
        claims.reports(),
        Stream.concat(claims.gaps().stream(), Stream.of(gap)).toList(),
        Stream.concat(claims.sightings().stream(), Stream.of(Sighting.of(from, gap))).toList(),
        true,
        claims.installedAt());
  }

  private Edition lastEdition() {
    return editions.get(editions.size() - 1);
  }

  private static boolean has(Edition edition, String name, Clause clause) {
    return edition.rules.rules().stream()
        .filter(rule -> rule.name().equals(name))
        .flatMap(rule -> rule.clauses().stream())
        .anyMatch(each -> each.text().equals(clause.text()));
  }

  @SuppressWarnings("unchecked") // Each value is its own key.
  private <T> T intern(T value) {
    return (T) interned.computeIfAbsent(value, first -> first);
  }
}
