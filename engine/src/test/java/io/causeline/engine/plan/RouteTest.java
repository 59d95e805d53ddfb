package io.causeline.engine.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.host.RuleEdition;
import io.causeline.rules.RuleCompiler;
import io.causeline.rules.RuleException;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Role;
import io.causeline.wire.Shape;
import java.util.List;
import org.junit.jupiter.api.Test;

class RouteTest {
  private static final Object[] VALUES = {"main", 7L};

  @Test
  void aTypeThatIsInDoubtNeitherMatchesNorFailsTo() throws RuleException {
    assertThat(route("Done", 7).bind(VALUES, Route.unbound(0))).isEqualTo(Answer.YES);
    Route doubted = route(Shape.inDoubt("Done"), 7);
    assertThat(doubted.bind(VALUES, Route.unbound(0))).isEqualTo(Answer.UNKNOWN);
    assertThat(doubted.problem(VALUES)).contains("write its package");
  }

  @Test
  void itsFieldsCanStillRuleItOut() throws RuleException {
    assertThat(route(Shape.inDoubt("Done"), 8).bind(VALUES, Route.unbound(0))).isEqualTo(Answer.NO);
  }

  @Test
  void aFieldThatTheFrameworksClassLacksSettlesItsOwnPatternOnly() throws RuleException {
    String text = "rule bare { never any sends Done } rule own { never any sends Done(k: 1) }";

    assertThat(routes(text, Shape.inDoubt("Done")))
        .isNotEmpty()
        .allMatch(route -> route.pattern.fields().isEmpty());
  }

  @Test
  void theSameHoldsWhereTheFrameworksClassIsNeverRecorded() throws RuleException {
    String bare = "rule r { never any sends Done }";
    String own = "rule r { never any sends Done(k: 1) }";
    String unlessOwn = Shape.unrecordedUnlessOwn("Done", "k");

    assertThat(routes(bare, unlessOwn)[0].ownClassMeant()).isEmpty();
    assertThat(routes(own, unlessOwn, Shape.unrecorded("Done"))[0].ownClassMeant())
        .containsExactly("Done", "k");
  }

  @Test
  void anUnrecordedEventIsUnderNoKeyEvenIfTheKeyIsEmpty() throws RuleException {
    Route omitted = route(Shape.unrecorded("Done"), 7);
    assertThat(omitted.bind(VALUES, Route.unbound(0))).isEqualTo(Answer.UNKNOWN);
    assertThat(omitted.hasKey(Route.unbound(0))).isFalse();
    assertThat(omitted.problem(VALUES)).contains("is not recorded");
  }

  @Test
  void anAlternativeIsPassedOverOnlyIfItsCollectionWouldHaveBeenRead() throws RuleException {
    String text = "rule r { never any sends Done(id: 8) or any sends Done(others[]: 8) }";

    assertThat(routes(text, "Done"))
        .extracting(route -> route.bind(VALUES, Route.unbound(0)))
        .containsOnly(Answer.NO);
    assertThat(routes(text, "Done", Shape.NO_COLLECTIONS))
        .extracting(route -> route.bind(VALUES, Route.unbound(0)))
        .containsOnly(Answer.NO, Answer.UNKNOWN);
  }

  private static Route route(String type, int wantedId) throws RuleException {
    return routes("rule r { never any sends Done(id: %d) }".formatted(wantedId), type)[0];
  }

  private static Route[] routes(String text, String... types) throws RuleException {
    Plan plan = new Plan();
    plan.install(RuleEdition.NONE.next(RuleCompiler.compile("test.rules", text).rules(), 1, 0));
    Shape shape = new Shape("Done", List.of(types), List.of("id"), 1);
    return plan.routes(new RecordTypes().of(Role.THREAD, shape, RecordKind.ROOT));
  }
}
