package io.causeline.rules;

import io.causeline.rules.RuleException.Problem;
import io.causeline.rules.syntax.RulesParser;
import io.causeline.rules.syntax.RulesParser.ActorContext;
import io.causeline.rules.syntax.RulesParser.FieldPathContext;
import io.causeline.rules.syntax.RulesParser.FileContext;
import io.causeline.rules.syntax.RulesParser.KindDeclarationContext;
import io.causeline.rules.syntax.RulesParser.MessageContext;
import io.causeline.wire.TypeNames;
import io.github.classgraph.ClassInfo;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.tree.ParseTree;
import org.antlr.v4.runtime.tree.Trees;

/** Checks the classes and fields that a rule file names against the application's own classes. */
public final class ClasspathCheck {
  private final Source source;
  private final ClassIndex classes;
  private final List<Problem> warnings = new ArrayList<>();

  private ClasspathCheck(Source source, ClassIndex classes) {
    this.source = source;
    this.classes = classes;
  }

  /**
   * Returns what may be wrong, and throws what certainly is.
   *
   * @param classpath jars and folders, as {@code java -cp} takes them
   */
  public static List<Problem> check(String fileName, String text, String classpath)
      throws RuleException {
    Source source = new Source(fileName, text);
    FileContext file = source.parse();
    try (ClassIndex classes = new ClassIndex(classpath)) {
      if (classes.simpleNames().isEmpty()) {
        throw new RuleException(fileName, 1, 1, "there are no classes in " + classpath);
      }
      ClasspathCheck check = new ClasspathCheck(source, classes);
      check.kinds(file);
      for (ParseTree message : Trees.findAllRuleNodes(file, RulesParser.RULE_message)) {
        check.message((MessageContext) message);
      }
      source.failOnProblems();
      return check.warnings;
    }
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
    for (ParseTree node : Trees.findAllRuleNodes(file, RulesParser.RULE_actor)) {
      ActorContext actor = (ActorContext) node;
      String kind = actor.kind() == null ? null : Literals.text(actor.kind().getText());
      if (kind != null && seen.add(kind) && !classes.simpleNames().contains(kind)) {
        String hint = Spelling.hint(kind, classes.simpleNames());
        warn(actor, "no class is named '" + kind + "', so it must be an entity type" + hint);
      }
    }
  }

  private void message(MessageContext message) {
    String type = PatternCompiler.typeName(message.type().getText());
    requireClass(message, type);
    List<ClassInfo> instances = classes.instancesOf(type);
    if (!instances.isEmpty()) {
      message.field().forEach(field -> field(field.fieldPath(), instances));
    }
  }

  private void field(FieldPathContext field, List<ClassInfo> instances) {
    List<String> path = field.segment().stream().map(ParseTree::getText).toList();
    List<ClassInfo> lacking =
        instances.stream().filter(type -> classes.obstacle(type, path).isPresent()).toList();
    if (lacking.isEmpty()) {
      return;
    }
    String cause = classes.obstacle(lacking.get(0), path).orElseThrow();
    if (lacking.size() == instances.size()) {
      source.problem(field, cause);
    } else {
      warn(field, lacking.get(0).getName() + " matches too, and would be unchecked: " + cause);
    }
  }

  private void requireClass(ParserRuleContext at, String type) {
    if (classes.named(type).isEmpty() && !inJavaLang(type)) {
      String simple = TypeNames.simpleName(type);
      List<ClassInfo> elsewhere = classes.named(simple);
      String hint =
          elsewhere.isEmpty()
              ? Spelling.hint(simple, classes.simpleNames())
              : "; did you mean '" + PatternCompiler.typeName(elsewhere.get(0).getName()) + "'?";
      source.problem(at, "no class is named '" + type + "'" + hint);
    }
  }

  /** Classic actors send plain strings and numbers, and {@code Object} names every message. */
  private static boolean inJavaLang(String type) {
    String name = type.contains(".") ? type : "java.lang." + type;
    return Class.forName(Object.class.getModule(), name) != null;
  }

  private void warn(ParserRuleContext at, String cause) {
    warnings.add(source.locate(at.getStart(), cause));
  }
}
