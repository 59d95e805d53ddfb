package io.causeline.engine.trial;

import io.causeline.engine.host.Naming;
import io.causeline.engine.plan.Answer;
import io.causeline.rules.Explanation;
import io.causeline.rules.Pattern;
import io.causeline.rules.Rule;
import io.causeline.rules.RuleSet;
import io.causeline.wire.EventKind;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Role;
import io.causeline.wire.Shape;
import io.causeline.wire.Sighting;
import io.causeline.wire.TypeNames;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives old records the names of the rules that are tried. A record has its class's simple name,
 * and the catalog has that class's package and supertypes.
 */
final class TriedNames implements Naming {
  private final Recorded recorded;
  private final Set<String> types = new TreeSet<>();
  private final Set<String> kinds = new TreeSet<>();
  private final List<Pattern> unwatched;
  private final Set<String> soughtAgain = ConcurrentHashMap.newKeySet();
  private volatile Map<String, List<Sighting>> bySimpleName = Map.of();
  private volatile Set<String> ownClasses = Set.of();
  private final Set<String> met = ConcurrentHashMap.newKeySet();
  private final Set<Pattern> metWithoutKind = ConcurrentHashMap.newKeySet();

  TriedNames(Recorded recorded, List<Recorded.Fit> fits) {
    this.recorded = recorded;
    unwatched = fits.stream().flatMap(fit -> fit.unwatched().stream()).toList();
    for (Pattern pattern : fits.stream().flatMap(it -> it.rule().patterns().stream()).toList()) {
      Optional.ofNullable(pattern.type()).ifPresent(types::add);
      Optional.ofNullable(pattern.actor().kind()).ifPresent(kinds::add);
    }
    indexCatalog();
  }

  private void indexCatalog() {
    List<Sighting> messages =
        recorded.catalog().stream()
            .filter(it -> !it.type().isEmpty() && it.event() != EventKind.FAIL)
            .toList();
    bySimpleName =
        messages.stream().collect(Collectors.groupingBy(it -> TypeNames.simpleName(it.type())));
    ownClasses =
        messages.stream()
            .map(Sighting::type)
            .filter(type -> !TypeNames.isFrameworks(type))
            .collect(Collectors.toSet());
  }

  /** An actor whose set-up has yet to show its class may turn out to be of any kind. */
  @Override
  public Role of(Role role) {
    met.addAll(role.provisional() ? List.of() : role.kinds());
    return role.provisional() && role.nature() != Role.Nature.ENTITY
        ? role.mayBecome(Stream.concat(role.kinds().stream(), kinds.stream()).distinct().toList())
        : role;
  }

  @Override
  public @Nullable Shape of(Role role, @Nullable Shape shape, RecordKind kind) {
    EventKind event = shape != null && shape.standsFor() != null ? shape.standsFor() : kind.event();
    Shape named =
        shape == null || event == null || event == EventKind.FAIL || !isOfAClass(shape)
            ? shape
            : withTypes(role, shape, event);
    if (role.lacksKind() && !role.provisional()) {
      unwatched.stream()
          .filter(it -> it.kind() == event && it.actor().kind() != null)
          .filter(it -> it.type() == null || (named != null && isSpelt(it.type(), named)))
          .forEach(metWithoutKind::add);
    }
    return named;
  }

  /** The others are built in, or say why an event is not recorded. */
  private static boolean isOfAClass(Shape shape) {
    return !shape.name().startsWith("(") && !shape.name().contains(" ");
  }

  private Shape withTypes(Role role, Shape shape, EventKind event) {
    met.add(shape.name());
    met.addAll(shape.types());
    List<Sighting> classes = classesOf(role, shape, event);
    List<String> all = new ArrayList<>(shape.types());
    for (String type : types) {
      // An agent lists all the installed names that fit an event, if it lists any.
      boolean agentHasSaid =
          isSpelt(type, shape)
              || (shape.types().stream().anyMatch(it -> !it.equals(Shape.NO_COLLECTIONS))
                  && recorded
                      .naming(type)
                      .filter(it -> it.version() <= shape.planVersion())
                      .isPresent());
      Answer fits = agentHasSaid ? Answer.NO : fits(type, role, shape, classes);
      if (fits != Answer.NO) {
        all.add(fits == Answer.YES ? type : Shape.inDoubt(type));
      }
    }
    return new Shape(
        shape.name(),
        List.copyOf(all),
        shape.fields(),
        shape.planVersion(),
        shape.standsFor(),
        shape.source(),
        shape.mark());
  }

