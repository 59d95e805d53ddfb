package io.causeline.engine.trial;

import io.causeline.engine.host.InstalledRule;
import io.causeline.report.InstalledClause;
import io.causeline.rules.Clause;
import io.causeline.rules.Explanation;
import io.causeline.rules.Pattern;
import io.causeline.rules.Rule;
import io.causeline.rules.RuleCompiler;
import io.causeline.rules.RuleException;
import io.causeline.rules.RuleSet;
import io.causeline.rules.Selector;
import io.causeline.wire.CapturePlan;
import io.causeline.wire.EventKind;
import io.causeline.wire.Sighting;
import io.causeline.wire.Unrecorded;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether the records have all that a rule needs. Agents record each receive, start, stop and
 * failure, but other events and fields only as the installed rules ask.
 */
public final class Recorded {
  private static final Set<EventKind> ALWAYS =
      EnumSet.of(EventKind.RECEIVE, EventKind.START, EventKind.STOP, EventKind.FAIL);

  /** A pattern of an installed clause. */
  private record Watch(Pattern pattern, Since since) {}

  /**
   * What the records have for one rule.
   *
   * @param lacks each thing that they lack, with what to add
   * @param unwatched its patterns whose events were recorded though no installed rule names them
   */
  record Fit(Rule rule, Since since, List<String> lacks, List<Pattern> unwatched) {}

  final Installed installed;
  private final Declarations declarations;
  private final List<Watch> watches = new ArrayList<>();
  private volatile List<Sighting> catalog = List.of();
  private volatile boolean isCatalogFull;

  public Recorded(Installed installed) {
    this.installed = installed;
    declarations = new Declarations(installed);
    readCatalogAgain();
    for (InstalledRule each : installed.rules().rules()) {
      Rule rule = each.rule();
      for (Clause clause : rule.clauses()) {
        InstalledClause state = each.clauses().get(clause.number() - 1);
        var since = new Since(state.since(), state.installedAt());
        Stream.of(
                rule.history() == null ? List.<Selector>of() : rule.history().selectors(),
                rule.when(),
                clause.selectors())
            .flatMap(List::stream)
            .flatMap(selector -> selector.alternatives().stream())
            .forEach(pattern -> watches.add(new Watch(pattern, since)));
      }
    }
  }

  /** Compiles a file as if it stood beside the installed ones, whose hashes bind it. */
  public RuleSet compile(String name, String text) throws RuleException {
    return RuleCompiler.compileBeside(declarations.now().hashing(), name, text);
  }

  /** The declarations that are installed, as one file. */
  public RuleSet declared() {
    return declarations.now();
  }

  /** Since when a {@code show} has recorded a field; empty if none does now. */
  public Optional<Long> shownSince(String path) {
    return declarations.since(it -> it.shown().contains(path)).map(Since::time);
  }

  public List<Sighting> catalog() {
    return catalog;
  }

  void readCatalogAgain() {
    List<Sighting> all = installed.testimony().catalog();
    isCatalogFull = all.size() >= Sighting.COUNT_MAX;
    catalog = all.stream().filter(it -> !it.tellsOfNoEvent()).toList();
  }

  /** Since when an installed rule has named a type without a break. */
  Optional<Since> naming(String type) {
    return watching(it -> type.equals(it.type()));
  }

  /** Whether an installed rule names this very event, so that agents have looked for its class. */
  boolean isNamed(Pattern pattern) {
    return watching(it -> includes(it, pattern)).isPresent();
  }

  /** {@code isPast} says whether the catalog has all that happened in the time that is tried. */
  Fit fit(Rule rule, RuleSet file, boolean isPast) {
    var needs = new Needs(isPast && !isCatalogFull);
    needs.add(
        Since.earliest(
            Stream.concat(
                watches.stream().map(Watch::since),
                declarations.since(it -> !it.shown().isEmpty()).stream())),
        "agents record no actor's id while nothing is installed. Install a rule, or a `show`");
    List<Pattern> unwatched = new ArrayList<>();
    for (Pattern pattern : rule.patterns()) {
      Optional<Since> watched = watched(pattern, needs);
      addEvent(pattern, watched, needs);
      pattern.fields().forEach(field -> addField(pattern, field.path(), watched, file, needs));
      if (ALWAYS.contains(pattern.kind())
          && watched.map(it -> it.version() > needs.since.version()).orElse(true)) {
        unwatched.add(pattern);
      }
    }
    rule.kinds().forEach(kind -> addKind(kind, file, needs));
    if (!declarations.isEmpty()) {
      needs.add(
          declarations.since(it -> sameHashedKinds(it, file)),
          "this file hashes actors' ids that are recorded in the clear. Install its `hash actor`");
    }
    return new Fit(rule, needs.since, List.copyOf(needs.lacks), unwatched);
  }

  private static boolean sameHashedKinds(RuleSet one, RuleSet other) {
    return Set.copyOf(one.hashing().actorKinds()).equals(Set.copyOf(other.hashing().actorKinds()));
  }

  private static final class Needs {
    final Set<String> lacks = new LinkedHashSet<>();
    final boolean catalogIsWhole;
    Since since = Since.EVER;

    Needs(boolean catalogIsWhole) {
      this.catalogIsWhole = catalogIsWhole;
    }

