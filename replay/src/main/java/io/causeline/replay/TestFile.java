package io.causeline.replay;

import io.causeline.replay.syntax.TestsLexer;
import io.causeline.replay.syntax.TestsParser;
import io.causeline.replay.syntax.TestsParser.EntitiesContext;
import io.causeline.replay.syntax.TestsParser.FieldContext;
import io.causeline.replay.syntax.TestsParser.FieldsContext;
import io.causeline.replay.syntax.TestsParser.SubtypeContext;
import io.causeline.replay.syntax.TestsParser.TestContext;
import io.causeline.rules.Literals;
import io.causeline.rules.RuleException;
import io.causeline.rules.SourceText;
import io.causeline.rules.SyntaxErrors;
import io.causeline.wire.Elements;
import io.causeline.wire.TypeNames;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.antlr.v4.runtime.CharStreams;
import org.antlr.v4.runtime.CommonTokenStream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.tree.ParseTree;
import org.antlr.v4.runtime.tree.Trees;
import org.jspecify.annotations.Nullable;

/** A parsed file of rule tests, and what it declares for all of them. */
final class TestFile {
  private final String name;
  private final List<TestContext> tests;
  private final Set<String> entities = new HashSet<>();
  private final Set<String> ownClasses = new HashSet<>();
  private final Map<String, List<String>> supertypes = new HashMap<>();

  TestFile(String name, String text) throws RuleException {
    this.name = name;
    TestsLexer lexer = new TestsLexer(CharStreams.fromString(SourceText.normalize(name, text)));
    TestsParser parser = new TestsParser(new CommonTokenStream(lexer));
    TestsParser.FileContext file = SyntaxErrors.parse(name, parser, parser::file);
    tests = file.test();
    if (tests.isEmpty()) {
      throw new RuleException(name, 1, 1, "the file holds no test");
    }
    for (ParseTree type : Trees.findAllRuleNodes(file, TestsParser.RULE_type)) {
      if (!TypeNames.isFrameworks(type.getText())) {
        ownClasses.add(type.getText());
      }
    }
    for (EntitiesContext declaration : file.entities()) {
      declaration.kind().forEach(kind -> entities.add(Literals.text(kind.getText())));
    }
    for (SubtypeContext declaration : file.subtype()) {
      List<String> types = declaration.type().stream().map(ParserRuleContext::getText).toList();
      supertypes
          .computeIfAbsent(types.get(0), type -> new ArrayList<>())
          .addAll(types.subList(1, types.size()));
    }
  }

  List<TestContext> tests() {
    return tests;
  }

  /**
   * The file stands for the application, whose classes are all that it names but the framework's.
   */
  Set<String> ownClasses() {
    return ownClasses;
  }

  boolean isEntity(String kind) {
    return entities.contains(kind);
  }

  /** The type, then all that it extends, directly or not. */
  List<String> classNames(String type) {
    List<String> names = new ArrayList<>(List.of(type));
    for (int i = 0; i < names.size(); i++) {
      for (String parent : supertypes.getOrDefault(names.get(i), List.of())) {
        if (!names.contains(parent)) {
          names.add(parent);
        }
      }
    }
    names.add(Object.class.getName());
    return names;
  }

  Map<String, @Nullable Object> values(@Nullable FieldsContext fields) throws RuleException {
    Map<String, @Nullable Object> values = new LinkedHashMap<>();
    for (FieldContext field : fields == null ? List.<FieldContext>of() : fields.field()) {
      String path = field.fieldPath().getText();
      if (values.containsKey(path)) {
        throw problem(field.getStart(), "'" + path + "' is given twice");
      }
      if (Elements.areReadBy(path) != (field.elements() != null)) {
        throw problem(field.getStart(), "a collection is given as in: items[]: [1, 2]");
      }
      values.put(path, valueOf(field));
    }
    return values;
  }

  private static @Nullable Object valueOf(FieldContext field) {
    return field.elements() == null
        ? Literals.value(field.literal().getText())
        : new Elements(
            field.elements().literal().stream().map(it -> Literals.value(it.getText())).toList());
  }

  int whole(Token number, int most) throws RuleException {
    if (Literals.value(number.getText()) instanceof Long value && value >= 1 && value <= most) {
      return value.intValue();
    }
    throw problem(number, "expected a whole number from 1 to " + most);
  }

  RuleException problem(Token at, String cause) {
    return new RuleException(name, at.getLine(), at.getCharPositionInLine() + 1, cause);
  }
}
