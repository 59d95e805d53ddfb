package io.causeline.rules;

import io.causeline.rules.RuleException.Problem;
import io.causeline.rules.classes.Spelling;
import io.causeline.rules.syntax.RulesParser;
import io.causeline.rules.syntax.RulesParser.ActorContext;
import io.causeline.rules.syntax.RulesParser.ClauseContext;
import io.causeline.rules.syntax.RulesParser.FieldPathContext;
import io.causeline.rules.syntax.RulesParser.FileContext;
import io.causeline.rules.syntax.RulesParser.KindDeclarationContext;
import io.causeline.rules.syntax.RulesParser.NeverContext;
import io.causeline.rules.syntax.RulesParser.PatternContext;
import io.causeline.rules.syntax.RulesParser.ThenContext;
import io.causeline.wire.CapturePlan;
import io.causeline.wire.EventKind;
import io.causeline.wire.FieldNames;
import io.causeline.wire.Sighting;
import io.causeline.wire.TypeNames;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.tree.Trees;
import org.jspecify.annotations.Nullable;

/**
 * Checks a rule file against the names that agents have seen. A name that is absent may only be
 * rare or new, so nothing here is certain. Of a forbidden event, which should be absent, only a
 * name that resembles a known one is doubted, or one for which no agent found a class.
 */
public final class CatalogCheck {
  private final Source source;
  private final List<Sighting> messages;
  private final List<Sighting> catalog;
  private final Set<String> kinds = new TreeSet<>();
  private final Set<String> declared = new HashSet<>();
  private final Set<String> types = new TreeSet<>();
  private final Map<String, Problem> doubts = new LinkedHashMap<>();

  /** Null before the agents have run the file, and so looked for its classes. */
  private final @Nullable List<String> classNames;

  private CatalogCheck(Source source, List<Sighting> catalog, @Nullable List<String> classNames) {
    this.classNames = classNames;
    this.source = source;
    this.catalog = catalog;
    messages =
        catalog.stream()
            .filter(it -> it.event() != EventKind.FAIL && !it.type().isEmpty())
            .toList();
    catalog.forEach(seen -> kinds.add(seen.kind()));
    for (Sighting seen : messages) {
      types.add(TypeNames.simpleName(seen.type()));
      seen.supertypes().stream()
          .filter(name -> !name.matches("(java|scala)\\..*"))
          .forEach(name -> types.add(TypeNames.simpleName(name)));
    }
    kinds.remove("");
    types.remove("");
  }

  /** Returns each doubt once. An empty catalog gives none. */
  public static List<Problem> check(String fileName, String text, List<Sighting> catalog)
      throws RuleException {
    return check(fileName, text, catalog, null);
  }

  /**
   * The same for a file that the agents have run, so that they know its declared kinds too. Then an
   * empty catalog lacks every name.
   */
  public static List<Problem> checkAfterRun(
      String fileName, String text, List<Sighting> catalog, List<String> classNames)
      throws RuleException {
    return check(fileName, text, catalog, classNames);
  }

  private static List<Problem> check(
      String fileName, String text, List<Sighting> catalog, @Nullable List<String> classNames)
      throws RuleException {
    boolean hasRun = classNames != null;
    if (catalog.isEmpty() && !hasRun) {
      return List.of();
    }
    Source source = new Source(fileName, text);
    FileContext file = source.parse();
    CatalogCheck check = new CatalogCheck(source, catalog, classNames);
    file.kindDeclaration().forEach(kind -> check.declaration(kind, hasRun));
    file.show()
        .forEach(
            show -> show.fieldPath().forEach(path -> check.field(path, "no message has", catalog)));
    Trees.findAllRuleNodes(file, RulesParser.RULE_actor)
        .forEach(actor -> check.actor((ActorContext) actor));
    Trees.findAllRuleNodes(file, RulesParser.RULE_pattern)
        .forEach(pattern -> check.pattern((PatternContext) pattern));
    return check.doubts.values().stream()
        .sorted(Comparator.comparingInt(Problem::line).thenComparingInt(Problem::column))
        .toList();
  }

  /** The catalog has no actor's name or path, so before a run only a class can be doubted. */
  private void declaration(KindDeclarationContext syntax, boolean hasRun) {
    CapturePlan.Kind kind = RuleCompiler.kind(syntax);
    declared.add(kind.name());
    boolean byClass = kind.by() == CapturePlan.By.CLASS;
    // The kind itself may have been seen under an earlier declaration.
    boolean fitted =
        byClass
            ? catalog.stream().anyMatch(it -> it.isOfActorClass(kind.pattern()))
            : kinds.contains(kind.name());
    String hint = byClass && !fitted ? hint(kind.pattern(), actorClasses()) : "";
    if (!fitted && (hasRun || !hint.isEmpty())) {
      doubt(syntax, "no agent has seen an actor that fits the kind '" + kind.name() + "'" + hint);
    }
  }

  private Set<String> actorClasses() {
    Set<String> names = new TreeSet<>();
    for (Sighting seen : catalog) {
      names.add(TypeNames.simpleName(seen.kindClass()));
      if (seen.type().isEmpty()) {
        seen.supertypes().stream()
            .filter(name -> !TypeNames.isFrameworks(name))
            .forEach(name -> names.add(TypeNames.simpleName(name)));
      }
    }
    names.remove("");
    return names;
  }

