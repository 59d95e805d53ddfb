package io.causeline.engine.judge.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.protocol.Use;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class TriggerStateTest {
  @ParameterizedTest
  @EnumSource
  void whatHasBeenSaidOfATriggerIsNeverTakenBack(TriggerState before) {
    for (TriggerState.Change change : TriggerState.Change.values()) {
      TriggerState after = before.after(change);

      assertThat(after).isNotEqualTo(TriggerState.NEW).isEqualTo(after.after(change));
      assertThat(after.isUnderGap())
          .isEqualTo(before.isUnderGap() || change == TriggerState.Change.DOUBTED);
      assertThat(after.hasVerdict())
          .isEqualTo(before.hasVerdict() || change != TriggerState.Change.CONFIRMED);
      for (TriggerState.Change other : TriggerState.Change.values()) {
        assertThat(after.after(other)).isEqualTo(before.after(other).after(change));
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void itFitsItsWordAndChangesNothingElse(TriggerState state) {
    long use = Use.withState(-1L, state.ordinal());

    assertThat(TriggerState.of(use)).isEqualTo(state);
    assertThat(Use.withState(use, 7)).isEqualTo(-1L);
  }
}
