package io.causeline.rules;

import static io.causeline.rules.Samples.compile;
import static io.causeline.rules.Samples.rule;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.wire.CapturePlan;
import io.causeline.wire.CapturePlan.Capture;
import io.causeline.wire.EventKind;
import java.math.BigDecimal;
import java.text.Normalizer;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RuleCompilerTest {
  private static final String CLAUSE = " must be preceded by B sends N";

  private static Rule freight(int index) throws RuleException {
    return RuleCompiler.compile(Samples.FREIGHT).rules().get(index);
  }

  @Test
  void compilesHistoryAndStepWindow() throws RuleException {
    Rule rule = freight(0);
    assertThat(rule.name()).isEqualTo("paid-release");
    assertThat(rule.variables()).containsExactly("s", "t");
    assertThat(requireNonNull(rule.history()).key()).containsExactly(0);
    assertThat(rule.whenTokens())
        .isEqualTo("when Dock sends DockRelease ( shipment : s , truck : t )");
    Clause confirm = rule.clauses().get(1);
    assertThat(confirm.number()).isEqualTo(2);
    assertThat(confirm.text())
        .isEqualTo("must be followed by Truck(t) sends Confirm(shipment: s) within 5 steps or 30s");
    assertThat(confirm.relation()).isEqualTo(Relation.FOLLOWED_BY);
    assertThat(confirm.withinSteps()).isEqualTo(5);
    assertThat(confirm.withinMicros()).isEqualTo(30_000_000);
    assertThat(confirm.indexKey()).containsExactly(0);
  }

  @Test
  void compilesCountsPathsAndExceptions() throws RuleException {
    assertThat(freight(1).clauses().get(0).through())
        .containsExactly(new ActorPattern("Shipment", new Term.Variable(0), List.of()));
    Clause quorum = freight(3).clauses().get(0);
    assertThat(quorum.count()).isEqualTo(3);
    assertThat(freight(3).variables().get(quorum.distinctVariable())).isEqualTo("r");
    Rule holder = freight(4);
    assertThat(holder.variables()).containsExactly("s", "b", "c", "c");
    assertThat(holder.whenVariableCount()).isEqualTo(2);
    assertThat(holder.clauses()).allMatch(Clause::negated);
    assertThat(requireNonNull(holder.clauses().get(1).unless()).alwaysBound())
        .containsExactly(0, 3);
    assertThat(holder.clauses().get(1).indexKey()).containsExactly(0);
  }

  @Test
  void keysASequenceByWhatAllItsEventsShare() throws RuleException {
    Rule rule =
        rule(
            "when A(a) starts then A(a) receives M(x: x) then dead letter N(to: a, x: x)"
                + " must not be preceded by A(a) sends O(x: x) or A(a) fails");
    assertThat(rule.when()).hasSize(3);
    assertThat(rule.trigger().alternatives().get(0).kind()).isEqualTo(EventKind.DEAD_LETTER);
    assertThat(rule.clauses().get(0).indexKey()).containsExactly(0);
  }

  @Test
  void tellsAnAlternativeFromADisjunction() throws RuleException {
    Selector when =
        rule("when A sends M(x: x) where x > 1 or x < 0 or B(x) stops or \"c-d\"(x) stops" + CLAUSE)
            .trigger();
    assertThat(when.alternatives())
        .extracting(Pattern::text)
        .containsExactly("A sends M(x: x) where x > 1 or x < 0", "B(x) stops", "\"c-d\"(x) stops");
    assertThat(when.alternatives().get(2).actor().kind()).isEqualTo("c-d");
  }

  @Test
  void takesKeywordsAsFieldsAndNormalisesLiterals() throws RuleException {
    Pattern pattern =
        rule("when A sends a.actor.B$C$(from: \"42\", until.of(): -1.50, not: 1_000.0, s: \"\\\"#\")"
                + CLAUSE)
            .patterns()
            .get(0);
    assertThat(pattern.type()).isEqualTo("a.actor.B.C");
    assertThat(pattern.fields())
        .containsExactly(
            new FieldPattern("from", new Term.Literal(42L)),
            new FieldPattern("until.of()", new Term.Literal(new BigDecimal("-1.5"))),
            new FieldPattern("not", new Term.Literal(1000L)),
            new FieldPattern("s", new Term.Literal("\"#")));
  }

  @Test
  void quotedTextKeepsItsCharactersAndAnUnusualFormIsWarnedOf() throws RuleException {
    String port = "Go\u0308teborg \uFA19";
    RuleSet rules = compile("# \"\nrule r { never any sends Route(port: \"" + port + "\") }");

    assertThat(rules.patterns().get(0).fields())
        .containsExactly(new FieldPattern("port", new Term.Literal(port)));
    assertThat(Explanation.warnings(rules)).anyMatch(it -> it.contains("decomposed"));
    assertThat(
            Explanation.warnings(compile("rule r { never any sends Route(port: \"Göteborg\") }")))
        .isEmpty();
  }

  @Test
  void readsAFileTheSameHoweverItWasSaved() throws RuleException {
    String clean =
        SourceText.read(Samples.FREIGHT).replace("yes", "sí 是 🚚").replace("Dock", "Quaì");
    for (String saved :
        List.of(
            clean.replace("\n", "\r\n"),
            clean.replace("\n", "\r"),
            "\uFEFF" + clean,
            clean.replace("  ", "\t"),
            clean.replace("  ", "\u00A0"),
            clean.strip(),
            Normalizer.normalize(clean, Normalizer.Form.NFD).replace("si\u0301", "sí"))) {
      // A rule's text keeps its author's indentation, and nothing else may differ.
      assertThat(compile(saved))
          .usingRecursiveComparison()
          .withEqualsForFields(
              (String one, String other) ->
                  one.replaceAll("\\h+", " ").equals(other.replaceAll("\\h+", " ")),
              "rules.text")
          .isEqualTo(compile(clean));
    }
  }

  @Test
  void fingerprintFollowsMeaningAndNotLayout() throws RuleException {
    String rule = "rule r { when A sends M(x: x) must be preceded by B sends N(x: x) within 1s }";
    String plain = compile(rule).rules().get(0).fingerprint();
    for (String same :
        List.of(rule.replace(" ", " # note\n "), "show y actor C = name \"c\" " + rule)) {
      assertThat(compile(same).rules().get(0).fingerprint()).isEqualTo(plain);
    }
    for (String other :
        List.of(
            rule.replace("1s", "2s"),
            "actor B = name \"b\" " + rule,
            "hash field x " + rule,
            "hash actor A " + rule)) {
      assertThat(compile(other).rules().get(0).fingerprint()).isNotEqualTo(plain);
    }
  }

  @Test
  void historiesThatDifferOnlyInNamesShareASignature() throws RuleException {
    String clause = " must be preceded by B sends N(a: a, b: b)";
    Rule first = rule("history from S sends O(p: a, q: b) when A sends M(a: a, b: b)" + clause);
    Rule renamed = rule("history from S sends O(p: b, q: a) when A sends M(a: a, b: b)" + clause);
    Rule narrower = rule("history from S sends O(p: a, q: z) when A sends M(a: a, b: b)" + clause);
    History history = requireNonNull(first.history());
    assertThat(requireNonNull(renamed.history()).signature()).isEqualTo(history.signature());
    assertThat(history.key()).containsExactly(0, 1);
    assertThat(requireNonNull(renamed.history()).key()).containsExactly(1, 0);
    assertThat(requireNonNull(narrower.history()).signature()).isNotEqualTo(history.signature());
  }

  @Test
  void tellsAgentsWhoseStepsAWindowCounts() throws RuleException {
    RuleSet rules =
        compile("rule a { when A sends M(x: x) must be followed by B(x) sends N within 2 steps }");
    assertThat(rules.capturePlan(1).captures()).contains(Capture.ofSteps("B")).hasSize(3);
  }

  @Test
  void plansToCaptureOnlyWhatRunningRulesName() throws RuleException {
    RuleSet rules =
        compile(
            """
            show card
            hash field card
            rule a { when A sends M(x: x) must be preceded by any starts }
            rule b { when A sends M(pay.getCard(): c) must be preceded by B receives N(card.id: c) }
            """);
    CapturePlan plan = rules.capturePlan(7);
    assertThat(plan.version()).isEqualTo(7);
    assertThat(plan.hashedFields()).containsExactly("card", "card.id", "pay.getCard()");
    assertThat(plan.captures())
        .containsExactly(
            new Capture(EventKind.SEND, "A", "M", List.of("x", "pay.getCard()")),
            new Capture(EventKind.START, null, null, List.of()),
            new Capture(EventKind.RECEIVE, "B", "N", List.of("card.id")));
    assertThat(rules.without(Set.of("b")).capturePlan(8).captures())
        .containsExactly(
            new Capture(EventKind.SEND, "A", "M", List.of("x")),
            new Capture(EventKind.START, null, null, List.of()));
  }
}
