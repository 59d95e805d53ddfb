package io.causeline.rules;

import io.causeline.rules.RuleException.Problem;
import io.causeline.rules.syntax.RulesLexer;
import io.causeline.rules.syntax.RulesParser;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import org.antlr.v4.runtime.CharStreams;
import org.antlr.v4.runtime.CommonTokenStream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.misc.Interval;

/** One rule file while it is compiled: its tokens, and the problems found so far. */
final class Source {
  private final String fileName;
  private final CommonTokenStream stream;
  private final List<Problem> problems = new ArrayList<>();
  private Services services = Services.ALL;

  Source(String fileName, String text) throws RuleException {
    this.fileName = fileName;
    String clean = SourceText.normalize(fileName, text);
    this.stream = new CommonTokenStream(new RulesLexer(CharStreams.fromString(clean)));
  }

  RulesParser.FileContext parse() throws RuleException {
    stream.fill();
    int depth = 0;
    for (Token token : stream.getTokens()) {
      if (token.getType() == RulesLexer.OPEN && ++depth > Limits.NESTING) {
        problem(token, "parentheses nest more than " + Limits.NESTING + " deep");
      } else if (token.getType() == RulesLexer.CLOSE) {
        depth--;
      } else if (token.getStopIndex() - token.getStartIndex() >= Limits.TOKEN_CHARACTERS) {
        problem(token, "a name or value has more than " + Limits.TOKEN_CHARACTERS + " characters");
      }
      failOnProblems();
    }
    RulesParser parser = new RulesParser(stream);
    RulesParser.FileContext file = SyntaxErrors.parse(fileName, parser, parser::file);
    services = Services.of(this, file.services());
    return file;
  }

  /** Those that the file applies to, once it is parsed. */
  Services services() {
    return services;
  }

  void problem(ParserRuleContext at, String cause) {
    problem(at.getStart(), cause);
  }

  void problem(Token at, String cause) {
    if (problems.size() < Limits.PROBLEMS) {
      problems.add(locate(at, cause));
    }
  }

  Problem locate(Token at, String cause) {
    return new Problem(fileName, at.getLine(), at.getCharPositionInLine() + 1, cause);
  }

  /** Returns the items that are within a limit, and reports the first that is not. */
  <T extends ParserRuleContext> List<T> atMost(int limit, String what, List<T> items) {
    if (items.size() <= limit) {
      return items;
    }
    problem(items.get(limit), "more than " + limit + " " + what);
    return items.subList(0, limit);
  }

  void failOnProblems() throws RuleException {
    if (!problems.isEmpty()) {
      problems.sort(Comparator.comparingInt(Problem::line).thenComparingInt(Problem::column));
      throw new RuleException(problems.stream().distinct().toList());
    }
  }

  List<Token> tokensOf(ParserRuleContext part) {
    return stream.getTokens(part.getStart().getTokenIndex(), part.getStop().getTokenIndex());
  }

  /** The part with one space between all tokens, so that neither layout nor comments show. */
  String tokens(ParserRuleContext part) {
    return tokensOf(part).stream().map(Token::getText).collect(Collectors.joining(" "));
  }

  static List<String> words(String text) {
    return new RulesLexer(CharStreams.fromString(text))
        .getAllTokens().stream().map(Token::getText).toList();
  }

  /** The part as its author spaced it, on one line and without comments. */
  String text(ParserRuleContext part) {
    StringBuilder text = new StringBuilder();
    int end = part.getStart().getStartIndex();
    for (Token token : tokensOf(part)) {
      text.append(token.getStartIndex() > end ? " " : "").append(token.getText());
      end = token.getStopIndex() + 1;
    }
    return text.toString();
  }

  String verbatim(ParserRuleContext part) {
    return part.getStart()
        .getInputStream()
        .getText(Interval.of(part.getStart().getStartIndex(), part.getStop().getStopIndex()));
  }
}
