package io.causeline.rules;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.wire.EventKind;
import io.causeline.wire.Sighting;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CatalogCheckTest {
  private static final List<Sighting.Field> FIELDS =
      List.of(
          new Sighting.Field("orderId", "String"),
          new Sighting.Field("price", "Money"),
          new Sighting.Field("price.cents", "long"));
  private static final List<Sighting> CATALOG =
      List.of(
          new Sighting(
              "Checkout",
              "shop.Checkout$",
              EventKind.SEND,
              "shop.Depot$Ship",
              List.of("shop.Depot$Command"),
              FIELDS),
          new Sighting(
              "Depot",
              "shop.Depot$",
              EventKind.RECEIVE,
              "shop.Depot$Ship",
              List.of("shop.Depot$Command"),
              FIELDS),
          new Sighting("Depot", "shop.Depot$", EventKind.FAIL, "shop.Jam", List.of(), List.of()));

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      Checkout sends Ship(orderId: o, price.cents: c) |
      any receives Depot.Command(orderId: o, total(): t) |
      Named sends Ship(price.currency: c) |
      Chekout sends Ship | 2:15: no agent has seen an actor of the kind 'Chekout'; did you mean 'Checkout'?
      any sends Shipp | 2:25: no agent has seen a message 'Shipp'; did you mean 'Ship'?
      any sends Till.Ship | 2:25: no agent has seen a message 'Till.Ship'; did you mean 'Ship'?
      any sends Jam | 2:25: no agent has seen a message 'Jam'
      any sends Refund | 2:25: no agent has seen a message 'Refund'
      any sends Ship(orderID: o) | 2:30: 'Ship' does not have the field 'orderID'; did you mean 'orderId'?
      any sends Ship(id: o) | 2:30: 'Ship' does not have the field 'id'; the fields are orderId, price, price.cents
      Depot sends Ship | 2:15: no agent has seen 'Depot sends Ship', only 'Checkout sends Ship', 'Depot receives Ship'
      """)
  void aTriggersNamesAreLookedUp(String pattern, @Nullable String doubt) throws RuleException {
    String rules =
        "actor Named = name \"n*\"\nrule r { when " + pattern + " must be caused by any stops }";

    assertThat(doubts(rules)).isEqualTo(doubt == null ? List.of() : List.of("f:" + doubt));
  }

  @Test
  void aForbiddenNameThatNoClassHasIsDoubtedAfterARun() throws RuleException {
    String text = "rule r { never any sends Dispatch or any sends shop.Refund }";

    assertThat(CatalogCheck.checkAfterRun("r.rules", text, List.of(), List.of("shop.Refund")))
        .singleElement()
        .asString()
        .contains("no agent has found a class 'Dispatch'");
  }

  @Test
  void aForbiddenEventIsDoubtedOnlyIfItLooksMisspelt() throws RuleException {
    assertThat(doubts("rule r { never any sends Refund or dead letter Ship }")).isEmpty();
    assertThat(doubts("rule r { when any stops must not be caused by any sends Shop }"))
        .singleElement()
        .asString()
        .contains("did you mean 'Ship'");
  }

  @Test
  void aShownFieldIsLookedUpAndAnEmptyCatalogDoubtsNothing() throws RuleException {
    assertThat(doubts("show orderid"))
        .singleElement()
        .asString()
        .contains("did you mean 'orderId'");
    assertThat(CatalogCheck.check("f", "show orderid", List.of())).isEmpty();
  }

  @Test
  void aDeclaredClassIsDoubtedIfItLooksMisspelt() throws RuleException {
    assertThat(doubts("actor A = class Depot actor B = class SomeSupertype")).isEmpty();
    assertThat(doubts("actor A = class Depott actor B = class shpo.Checkout"))
        .containsExactly(
            "f:1:1: no agent has seen an actor that fits the kind 'A'; did you mean 'Depot'?",
            "f:1:24: no agent has seen an actor that fits the kind 'B'; did you mean 'Checkout'?");
  }

  @Test
  void aDeclarationIsDoubtedThoughItsKindWasSeenUnderAnotherText() throws RuleException {
    var seen = new Sighting("Store", "shop.Depot$", EventKind.START, "", List.of(), List.of());

    assertThat(CatalogCheck.check("f", "actor Store = class Depott", List.of(CATALOG.get(1), seen)))
        .isNotEmpty();
  }

  @Test
  void aDeclarationMayNameASupertypeThatResemblesAKnownClass() throws RuleException {
    List<String> supertypes = List.of("shop.Depots");
    var seen = new Sighting("Depot", "shop.Depot", EventKind.START, "", supertypes, List.of());

    assertThat(CatalogCheck.check("f", "actor Store = class Depots", List.of(seen))).isEmpty();
    assertThat(
            CatalogCheck.check(
                "f",
                "rule r { when any sends Depots must be preceded by any starts within 1s }",
                List.of(seen)))
        .as("an actor's supertype is no message")
        .isNotEmpty();
  }

  @Test
  void anEventThatOnlyAnotherServiceHasHadIsDoubted() throws RuleException {
    var pay = new Sighting("Till", "", EventKind.RECEIVE, "shop.Pay", List.of(), List.of());
    String file =
        "applies to service \"shipping\""
            + " rule r { when any starts must be preceded by any receives Pay within 1s }";

    assertThat(CatalogCheck.check("f", file, List.of(pay.alsoIn(List.of("billing")))))
        .singleElement()
        .asString()
        .contains("seen only in 'billing'");
    for (List<String> services : List.of(List.<String>of(), List.of(""), List.of("shipping"))) {
      assertThat(CatalogCheck.check("f", file, List.of(pay.alsoIn(services)))).isEmpty();
    }
  }

  private static List<String> doubts(String rules) throws RuleException {
    return CatalogCheck.check("f", rules, CATALOG).stream().map(Object::toString).toList();
  }
}