  private static boolean isSpelt(String type, Shape shape) {
    return Stream.of(type, Shape.inDoubt(type), Shape.ofCase(type), Shape.unrecorded(type))
        .anyMatch(shape.types()::contains);
  }

  /** Of several classes with one name, an actor's kind often has had only one. */
  private List<Sighting> classesOf(Role role, Shape shape, EventKind event) {
    if (!bySimpleName.containsKey(shape.name())) {
      seekAgain(shape.name());
    }
    List<Sighting> all = bySimpleName.getOrDefault(shape.name(), List.of());
    List<Sighting> own =
        all.stream().filter(it -> it.event() == event && it.kind().equals(role.kind())).toList();
    return own.isEmpty() || role.provisional() ? all : own;
  }

  /** The class may have come since the trial began. */
  private synchronized void seekAgain(String name) {
    if (soughtAgain.add(name)) {
      recorded.readCatalogAgain();
      indexCatalog();
    }
  }

  private Answer fits(String type, Role role, Shape shape, List<Sighting> classes) {
    if (classes.isEmpty()) {
      boolean mayFit = TypeNames.simpleName(type).equals(shape.name()) || isSupertype(type);
      return type.equals(shape.name()) ? Answer.YES : mayFit ? Answer.UNKNOWN : Answer.NO;
    }
    long fitting = classes.stream().filter(it -> means(type, it, role)).count();
    return fitting == 0 ? Answer.NO : fitting == classes.size() ? Answer.YES : Answer.UNKNOWN;
  }

  private boolean isSupertype(String type) {
    return type.equals("Object")
        || recorded.catalog().stream()
            .anyMatch(it -> it.isA(type) && !TypeNames.matches(type, it.type()));
  }

  private boolean means(String type, Sighting seen, Role role) {
    boolean isTraffic = role.isFrameworks() && TypeNames.isFrameworksTraffic(seen.type());
    return Stream.concat(Stream.of(seen.type(), "java.lang.Object"), seen.supertypes().stream())
        .filter(name -> !(isTraffic && TypeNames.isPlatforms(name)))
        .anyMatch(name -> TypeNames.matches(type, name, ownClasses));
  }

  /** What the records that have been read leave unknown of a rule's names. */
  List<String> lacks(Rule rule, RuleSet file) {
    Set<String> lacks = new LinkedHashSet<>();
    Set<String> found = recorded.installed.testimony().foundNames();
    for (Pattern pattern : rule.patterns()) {
      String type = pattern.type();
      if (type != null
          && !met.contains(type)
          && !(found.contains(type) && recorded.isNamed(pattern))
          && recorded.catalog().stream().noneMatch(it -> it.isA(type))) {
        lacks.add("no agent has seen a message " + type);
      }
      if (metWithoutKind.contains(pattern)) {
        lacks.add(
            "an actor of unknown kind may have had `%s`. Install this rule as a shadow rule"
                .formatted(Explanation.pattern(pattern)));
      }
    }
    Map<String, Set<String>> needed = file.capturePlan(1).namesNeeded();
    for (String kind : rule.kinds()) {
      if (file.kinds().stream().anyMatch(it -> it.name().equals(kind))) {
        // One that is declared only by names or paths needs none.
        Set<String> classes = needed.getOrDefault(kind, Set.of());
        classes.stream()
            .filter(name -> !found.contains(name) && !(classes.size() == 1 && met.contains(kind)))
            .filter(name -> recorded.catalog().stream().noneMatch(it -> it.isOfActorClass(name)))
            .forEach(name -> lacks.add("no agent has seen an actor of the class " + name));
      } else if (!met.contains(kind)
          && !found.contains(kind)
          && recorded.catalog().stream().noneMatch(it -> it.kind().equals(kind))) {
        lacks.add("no agent has seen an actor of the kind " + kind);
      }
    }
    return List.copyOf(lacks);
  }
}
