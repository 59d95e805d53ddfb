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
  private static final Set<String> VERBS =
      Set.of("sends", "receives", "starts", "stops", "fails", "persists", "leaves");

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

  /** The kinds of actor that a rule's clause, counted from 1, names. */
  Set<String> kindsOf(String rule, int clause) {
    Set<String> kinds = new HashSet<>();
    int number = 0;
    for (int at = bodyOf(rule); at < tokens.size() && !token(at).equals("}"); at++) {
      number += token(at).equals("must") && AFTER_MUST.contains(token(at + 1)) ? 1 : 0;
      if (number == clause && !token(at).equals(")") && VERBS.contains(token(afterActor(at)))) {
        kinds.add(unquoted(at));
      } else if (number == clause && token(at).equals("through")) {
        int before = at;
        do {
          kinds.add(unquoted(before + 1));
          before = afterActor(before + 1);
        } while (token(before).equals(","));
      }
    }
    return kinds;
  }

  /** An actor is a kind, and may have an id in parentheses. */
  private int afterActor(int kind) {
    return token(kind + 1).equals("(")
        ? kind + tokens.subList(kind, tokens.size()).indexOf(")") + 1
        : kind + 1;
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
