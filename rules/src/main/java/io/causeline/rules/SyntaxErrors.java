package io.causeline.rules;

import io.causeline.rules.classes.Spelling;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.antlr.v4.runtime.BaseErrorListener;
import org.antlr.v4.runtime.Parser;
import org.antlr.v4.runtime.RecognitionException;
import org.antlr.v4.runtime.Recognizer;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.Vocabulary;
import org.antlr.v4.runtime.misc.ParseCancellationException;
import org.jspecify.annotations.Nullable;

/**
 * Stops a parser at its first error, since later ones are mostly its echoes, and words that error
 * for a person. The grammar must name its tokens IDENTIFIER, NUMBER, STRING and STRAY.
 */
public final class SyntaxErrors extends BaseErrorListener {
  private final String fileName;

  private SyntaxErrors(String fileName) {
    this.fileName = fileName;
  }

  /** Runs {@code start}, a rule of {@code parser}. */
  public static <T> T parse(String fileName, Parser parser, Supplier<T> start)
      throws RuleException {
    parser.removeErrorListeners();
    parser.addErrorListener(new SyntaxErrors(fileName));
    try {
      return start.get();
    } catch (ParseCancellationException stopped) {
      if (stopped.getCause() instanceof RuleException problem) {
        throw problem;
      }
      throw stopped;
    }
  }

  @Override
  public void syntaxError(
      Recognizer<?, ?> recognizer,
      Object offender,
      int line,
      int offset,
      String message,
      @Nullable RecognitionException exception) {
    Parser parser = (Parser) recognizer;
    Token token = (Token) offender;
    List<Integer> expected =
        (exception == null ? parser.getExpectedTokens() : exception.getExpectedTokens()).toList();
    throw new ParseCancellationException(
        new RuleException(fileName, line, offset + 1, cause(parser, token, expected)));
  }

  private static String cause(Parser parser, Token token, List<Integer> expected) {
    Vocabulary vocabulary = parser.getVocabulary();
    String text = token.getText();
    if (token.getType() == parser.getTokenType("STRAY")) {
      return strayCause(text);
    }
    if (parser.getRuleNames()[parser.getContext().getRuleIndex()].equals("label")) {
      return "a label is a name and quoted text, as in: label team \"docks\"";
    }
    if (text.equals("=")) {
      return "unexpected '='; compare with '==', and give a field its value with ':'";
    }
    String found = "unexpected " + describe(token);
    String hint = text.equals("letter") ? "; did you mean 'dead letter'?" : "";
    if (token.getType() == parser.getTokenType("IDENTIFIER")) {
      hint = Spelling.hint(text, keywords(vocabulary, expected));
      if (hint.isEmpty() && text.length() > 2) {
        // An optional part, such as a modifier, is no longer expected once the parser has left it.
        List<Integer> all = IntStream.rangeClosed(1, vocabulary.getMaxTokenType()).boxed().toList();
        hint = Spelling.hint(text, keywords(vocabulary, all));
      }
    }
    return found + (hint.isEmpty() ? "; " + advice(parser, text, expected) : hint);
  }

  /** Where a list of tokens would not show the way, says what the part should look like. */
  private static String advice(Parser parser, String found, List<Integer> expected) {
    String part = parser.getRuleNames()[parser.getContext().getRuleIndex()];
    if (found.equals("/")) {
      return "a comment starts with '#'";
    } else if (part.equals("window")) {
      return "a window is a number and a unit, as in 30s or 5 steps";
    } else if (part.equals("segment") && expected.contains(parser.getTokenType("']'"))) {
      return "no element is named by its place; 'items[]' stands for each";
    } else if (part.equals("type")) {
      return "expected a message's class name";
    } else if (part.equals("actor") && found.equals(":")) {
      return "an actor and a verb come before the message, as in 'any sends M(id: x)'";
    }
    return "expected " + choices(parser, expected);
  }

  private static String describe(Token token) {
    if (token.getType() == Token.EOF) {
      return "end of file";
    }
    return "'" + token.getText() + "'";
  }

  private static String strayCause(String character) {
    int code = character.codePointAt(0);
    return switch (character) {
      case "\"" -> "this text has no closing quote on its line, or has an unknown \\ escape";
      case "'", "\u2018", "\u2019", "\u201C", "\u201D" -> "put text in straight double quotes (\")";
      case "&" -> "unexpected '&'; write 'and'";
      case "|" -> "unexpected '|'; write 'or'";
      case "!" -> "unexpected '!'; write 'not' or '!='";
      case "\0" -> "the file is not UTF-8 text; save it as UTF-8";
      default ->
          code > ' ' && code < 127
              ? "unexpected '" + character + "'"
              : String.format("unexpected character U+%04X", code);
    };
  }

  private static List<String> keywords(Vocabulary vocabulary, List<Integer> types) {
    return types.stream()
        .map(vocabulary::getLiteralName)
        .filter(literal -> literal != null && Character.isLetter(literal.charAt(1)))
        .map(literal -> literal.substring(1, literal.length() - 1))
        .toList();
  }

  private static String choices(Parser parser, List<Integer> expected) {
    // Most keywords are accepted where a name is, and listing them would bury the point.
    boolean name = expected.contains(parser.getTokenType("IDENTIFIER"));
    List<String> choices = new ArrayList<>();
    for (int type : expected) {
      String shown = parser.getVocabulary().getDisplayName(type);
      if (!(name && shown.matches("'[a-z]+'")) && type != Token.EOF) {
        choices.add(
            switch (shown) {
              case "IDENTIFIER" -> "a name";
              case "NUMBER" -> "a number";
              case "STRING" -> "quoted text";
              default -> shown;
            });
      }
    }
    if (choices.isEmpty()) {
      return "the end of the file";
    }
    String last = choices.remove(choices.size() - 1);
    return choices.isEmpty() ? last : String.join(", ", choices) + " or " + last;
  }
}
