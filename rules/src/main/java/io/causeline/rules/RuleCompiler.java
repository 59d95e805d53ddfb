package io.causeline.rules;

import io.causeline.rules.classes.Spelling;
import io.causeline.rules.syntax.RulesParser.FieldPathContext;
import io.causeline.rules.syntax.RulesParser.FileContext;
import io.causeline.rules.syntax.RulesParser.HashingContext;
import io.causeline.rules.syntax.RulesParser.KindContext;
import io.causeline.rules.syntax.RulesParser.KindDeclarationContext;
import io.causeline.rules.syntax.RulesParser.RuleBlockContext;
import io.causeline.wire.CapturePlan;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Turns a rule file into a {@link RuleSet}. Declarations hold for the whole file. */
public final class RuleCompiler {
  final Source source;
  final FileContext file;
  private final List<CapturePlan.Kind> kinds;
  private final List<FieldPathContext> hashedFields = new ArrayList<>();
  private final List<KindContext> hashedKinds = new ArrayList<>();

  RuleCompiler(Source source) throws RuleException {
    this.source = source;
    this.file = source.parse();
    kinds =
        source.atMost(Limits.RULES, "actor kinds", file.kindDeclaration()).stream()
            .map(RuleCompiler::kind)
            .toList();
    for (HashingContext declaration : file.hashing()) {
      hashedFields.addAll(declaration.fieldPath());
      hashedKinds.addAll(declaration.kind());
    }
  }

  public static RuleSet compile(Path file) throws RuleException {
    return compile(file.toString(), SourceText.read(file));
  }

  /** Compiles {@code text}; {@code fileName} is only for messages. */
  public static RuleSet compile(String fileName, String text) throws RuleException {
    RuleCompiler compiler = new RuleCompiler(new Source(fileName, text));
    return compiler.compileUnder(compiler.ownHashing());
  }

  /** The same for a file that other files' hashes bind. Its rules may have their names. */
  public static RuleSet compileBeside(Hashing others, String fileName, String text)
      throws RuleException {
    RuleCompiler compiler = new RuleCompiler(new Source(fileName, text));
    return compiler.compileUnder(compiler.ownHashing().with(List.of(others)));
  }

  Hashing ownHashing() {
    return new Hashing(
        paths("hashed fields", hashedFields),
        source.atMost(Limits.RULES, "hashed kinds", hashedKinds).stream()
            .map(kind -> Literals.text(kind.getText()))
            .distinct()
            .toList(),
        kinds.stream().map(CapturePlan.Kind::name).toList());
  }

  /** {@code hashing} has at least the file's own declarations. */
  RuleSet compileUnder(Hashing hashing) throws RuleException {
    List<String> shown =
        paths(
            "shown fields",
            file.show().stream().flatMap(show -> show.fieldPath().stream()).toList());
    RuleSet rules = new RuleSet(shown, kinds, hashing, rules(hashing));
    source.failOnProblems();
    refuseMisspeltHashing(rules);
    source.failOnProblems();
    return rules;
  }

  private List<String> paths(String what, List<FieldPathContext> paths) {
    return source.atMost(Limits.FIELDS, what, paths).stream()
        .map(path -> PatternCompiler.path(source, path))
        .distinct()
        .toList();
  }

  static CapturePlan.Kind kind(KindDeclarationContext syntax) {
    String pattern = Literals.text(syntax.getChild(syntax.getChildCount() - 1).getText());
    CapturePlan.By by = CapturePlan.By.valueOf(syntax.by.getText().toUpperCase(Locale.ROOT));
    return new CapturePlan.Kind(
        Literals.text(syntax.kind().getText()),
        by,
        by == CapturePlan.By.CLASS ? PatternCompiler.typeName(pattern) : pattern);
  }

  private List<Rule> rules(Hashing hashing) {
    Map<String, String> labels = Labels.compile(source, file.labels(), Map.of());
    Unmonitored ofFile = Unmonitored.NONE.and(source, file.unmonitored());
    List<Rule> rules = new ArrayList<>();
    Set<String> names = new HashSet<>();
    for (RuleBlockContext block : source.atMost(Limits.RULES, "rules", file.ruleBlock())) {
      Unmonitored unmonitored = ofFile.and(source, block.unmonitored());
      Rule rule = new RuleBlockCompiler(source, kinds, hashing, unmonitored).compile(block, labels);
      if (!names.add(rule.name())) {
        source.problem(block.ruleName(), "there is already a rule named '" + rule.name() + "'");
      }
      rules.add(rule);
    }
    return rules;
  }

  /** A misspelt declaration would let the real value leave the application in the clear. */
  private void refuseMisspeltHashing(RuleSet rules) {
    Set<String> captured = rules.fieldPaths();
    Set<String> knownKinds = new TreeSet<>();
    rules.kinds().forEach(kind -> knownKinds.add(kind.name()));
    for (Pattern pattern : rules.patterns()) {
      if (pattern.actor().kind() != null) {
        knownKinds.add(pattern.actor().kind());
      }
    }
    for (FieldPathContext field : hashedFields) {
      String name = field.getText();
      if (captured.stream().noneMatch(path -> Hashing.covers(name, path))) {
        source.problem(
            field,
            "no rule or 'show' names a field '" + name + "'" + Spelling.hint(name, captured));
      }
    }
    // A kind that no rule names still appears in chains, so only a near miss is refused.
    for (KindContext kind : hashedKinds) {
      String name = kind.getText();
      String hint = Spelling.hint(name, knownKinds);
      if (kind.STRING() == null && !knownKinds.contains(name) && !hint.isEmpty()) {
        source.problem(kind, "no rule names the kind '" + name + "'" + hint + " If not, quote it");
      }
    }
  }
}