  private static String hint(String written, Set<String> simpleNames) {
    String simple = TypeNames.simpleName(written);
    return simpleNames.contains(simple)
        ? "; did you mean '" + simple + "'?"
        : Spelling.hint(simple, simpleNames);
  }

  private void actor(ActorContext actor) {
    String kind = kindOf(actor);
    if (kind != null && !declared.contains(kind) && !kinds.contains(kind)) {
      doubt(
          actor,
          "no agent has seen an actor of the kind '" + kind + "'" + Spelling.hint(kind, kinds));
    }
  }

  private void pattern(PatternContext pattern) {
    if (pattern.message() == null) {
      return;
    }
    String type = PatternCompiler.typeName(pattern.message().type().getText());
    List<Sighting> seen = messages.stream().filter(it -> it.isA(type)).toList();
    if (seen.isEmpty()) {
      String hint = hint(type, types);
      if (!hint.isEmpty() || !isForbidden(pattern)) {
        doubt(pattern.message(), "no agent has seen a message '" + type + "'" + hint);
      } else if (classNames != null && !classNames.contains(type)) {
        doubt(
            pattern.message(),
            "no agent has found a class '"
                + type
                + "'; if it is the framework's, write its package");
      }
      return;
    }
    pattern
        .message()
        .field()
        .forEach(field -> field(field.fieldPath(), "'" + type + "' does not have", seen));
    if (!isForbidden(pattern)) {
      event(pattern, type, seen);
    }
  }

  /** Each name may be right, and this kind of actor still never do this with this message. */
  private void event(PatternContext pattern, String type, List<Sighting> seen) {
    String kind = pattern.actor() == null ? null : kindOf(pattern.actor());
    EventKind event = PatternCompiler.kind(pattern.verb);
    boolean anyKind = kind == null || declared.contains(kind) || !kinds.contains(kind);
    List<Sighting> fitting =
        seen.stream()
            .filter(it -> it.event() == event && (anyKind || it.kind().equals(kind)))
            .toList();
    String written = Explanation.pattern(event, kind == null ? "" : kind, type);
    if (!fitting.isEmpty() && fitting.stream().noneMatch(this::mayBeInScope)) {
      String elsewhere =
          fitting.stream()
              .flatMap(it -> it.services().stream())
              .distinct()
              .limit(3)
              .collect(Collectors.joining("', '"));
      doubt(
          pattern,
          "'%s' was seen only in '%s', to which this file does not apply"
              .formatted(written, elsewhere));
    } else if (fitting.isEmpty()) {
      String others =
          seen.stream()
              .sorted(Comparator.comparing(it -> it.event() != event))
              .map(it -> "'" + Explanation.pattern(it.event(), it.kind(), type) + "'")
              .distinct()
              .limit(3)
              .collect(Collectors.joining(", "));
      doubt(pattern, "no agent has seen '" + written + "', only " + others);
    }
  }

  private boolean mayBeInScope(Sighting seen) {
    return seen.services().isEmpty()
        || seen.services().stream().anyMatch(source.services()::include);
  }

  /** A method is not in the catalog, and a field may hold a subclass with more fields. */
  private void field(FieldPathContext field, String lacks, List<Sighting> seen) {
    // Nor does it list the fields of a collection's elements.
    String path = field.getText().replaceFirst("\\[.*", "");
    String first = field.segment(0).getText().replaceFirst("\\[.*", "");
    Set<String> known = new TreeSet<>();
    seen.forEach(it -> it.fields().forEach(own -> known.add(own.path())));
    Set<String> loose = known.stream().map(FieldNames::loosely).collect(Collectors.toSet());
    // Only protobuf's generated fields go by other spellings, and its oneofs hide their members.
    boolean protobuf =
        seen.stream()
            .flatMap(it -> it.supertypes().stream())
            .anyMatch(name -> name.matches("scalapb\\..*|.*\\.protobuf.*"));
    if (path.contains("(")
        || known.contains(path)
        || (protobuf && loose.contains(FieldNames.loosely(path)))) {
      return;
    }
    String hint = Spelling.hint(path, known);
    if (hint.isEmpty() && (protobuf || known.contains(first))) {
      return;
    }
    if (hint.isEmpty() && known.size() <= 8) {
      hint = known.isEmpty() ? "" : "; the fields are " + String.join(", ", known);
    }
    doubt(field, lacks + " the field '" + path + "'" + hint);
  }

  private static @Nullable String kindOf(ActorContext actor) {
    return actor.kind() == null ? null : Literals.text(actor.kind().getText());
  }

  private static boolean isForbidden(PatternContext pattern) {
    ParserRuleContext part = pattern.getParent().getParent();
    return (part instanceof ThenContext ? part.getParent() : part) instanceof NeverContext
        || (part instanceof ClauseContext clause && clause.negation != null);
  }

  private void doubt(ParserRuleContext at, String cause) {
    doubts.putIfAbsent(cause, source.locate(at.getStart(), cause));
  }
}
