package io.causeline.rules;

import io.causeline.rules.RuleException.Problem;
import io.causeline.rules.classes.ClassIndex;
import io.causeline.rules.classes.Fields;
import io.causeline.rules.classes.Fields.Reach;
import io.causeline.rules.classes.Holds;
import io.causeline.rules.classes.Kinds;
import io.causeline.rules.classes.MessageTypes;
import io.causeline.rules.classes.Spelling;
import io.causeline.rules.syntax.RulesParser;
import io.causeline.rules.syntax.RulesParser.ActorContext;
import io.causeline.rules.syntax.RulesParser.FieldContext;
import io.causeline.rules.syntax.RulesParser.FieldPathContext;
import io.causeline.rules.syntax.RulesParser.FileContext;
import io.causeline.rules.syntax.RulesParser.KindDeclarationContext;
import io.causeline.rules.syntax.RulesParser.MessageContext;
import io.causeline.rules.syntax.RulesParser.NegatedContext;
import io.causeline.rules.syntax.RulesParser.PatternContext;
import io.causeline.rules.syntax.RulesParser.RuleBlockContext;
import io.causeline.rules.syntax.RulesParser.SumContext;
import io.causeline.wire.EventKind;
import io.causeline.wire.TypeNames;
import io.github.classgraph.ClassInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.tree.ParseTree;
import org.antlr.v4.runtime.tree.Trees;

/**
 * Checks a rule file against the application's own classes. It refuses a pattern that could never
 * match, because such a pattern makes every negated clause hold and every other one fail.
 */
public final class ClasspathCheck {
  private final Source source;
  private final ClassIndex classes;
  private final Fields fields;
  private final MessageTypes messages;
  private final List<Problem> warnings = new ArrayList<>();

  private ClasspathCheck(Source source, ClassIndex classes) {
    this.source = source;
    this.classes = classes;
    fields = new Fields(classes);
    messages = new MessageTypes(classes);
  }

  /**
   * Returns what may be wrong, and throws what certainly is.
   *
   * @param classpath jars and folders, as {@code java -cp} takes them
   */
  public static List<Problem> check(String fileName, String text, String classpath)
      throws RuleException {
    try (ClassIndex classes = new ClassIndex(classpath)) {
      if (classes.simpleNames().isEmpty()) {
        throw new RuleException(fileName, 1, 1, "there are no classes in " + classpath);
      }
      return check(fileName, text, classes);
    }
  }

  static List<Problem> check(String fileName, String text, ClassIndex classes)
      throws RuleException {
    Source source = new Source(fileName, text);
    FileContext file = source.parse();
    ClasspathCheck check = new ClasspathCheck(source, classes);
    check.kinds(file);
    file.show().forEach(show -> show.fieldPath().forEach(check::shown));
    file.ruleBlock().forEach(check::rule);
    source.failOnProblems();
    return check.warnings;
  }

  private void kinds(FileContext file) {
    Set<String> seen = new HashSet<>();
    for (KindDeclarationContext declaration : file.kindDeclaration()) {
      seen.add(Literals.text(declaration.kind().getText()));
      if (declaration.by.getText().equals("class")) {
        String written = declaration.getChild(declaration.getChildCount() - 1).getText();
        requireClass(declaration, PatternCompiler.typeName(Literals.text(written)));
      }
    }
    Kinds kinds = new Kinds(classes);
    for (ParseTree node : Trees.findAllRuleNodes(file, RulesParser.RULE_actor)) {
      ActorContext actor = (ActorContext) node;
      if (actor.kind() == null || !seen.add(actor.kind().getText())) {
        continue;
      }
      String kind = Literals.text(actor.kind().getText());
      boolean quoted = actor.kind().STRING() != null;
      Optional<String> obstacle =
          quoted && seen.contains(kind) ? Optional.empty() : kinds.obstacle(kind);
      if (obstacle.isPresent()) {
        boolean unknown = !classes.simpleNames().contains(kind);
        String cause = obstacle.get() + (unknown ? Spelling.hint(kind, kinds.candidates()) : "");
        if (quoted) {
          warn(actor, cause);
        } else {
          source.problem(actor, cause + " (if it is an entity type made at run time, quote it)");
        }
      }
    }
  }

  private void shown(FieldPathContext field) {
    Reach reach = fields.readAnywhere(parts(field));
    if (reach.holds() == null) {
      source.problem(field, reach.obstacle());
    }
    warnOfMethods(field);
  }

  private void warnOfMethods(FieldPathContext field) {
    List<String> methods = fields.takeMethodsToAllow();
    if (!methods.isEmpty()) {
      warn(
          field,
          "'%s' may do more than return a field, and is then unreadable unless the agent has the option methods=%s"
              .formatted(field.getText(), String.join("+", methods)));
    }
  }

  /** What the variables of {@code when} hold is known to the clauses too. */
  private void rule(RuleBlockContext rule) {
    Map<String, Holds> ofTrigger = new HashMap<>();
    for (ParseTree pattern :
        Trees.findAllRuleNodes(RuleBlockCompiler.trigger(rule), RulesParser.RULE_pattern)) {
      pattern((PatternContext) pattern, Map.of())
          .forEach((variable, holds) -> ofTrigger.merge(variable, holds, Holds::or));
    }
    for (ParseTree part : rule.children) {
      if (part != RuleBlockCompiler.trigger(rule)) {
        Trees.findAllRuleNodes(part, RulesParser.RULE_pattern)
            .forEach(pattern -> pattern((PatternContext) pattern, ofTrigger));
      }
    }
  }

