package io.causeline.engine;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Scene.Entity;
import io.causeline.rules.RuleException;
import org.junit.jupiter.api.Test;
import scala.runtime.EnumValue;

/** The classes here are laid out as Scala 3 compiles {@code enum Reply { case Free, Declined }}. */
class EnumCaseTest {
  abstract static class Reply {}

  static final class Shared extends Reply implements EnumValue {}

  static final class Reply$ {
    public static final Reply Free = new Shared();
    public static final Reply Declined = new Shared();

    private Reply$() {}
  }

  @Test
  void aCaseIsMatchedByItsNameThoughItSharesItsClass() throws RuleException {
    Scene scene = new Scene("rule r { never Bank sends Reply.Declined }");
    Entity bank = scene.east.start("Bank", 1).wakes();
    bank.sends(Reply$.Free);
    bank.sends(Reply$.Declined);
    scene.pass(ofSeconds(3));

    assertThat(scene.reports())
        .singleElement()
        .matches(it -> it.summary().contains("case Declined"));
    assertThat(scene.gaps()).isEmpty();
  }
}
