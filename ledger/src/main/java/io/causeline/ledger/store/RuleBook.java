package io.causeline.ledger.store;

import io.causeline.ledger.NamedSet;
import io.causeline.ledger.RefusedException;
import io.causeline.ledger.RuleTags;
import io.causeline.ledger.SetEdit;
import io.causeline.ledger.StoredRules;
import io.causeline.ledger.StoredRules.Installed;
import io.causeline.ledger.migration.OldEntries;
import io.causeline.report.InstalledClause;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The installed rules and their recent past. Each change gives a new book. */
public record RuleBook(
    StoredRules current, List<StoredRules> earlier, int lastVersion, int lastSerial) {
  static final RuleBook EMPTY = new RuleBook(StoredRules.NONE, List.of(), 0, 0);

  /** Longer than any agent's spool or monitor's log can hold records read by an old version. */
  private static final long KEEP_MICROS = 600_000_000;

  private static final int KEEP_MAX = 64;

  private static final int REMOVED_MAX = 256;

  /** Twice as many as there can be rules. */
  private static final int TAGS_KEPT = 400;

  /**
   * A rule that is switched off stays off, whatever its new text.
   *
   * @param setVersion a set's version, if its text changes
   */
  RuleBook apply(SetEdit edit, ToIntFunction<String> setVersion, long now, int entryFormat) {
    if (!edit.others().equals(current.versionsBeside(edit.set()))) {
      throw new RefusedException(SetEdit.STALE);
    }
    int serial = lastSerial;
    List<Installed> rules = new ArrayList<>();
    for (StoredRules.Definition rule : edit.rules()) {
      Installed old = find(rule.name()).orElse(null);
      if (old != null && old.fingerprint().equals(rule.fingerprint())) {
        rules.add(restated(old, old.on(), old.clausesOf(rule.clauses())));
      } else {
        rules.add(edited(old, rule, ++serial, now));
      }
    }
    List<NamedSet> sets = setsAfter(edit, setVersion, now);
    boolean same = sets.equals(current.sets()) && rules.equals(current.rules());
    return same ? this : next(sets, rules, tagsAfter(edit, now, entryFormat), serial, now);
  }

  private List<NamedSet> setsAfter(SetEdit edit, ToIntFunction<String> setVersion, long now) {
    Map<String, String> changed = edit.texts();
    changed.entrySet().removeIf(it -> it.getValue().equals(current.textOf(it.getKey())));
    if (changed.isEmpty()) {
      return current.sets();
    }
    return Stream.concat(
            current.sets().stream().filter(set -> !changed.containsKey(set.name())),
            changed.entrySet().stream()
                .map(
                    it ->
                        new NamedSet(
                            it.getKey(), setVersion.applyAsInt(it.getKey()), now, it.getValue())))
        .filter(set -> !set.text().isEmpty())
        .sorted(Comparator.comparing(NamedSet::name))
        .toList();
  }

  /** Installed rules come last, so that those which were removed longest ago go first. */
  private Map<String, RuleTags> tagsAfter(SetEdit edit, long now, int entryFormat) {
    boolean keepsAlerts = OldEntries.keepsAlertsThroughEdits(entryFormat);
    boolean keepsQuietTimes = OldEntries.keepsQuietTimes(entryFormat);
    Map<String, RuleTags> tags = new LinkedHashMap<>(current.tags());
    for (StoredRules.Definition rule : edit.rules()) {
      RuleTags old = tags.remove(rule.name());
      // A rule that a release before 0.6.0 installed has no tags, and has alerted all along.
      if (old == null && keepsAlerts && find(rule.name()).isPresent()) {
        old = RuleTags.NONE;
      }
      RuleTags next = edit.tags().getOrDefault(rule.name(), RuleTags.NONE);
      tags.put(
          rule.name(), old == null ? next : next.after(old, now, keepsAlerts, keepsQuietTimes));
    }
    while (tags.size() > Math.max(TAGS_KEPT, edit.rules().size())) {
      tags.remove(tags.keySet().iterator().next());
    }
    return Collections.unmodifiableMap(tags);
  }

  /** By rule, when its counts began. */
  Map<String, Long> installedAt() {
    return current.rules().stream()
        .collect(Collectors.toMap(Installed::name, Installed::installedAt, Math::max));
  }

  RuleBook switched(String name, boolean on, long now) {
    Installed old =
        find(name).orElseThrow(() -> new RefusedException("no rule is named \"" + name + "\""));
    if (old.on() == on) {
      return this;
    }
    List<Installed> rules = new ArrayList<>(current.rules());
    List<String> fingerprints = old.clauses().stream().map(InstalledClause::fingerprint).toList();
    // Events went unrecorded while it was off, so its clauses start afresh. Its counts go on.
    var clauses =
        InstalledClause.after(List.of(), fingerprints, lastSerial + 1, lastVersion + 1, now);
    rules.set(
        rules.indexOf(old),
        on
            ? new Installed(
                name,
                old.fingerprint(),
                lastSerial + 1,
                lastVersion + 1,
                old.installedAt(),
                true,
                clauses)
            : restated(old, false, old.clauses()));
    return next(current.sets(), rules, current.tags(), on ? lastSerial + 1 : lastSerial, now);
  }

  RuleBook hashingWith(long keyPrint) {
    StoredRules set =
        new StoredRules(
            current.version(),
            current.appliedAt(),
            current.sets(),
            current.rules(),
            keyPrint,
            current.tags(),
            current.removed());
    return new RuleBook(set, earlier, lastVersion, lastSerial);
  }

  /** Whether no rule that is on has seen records made under an earlier version. */
  boolean startsAfresh() {
    return current.rules().stream()
        .filter(Installed::on)
        .allMatch(
            rule ->
                rule.since() == current.version()
                    && rule.clauses().stream().allMatch(clause -> clause.since() == rule.since()));
  }

  /** The earliest time from which a rule that is on remembers anything. */
  long remembersFrom() {
    return current.rules().stream()
        .filter(Installed::on)
        .mapToLong(
            rule ->
                rule.clauses().stream()
                    .mapToLong(InstalledClause::installedAt)
                    .min()
                    .orElse(rule.installedAt()))
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /**
   * Each change writes the whole book, so versions that ended by the time that is checked keep only
   * their numbers, times and keys.
   */
  RuleBook checkedThrough(long time) {
    List<StoredRules> kept = new ArrayList<>(earlier);
    for (int at = 0; at < kept.size() - 1 && kept.get(at + 1).appliedAt() <= time; at++) {
      StoredRules old = kept.get(at);
      kept.set(at, new StoredRules(old.version(), old.appliedAt(), "", List.of(), old.keyPrint()));
    }
    return new RuleBook(current, List.copyOf(kept), lastVersion, lastSerial);
  }

  RuleBook skipping(int numbers) {
    return new RuleBook(current, earlier, lastVersion + numbers, lastSerial + numbers);
  }

  Optional<Installed> find(String name) {
    return current.rules().stream().filter(rule -> rule.name().equals(name)).findFirst();
  }

  private Installed edited(
      @Nullable Installed old, StoredRules.Definition rule, int serial, long now) {
    List<InstalledClause> before = old == null ? List.of() : old.clauses();
    var clauses = InstalledClause.after(before, rule.clauses(), serial, lastVersion + 1, now);
    long installedAt =
        old == null || Collections.disjoint(before, clauses) ? now : old.installedAt();
    boolean off = old != null && !old.on();
    // The gap of a rule that is off is known by its serial.
    return new Installed(
        rule.name(),
        rule.fingerprint(),
        old != null && off ? old.serial() : serial,
        lastVersion + 1,
        installedAt,
        !off,
        clauses);
  }

  private static Installed restated(Installed old, boolean on, List<InstalledClause> clauses) {
    return new Installed(
        old.name(), old.fingerprint(), old.serial(), old.since(), old.installedAt(), on, clauses);
  }

  private List<StoredRules.Removed> removedBy(List<Installed> next, long now) {
    Map<String, Long> goingOn =
        next.stream().collect(Collectors.toMap(Installed::name, Installed::installedAt, Math::max));
    List<StoredRules.Removed> all = new ArrayList<>(current.removed());
    current.rules().stream()
        .filter(rule -> goingOn.getOrDefault(rule.name(), -1L) != rule.installedAt())
        .forEach(rule -> all.add(new StoredRules.Removed(rule.name(), rule.installedAt(), now)));
    return List.copyOf(all.subList(Math.max(0, all.size() - REMOVED_MAX), all.size()));
  }

  private RuleBook next(
      List<NamedSet> sets,
      List<Installed> rules,
      Map<String, RuleTags> tags,
      int serial,
      long now) {
    List<StoredRules> kept = new ArrayList<>(earlier);
    kept.add(current);
    while (kept.size() > KEEP_MAX
        || (kept.size() > 1 && kept.get(1).appliedAt() < now - KEEP_MICROS)) {
      kept.remove(0);
    }
    StoredRules set =
        new StoredRules(
            lastVersion + 1,
            now,
            sets,
            List.copyOf(rules),
            current.keyPrint(),
            tags,
            removedBy(rules, now));
    return new RuleBook(set, List.copyOf(kept), set.version(), serial);
  }
}
