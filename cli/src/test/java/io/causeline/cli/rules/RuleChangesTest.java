package io.causeline.cli.rules;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.rules.RuleCompiler;
import io.causeline.rules.RuleException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RuleChangesTest {
  private static final String PAID = "must be preceded by Payment sends Ack(shipment: s)";
  private static final String SEEN = "must be caused by Gate sends Arrive(shipment: s)";
  private static final String FILE =
      "rule r { when Dock sends Release(shipment: s) " + PAID + " " + SEEN + " }";

  private static List<String> changes(String next) throws RuleException {
    return RuleChanges.between(
        RuleCompiler.compile("", FILE), RuleCompiler.compile("", next), Map.of("r", 150L));
  }

  @Test
  void aCommentOrAShowChangesNothing() throws RuleException {
    assertThat(changes("# Why\nshow truck\n" + FILE)).isEmpty();
  }

  @Test
  void aShadowOrALabelCostsNoClause() throws RuleException {
    assertThat(changes("label team \"docks\" shadow " + FILE))
        .containsExactly("r: now a shadow rule", "r: has other labels");
  }

  @Test
  void aDeclarationCostsOnlyTheClausesThatUseIt() throws RuleException {
    assertThat(changes("actor Gate = name \"gate-*\"\n" + FILE))
        .containsExactly(
            "r: edited (open matches: 150)",
            "  keeps    " + PAID,
            "  forgets  " + SEEN,
            "  starts   " + SEEN);
  }

  @Test
  void anotherTriggerHistoryOrHashingCostsEveryClause() throws RuleException {
    String history = FILE.replace("{", "{ history from any sends Book(shipment: s)");
    for (String next :
        List.of(FILE.replace("Dock", "any"), history, "hash field shipment\n" + FILE)) {
      assertThat(changes(next)).contains("  forgets  " + PAID, "  forgets  " + SEEN);
    }
  }

  @Test
  void aRuleUnderAnotherNameIsRemovedAndNew() throws RuleException {
    assertThat(changes(FILE.replace("rule r", "rule q")))
        .containsExactly(
            "r: removed, since the file does not have it (open matches: 150)", "q: new");
  }
}