    void add(Optional<Since> met, String otherwise) {
      met.ifPresentOrElse(it -> since = since.and(it), () -> lacks.add(otherwise));
    }
  }

  private void addEvent(Pattern pattern, Optional<Since> watched, Needs needs) {
    String event = Explanation.pattern(pattern);
    if (!ALWAYS.contains(pattern.kind())) {
      needs.add(
          watched,
          "`%s` was not recorded, since no installed rule names it. %s this rule as a shadow rule"
              .formatted(
                  event,
                  pattern.kind() == EventKind.SEND ? "Name the receive, or install" : "Install"));
    } else if (watched.isEmpty()) {
      ofType(pattern)
          .map(it -> Unrecorded.of(pattern.kind(), ancestry(it)))
          .filter(Objects::nonNull)
          .findAny()
          .ifPresent(why -> needs.lacks.add("`" + event + "` is never recorded: " + why.cause));
    }
  }

  private static List<String> ancestry(Sighting seen) {
    return Stream.concat(Stream.of(seen.type()), seen.supertypes().stream()).toList();
  }

  private void addField(
      Pattern pattern, String path, Optional<Since> watched, RuleSet file, Needs needs) {
    Predicate<Pattern> readsIt =
        it ->
            it.fields().stream().anyMatch(field -> field.path().equals(path))
                && hasAllClasses(it, pattern, needs);
    Optional<Since> byRule = watched.flatMap(event -> watching(readsIt).map(event::and));
    Optional<Since> shown = declarations.since(it -> it.shown().contains(path));
    if (watched.isPresent() || ALWAYS.contains(pattern.kind())) {
      needs.add(
          Since.earliest(Stream.concat(byRule.stream(), shown.stream())),
          "%s.%s was not recorded. Add to the installed rules: show %s"
              .formatted(pattern.type(), path, path));
    }
    boolean isHashed = file.hashing().hidesField(path);
    if (isHashed || !declarations.isEmpty()) {
      needs.add(
          declarations.since(it -> it.hashing().hidesField(path) == isHashed),
          "this file hashes "
              + path
              + ", and the installed rules do not. Install its `hash field`");
    }
  }

  private void addKind(String kind, RuleSet file, Needs needs) {
    Set<CapturePlan.Kind> meant = declarationsOf(kind, file);
    if (!meant.isEmpty() || !declarations.isEmpty()) {
      needs.add(
          declarations.since(it -> declarationsOf(kind, it).equals(meant)),
          meant.isEmpty()
              ? "the installed rules declare the kind "
                  + kind
                  + ". Copy that `actor` into this file"
              : "agents did not know the kind %s as this file declares it. Install its `actor %s`"
                  .formatted(kind, kind));
    }
  }

  private static Set<CapturePlan.Kind> declarationsOf(String kind, RuleSet rules) {
    return rules.kinds().stream().filter(it -> it.name().equals(kind)).collect(Collectors.toSet());
  }

  /** Since when each event that fits a pattern has been one that an installed rule names. */
  private Optional<Since> watched(Pattern pattern, Needs needs) {
    Optional<Since> byCatalog = needs.catalogIsWhole ? watchedByCatalog(pattern) : Optional.empty();
    return Since.earliest(
        Stream.concat(watching(it -> includes(it, pattern)).stream(), byCatalog.stream()));
  }

  /** The catalog has each kind of actor that has had such an event, and with which classes. */
  private Optional<Since> watchedByCatalog(Pattern pattern) {
    String kind = pattern.actor().kind();
    if (kind != null && !declarationsOf(kind, declarations.now()).isEmpty()) {
      return Optional.empty();
    }
    List<Optional<Since>> each =
        ofType(pattern)
            .filter(
                seen ->
                    seen.event() == pattern.kind() && (kind == null || kind.equals(seen.kind())))
            .map(seen -> watching(it -> includes(it, seen)))
            .toList();
    return each.contains(Optional.<Since>empty())
        ? Optional.empty()
        : each.stream().flatMap(Optional::stream).reduce(Since::and);
  }

  private boolean hasAllClasses(Pattern watch, Pattern pattern, Needs needs) {
    String type = watch.type();
    return type != null
        && (type.equals(pattern.type())
            || (needs.catalogIsWhole
                && ofType(pattern).findAny().isPresent()
                && ofType(pattern).allMatch(seen -> seen.isA(type))));
  }

  private Stream<Sighting> ofType(Pattern pattern) {
    String type = pattern.type();
    return type == null ? Stream.empty() : catalog.stream().filter(it -> it.isA(type));
  }

  private Optional<Since> watching(Predicate<Pattern> test) {
    return Since.earliest(watches.stream().filter(it -> test.test(it.pattern)).map(Watch::since));
  }

  private static boolean includes(Pattern watch, Pattern other) {
    return watch.kind() == other.kind()
        && Objects.equals(watch.type(), other.type())
        && fitsKind(watch, other.actor().kind());
  }

  private static boolean includes(Pattern watch, Sighting seen) {
    return watch.kind() == seen.event()
        && watch.type() != null
        && seen.isA(watch.type())
        && fitsKind(watch, seen.kind());
  }

  private static boolean fitsKind(Pattern watch, @Nullable String kind) {
    return watch.actor().kind() == null || watch.actor().kind().equals(kind);
  }
}
