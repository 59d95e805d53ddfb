package io.causeline.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RuleSetsTest {
  private static final String PAID =
      "rule paid { when Till sends Charge(card: c) must be caused by any sends Consent(card: c) }";
  private static final String LOST = "rule lost { never Dock sends Lost(card: c) }";

  private static RuleSets beside(String payments, String docks) throws RuleException {
    return RuleSets.compile(Map.of("payments", payments), "docks", "docks.rules", docks);
  }

  private static Rule only(String text) throws RuleException {
    return RuleCompiler.compile("", text).rules().get(0);
  }

  @Test
  void aSetMeansWhatItWouldAlone() throws Exception {
    RuleSets both = beside(PAID, "show truck actor Crane = name \"c*\" " + LOST);

    assertThat(both.of("payments").rules()).containsExactly(only(PAID));
    assertThat(both.all().rules()).extracting(Rule::name).containsExactly("lost", "paid");
    assertThat(beside(PAID, "").disturbedBy("docks", both)).isEmpty();
  }

  @Test
  void oneSetsHashBindsAll() throws Exception {
    RuleSets both = beside("hash field card hash actor Till " + PAID, "show getCard() " + LOST);

    assertThat(both.all().capturePlan(1).hashedFields()).containsExactly("card", "getCard()");
    assertThat(both.all().capturePlan(1).hashedKinds()).containsExactly("Till");
    assertThatThrownBy(() -> beside("hash field card " + PAID, LOST.replace(": c", ": 7")))
        .hasMessageStartingWith("docks.rules:1:41: this value leaves the application hashed")
        .hasMessageEndingWith("(the set payments hashes 'card')");
  }

  @Test
  void aHashThatComesOrGoesDisturbsOnlyThoseThatReadItsValues() throws Exception {
    RuleSets plain = beside(PAID + "rule other { never Till fails }", LOST);
    RuleSets hashed = beside(PAID + "rule other { never Till fails }", "hash field card " + LOST);
    RuleSets ids = beside(PAID + "rule other { never Till fails }", "hash actor Dock " + LOST);

    assertThat(plain.disturbedBy("docks", hashed)).isEqualTo(Map.of("payments", List.of("paid")));
    assertThat(hashed.disturbedBy("docks", plain)).isEqualTo(Map.of("payments", List.of("paid")));
    assertThat(plain.disturbedBy("docks", ids))
        .isEqualTo(Map.of("payments", List.of("paid", "other")));
  }

  @Test
  void aHashThatComesOrGoesDisturbsASetThatShowsItsField() throws Exception {
    RuleSets plain = beside("show card show order", LOST);
    RuleSets hashed = beside("show card show order", "hash field card " + LOST);

    assertThat(hashed.disturbedBy("docks", plain))
        .isEqualTo(plain.disturbedBy("docks", hashed))
        .isEqualTo(Map.of("payments", List.of("show card")));
  }

  @Test
  void aNameMeansOneThingInACluster() throws Exception {
    String till = "actor Till = name \"t*\" ";

    assertThatThrownBy(() -> beside(PAID, PAID))
        .hasMessage("docks.rules:1:6: the set payments already has a rule named 'paid'");
    assertThatThrownBy(() -> beside(PAID, till + LOST))
        .hasMessageStartingWith("docks.rules:1:7: the set payments uses the kind 'Till' with no");
    assertThatThrownBy(() -> beside(till + PAID, LOST.replace("Dock", "Till")))
        .hasMessageStartingWith("docks.rules:1:19: the set payments has its own declaration");
    assertThat(beside(till + PAID, till + LOST).all().kinds()).hasSize(1);
  }

  @Test
  void theLimitsHoldForAllSetsTogether() {
    String full =
        IntStream.range(0, Limits.RULES)
            .mapToObj(at -> "rule r" + at + " { never A fails }")
            .collect(Collectors.joining());
    String half = "#".repeat(Limits.FILE_BYTES / 2) + "\n";

    assertThatThrownBy(() -> beside(full, LOST)).hasMessageContaining("more than 200 rules");
    assertThatThrownBy(() -> beside(half + PAID, half + LOST)).hasMessageContaining("256 KiB");
  }

  @Test
  void anUnmonitoredCrossingChangesEveryClauseOfItsFileAndAWrongOneIsRefused() throws Exception {
    String rule = "rule r { when any sends A must be preceded by any sends B within 1s }";
    Rule plain = RuleCompiler.compile("", rule).rules().get(0);
    Rule declared = RuleCompiler.compile("", "unmonitored calls " + rule).rules().get(0);

    assertThat(declared.fingerprint()).isNotEqualTo(plain.fingerprint());
    assertThat(declared.clauseFingerprints()).isNotEqualTo(plain.clauseFingerprints());
    assertThatThrownBy(() -> RuleCompiler.compile("", "unmonitored host \"a\" " + rule))
        .hasMessageContaining("calls or journal");
  }

  @Test
  void labelsAndShadowAreInNoFingerprint() throws Exception {
    Rule labelled =
        only(
            "label team \"pay\", severity \"page\" shadow "
                + PAID.replace("{", "{ label severity \"ticket\"")
                    .replace("}", "label runbook \"https://wiki/paid\" }"));

    assertThat(labelled.labels())
        .isEqualTo(Map.of("team", "pay", "severity", "ticket", "runbook", "https://wiki/paid"));
    assertThat(labelled.shadow()).isTrue();
    assertThat(labelled.fingerprint()).isEqualTo(only(PAID).fingerprint());
    assertThat(labelled.clauseFingerprints()).isEqualTo(only(PAID).clauseFingerprints());
  }

  @Test
  void theNewWordsAreStillNames() throws Exception {
    Rule rule = only("show label rule shadow { never shadow(label) sends label(shadow: label) }");

    assertThat(rule.variables()).containsExactly("label");
    assertThat(rule.shadow()).isFalse();
    assertThat(only("show shadow rule r { never A fails }").shadow()).isFalse();
  }

  @Test
  void setsThatAreAcceptedInOneOrderCompileInEveryOrder() {
    List<String> uses =
        List.of(
            "hash actor Till rule NAME { never Dock fails }",
            "actor Till = name \"t*\" rule NAME { never Dock fails }",
            "actor Till = class Till hash actor Till rule NAME { never Till fails }",
            "rule NAME { never Till fails }",
            "rule NAME { when any sends A must be caused by any sends B through Till }");
    for (String one : uses) {
      for (String other : uses) {
        String first = one.replace("NAME", "first");
        String second = other.replace("NAME", "second");
        Throwable atTheEdit = catchThrowable(() -> beside(first, second));
        Throwable whenStored =
            catchThrowable(() -> RuleSets.compile(Map.of("payments", first, "docks", second)));

        assertThat(whenStored == null)
            .as("%s, then %s", first, second)
            .isEqualTo(atTheEdit == null);
      }
    }
  }

  /** Release 0.6.0 could store these. */
  @Test
  void aHashBindsAKindThatOnlyAnotherSetDeclares() throws Exception {
    String docks = "actor Customer = class Customer rule calm { never Customer fails }";
    RuleSet all =
        RuleSets.compile(Map.of("payments", "hash actor Customer " + PAID, "docks", docks)).all();

    assertThat(all.rules()).extracting(Rule::name).containsExactly("calm", "paid");
    assertThat(all.capturePlan(1).hashedKinds()).containsExactly("Customer");
  }
}
