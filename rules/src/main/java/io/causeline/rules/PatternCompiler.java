package io.causeline.rules;

import io.causeline.rules.classes.Spelling;
import io.causeline.rules.syntax.RulesParser.ActorContext;
import io.causeline.rules.syntax.RulesParser.FieldContext;
import io.causeline.rules.syntax.RulesParser.FieldPathContext;
import io.causeline.rules.syntax.RulesParser.PatternContext;
import io.causeline.rules.syntax.RulesParser.SelectorContext;
import io.causeline.rules.syntax.RulesParser.TermContext;
import io.causeline.wire.Elements;
import io.causeline.wire.EventKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/** Compiles the patterns of one scope: a rule's {@code when}, its history, or one clause. */
final class PatternCompiler {
  private final Source source;
  private final Hashing hashing;
  private final Scope scope;

  PatternCompiler(Source source, Hashing hashing, Scope scope) {
    this.source = source;
    this.hashing = hashing;
    this.scope = scope;
  }

  /** Conditions may use the variables in {@code earlier}, besides their own pattern's. */
  Selector selector(SelectorContext syntax, Set<Integer> earlier) {
    List<Pattern> alternatives = new ArrayList<>();
    for (PatternContext pattern :
        source.atMost(Limits.ALTERNATIVES, "alternatives", syntax.pattern())) {
      alternatives.add(pattern(pattern, earlier));
    }
    return new Selector(alternatives, source.text(syntax), source.services());
  }

  private Pattern pattern(PatternContext syntax, Set<Integer> earlier) {
    ActorPattern actor = syntax.actor() == null ? ActorPattern.ANY : actor(syntax.actor());
    String type = null;
    List<FieldPattern> fields = new ArrayList<>();
    if (syntax.message() != null) {
      type = typeName(syntax.message().type().getText());
      for (FieldContext field :
          source.atMost(Limits.FIELDS, "fields in a pattern", syntax.message().field())) {
        String path = path(source, field.fieldPath());
        fields.add(new FieldPattern(path, term(field.term(), hashing.hidesField(path))));
      }
      if (fields.stream()
              .map(FieldPattern::path)
              .filter(Elements::areReadBy)
              .map(Elements::collectionOf)
              .distinct()
              .count()
          > 1) {
        source.problem(syntax.message(), "a pattern may look into only one collection");
      }
    }
    Pattern bare = new Pattern(kind(syntax.verb), actor, type, fields, null, source.text(syntax));
    if (syntax.condition() == null) {
      return bare;
    }
    Set<Integer> bound = new TreeSet<>(earlier);
    bound.addAll(bare.bound());
    Condition where = new ConditionCompiler(source, scope, bound).compile(syntax.condition());
    return new Pattern(bare.kind(), actor, type, fields, where, bare.text());
  }

  ActorPattern actor(ActorContext syntax) {
    String kind = syntax.kind() == null ? null : Literals.text(syntax.kind().getText());
    if (syntax.kind() != null && syntax.kind().getText().matches("(?i)an+y+|nay|ayn")) {
      source.problem(syntax, "did you mean 'any'? For a kind of this name, put it in quotes");
    }
    if ("".equals(kind)) {
      source.problem(syntax, "a kind needs a name");
    }
    Term id = syntax.term() == null ? null : term(syntax.term(), hashing.hidesIdOf(kind));
    return new ActorPattern(kind, id, id == null ? List.of() : hashing.mayHideIdOf(kind));
  }

  private Term term(TermContext syntax, boolean hashed) {
    if (syntax.name() == null) {
      if (hashed) {
        source.problem(syntax, "this value leaves the application hashed, so no literal equals it");
      }
      return new Term.Literal(Literals.value(syntax.getText()));
    }
    Token name = syntax.getStart();
    if (Character.isUpperCase(name.getText().codePointAt(0))) {
      source.problem(
          name,
          "a variable starts in lower case; for text or an enum constant, write \""
              + name.getText()
              + "\"");
    } else if (name.getText().equals("_")) {
      source.problem(name, "there is no wildcard; leave out what does not matter");
    }
    Scope.Variable variable = scope.bind(name, hashed);
    if (variable.hashed() != hashed) {
      source.problem(
          name,
          "'" + variable.name() + "' joins a hashed value with a plain one; hash both or neither");
    }
    return new Term.Variable(variable.index());
  }

  /** Looks up a variable that must already have a value, or reports that it has none. */
  static Scope.@Nullable Variable boundVariable(
      Source source, Scope scope, Set<Integer> bound, Token name) {
    Scope.Variable variable = scope.find(name.getText());
    if (variable == null || !bound.contains(variable.index())) {
      String hint = Spelling.hint(name.getText(), scope.names(bound));
      source.problem(name, "variable '" + name.getText() + "' is not bound here" + hint);
      return null;
    }
    variable.uses().add(name);
    return variable;
  }

  static String path(Source source, FieldPathContext syntax) {
    source.atMost(Limits.PATH_SEGMENTS, "parts in a field's path", syntax.segment());
    return syntax.getText();
  }

  /** A class may be written as the JVM names it, with a {@code $} for nesting or a Scala object. */
  static String typeName(String written) {
    return written.replaceFirst("(?<=.)\\$$", "").replace('$', '.');
  }

  static EventKind kind(Token verb) {
    return switch (verb.getText()) {
      case "sends" -> EventKind.SEND;
      case "receives" -> EventKind.RECEIVE;
      case "persists" -> EventKind.PERSIST;
      case "leaves" -> EventKind.UNHANDLED;
      case "starts" -> EventKind.START;
      case "stops" -> EventKind.STOP;
      case "fails" -> EventKind.FAIL;
      default -> EventKind.DEAD_LETTER;
    };
  }
}
