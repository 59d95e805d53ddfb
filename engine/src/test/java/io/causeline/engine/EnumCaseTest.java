package io.causeline.engine;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.Scene.Entity;
import io.causeline.rules.RuleException;
import org.junit.jupiter.api.Test;
import scala.runtime.EnumValue;

/** The classes here are laid out as Scala 3 compiles {@code enum Reply { case Free, Declined }}. */
@SuppressWarnings("SameNameButDifferent") // One rule names both enums.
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
    assertOnlySecondIsReported(Reply$.Free, Reply$.Declined);
  }

  @Test
  void soIsThatOfAnEnumInsideAMethod() throws RuleException {
    abstract class Reply {}
    final class Case extends Reply implements EnumValue {
      private final String name;

      Case(String name) {
        this.name = name;
      }

      @SuppressWarnings({"unused", "EffectivelyPrivate"}) // The recorder calls it by its name.
      public String productPrefix() {
        return name;
      }
    }

    assertOnlySecondIsReported(new Case("Free"), new Case("Declined"));
  }

  private static void assertOnlySecondIsReported(Object free, Object declined)
      throws RuleException {
    Scene scene = new Scene("rule r { never Bank sends Reply.Declined }");
    Entity bank = scene.east.start("Bank", 1).wakes();
    bank.sends(free);
    bank.sends(declined);
    scene.pass(ofSeconds(3));

    assertThat(scene.reports())
        .singleElement()
        .matches(it -> it.summary().contains("case Declined"));
    assertThat(scene.gaps()).isEmpty();
  }
}