  private Map<String, Holds> pattern(PatternContext pattern, Map<String, Holds> earlier) {
    Map<String, Holds> variables = new HashMap<>(earlier);
    if (pattern.message() != null) {
      List<ClassInfo> instances = instances(pattern.message(), PatternCompiler.kind(pattern.verb));
      for (FieldContext field : pattern.message().field()) {
        if (isOfAnotherVersion(field.fieldPath(), pattern, instances)) {
          warn(
              field,
              "these classes lack '"
                  + field.fieldPath().getText()
                  + "', so this alternative serves only another version of them");
          continue;
        }
        Holds holds = field(field.fieldPath(), instances).holds();
        if (holds != null && field.term().name() != null) {
          variables.put(field.term().getText(), holds);
        } else if (holds != null) {
          literal(field.term(), field.fieldPath().getText(), holds);
        }
      }
    }
    for (ParseTree node : Trees.findAllRuleNodes(pattern, RulesParser.RULE_negated)) {
      NegatedContext test = (NegatedContext) node;
      if (test.operator != null && test.operator.getText().matches("[=!]=")) {
        comparison(test.sum(0), test.sum(1), variables);
        comparison(test.sum(1), test.sum(0), variables);
      }
    }
    return variables;
  }

  /** In a rolling deploy, a renamed field is written in two alternatives. One version has each. */
  private boolean isOfAnotherVersion(
      FieldPathContext field, PatternContext pattern, List<ClassInfo> instances) {
    Predicate<FieldPathContext> exists =
        path -> instances.stream().anyMatch(type -> fields.read(type, parts(path)).holds() != null);
    return field.segment().size() == 1
        && !exists.test(field)
        && pattern.getParent().getRuleContexts(PatternContext.class).stream()
            .map(PatternContext::message)
            .filter(
                other ->
                    other != null
                        && other.type().getText().equals(pattern.message().type().getText()))
            .filter(other -> other.field().size() == pattern.message().field().size())
            .anyMatch(
                other -> other.field().stream().map(FieldContext::fieldPath).allMatch(exists));
  }

  private void comparison(SumContext variable, SumContext other, Map<String, Holds> variables) {
    Holds holds = variables.get(variable.getText());
    if (holds != null
        && other.getStart() == other.getStop()
        && other.product(0).signed(0).literal() != null) {
      literal(other, variable.getText(), holds);
    }
  }

  private void literal(ParserRuleContext literal, String holder, Holds holds) {
    String written = literal.getText();
    if (!holds.admits().test(Literals.value(written))) {
      String hint = Spelling.hint(Literals.text(written), holds.constants());
      source.problem(
          literal, "'" + holder + "' never equals " + written + ": it is " + holds.what() + hint);
    }
  }

  private List<ClassInfo> instances(MessageContext message, EventKind event) {
    String type = PatternCompiler.typeName(message.type().getText());
    requireClass(message, type);
    boolean ofJdk = ClassIndex.inJdk("java.lang." + type) != null && messages.isNotOwn(type);
    List<ClassInfo> instances = ofJdk ? List.of() : classes.instancesOf(type);
    if (!instances.isEmpty()) {
      messages.obstacle(type, event).ifPresent(cause -> source.problem(message, cause));
      if (event != EventKind.PERSIST && messages.isInternal(type)) {
        String found = PatternCompiler.typeName(instances.get(0).getName());
        warn(message, "'" + type + "' is no class of the application's; it matches " + found);
      }
    }
    return instances;
  }

  private Reach field(FieldPathContext field, List<ClassInfo> instances) {
    var unusedOfOtherPaths = fields.takeMethodsToAllow();
    List<Reach> reaches = instances.stream().map(type -> fields.read(type, parts(field))).toList();
    warnOfMethods(field);
    Reach any = Reach.ofAny(reaches);
    if (any.holds() == null) {
      source.problem(field, any.obstacle());
      return any;
    }
    for (int i = 0; i < reaches.size(); i++) {
      if (reaches.get(i).holds() == null) {
        String cause = " matches too, and would be unchecked: " + reaches.get(i).obstacle();
        warn(field, instances.get(i).getName() + cause);
        break;
      }
    }
    return any;
  }

  /** Each {@code []} is a part of its own. */
  private static List<String> parts(FieldPathContext field) {
    return field.segment().stream()
        .flatMap(it -> Stream.of(it.getText().split("(?=\\[)")))
        .toList();
  }

  private void requireClass(ParserRuleContext at, String type) {
    // Classic actors send plain strings and numbers, and Object names every message.
    boolean inJdk = ClassIndex.inJdk(type.contains(".") ? type : "java.lang." + type) != null;
    if (classes.named(type).isEmpty() && !inJdk) {
      String simple = TypeNames.simpleName(type);
      List<ClassInfo> elsewhere = classes.named(simple);
      String hint =
          elsewhere.isEmpty()
              ? Spelling.hint(simple, classes.simpleNames())
              : "; did you mean '" + PatternCompiler.typeName(elsewhere.get(0).getName()) + "'?";
      source.problem(at, "no class is named '" + type + "'" + hint);
    }
  }

  private void warn(ParserRuleContext at, String cause) {
    warnings.add(source.locate(at.getStart(), cause));
  }
}
