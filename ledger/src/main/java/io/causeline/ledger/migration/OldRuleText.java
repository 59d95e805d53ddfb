package io.causeline.ledger.migration;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * Finds the {@code actor} declarations in a text that an earlier release has accepted. The compiler
 * cannot serve here, since an entry must do the same under every later grammar.
 */
final class OldRuleText {
  /** A string, a comment, a word or a sign. */
  private static final Pattern TOKEN =
      Pattern.compile("\"(?:[^\"\\\\]++|\\\\.)*+\"|#[^\\n]*+|[\\p{L}\\p{M}\\p{Nd}_$]++|\\p{Punct}");

  private static final Set<String> AFTER_MUST = Set.of("not", "cause", "be");

  private final List<String> tokens;

  OldRuleText(String text) {
    tokens =
        TOKEN
            .matcher(text)
            .results()
            .map(MatchResult::group)
            .filter(it -> !it.startsWith("#"))
            .toList();
  }

  /** The words of a rule's clause, counted from 1, among which are the kinds that it names. */
  Set<String> wordsOf(String rule, int clause) {
    Set<String> words = new HashSet<>();
    int number = 0;
    for (int at = bodyOf(rule); at < tokens.size() && !token(at).equals("}"); at++) {
      number += token(at).equals("must") && AFTER_MUST.contains(token(at + 1)) ? 1 : 0;
      if (number == clause) {
        words.add(unquoted(at));
      }
    }
    return words;
  }

  /** By kind, whatever their layout and order. */
  Map<String, Set<String>> declarations() {
    Map<String, Set<String>> all = new HashMap<>();
    for (int at = 0; at < tokens.size(); at++) {
      if (token(at).equals("actor") && token(at + 2).equals("=")) {
        all.computeIfAbsent(unquoted(at + 1), kind -> new HashSet<>())
            .add(token(at + 3) + " " + dottedName(at + 4));
      }
    }
    return all;
  }

  private int bodyOf(String rule) {
    for (int start = 0; start < tokens.size(); start++) {
      if (token(start).equals("rule")) {
        int at = start + 1;
        int read = 0;
        while (at < tokens.size() && rule.startsWith(token(at), read)) {
          read += token(at++).length();
        }
        if (read == rule.length() && token(at).equals("{")) {
          return at;
        }
      }
    }
    return tokens.size();
  }

  private String dottedName(int start) {
    StringBuilder name = new StringBuilder(unquoted(start));
    for (int at = start + 1; token(at).equals("."); at += 2) {
      name.append('.').append(token(at + 1));
    }
    return name.toString();
  }

  private String unquoted(int at) {
    return token(at).replace("\"", "");
  }

  private String token(int at) {
    return at < tokens.size() ? tokens.get(at) : "";
  }
}
