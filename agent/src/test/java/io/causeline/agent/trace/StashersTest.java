package io.causeline.agent.trace;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import testapp.Turns;

class StashersTest {
  @Test
  void aBehaviorMayStashThroughThoseThatItTurnsTo() {
    assertThat(Stashers.mayMakeStash(Turns.Waiting.class)).isTrue();
    assertThat(Stashers.mayMakeStash(Turns.Idle.class)).isTrue();
    assertThat(Stashers.mayMakeStash(Turns.Starting.class)).isTrue();
  }

  @Test
  void aChildsStashIsNotItsParents() {
    assertThat(Stashers.mayMakeStash(Turns.Parent.class)).isFalse();
  }
}
