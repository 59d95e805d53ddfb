package io.causeline.engine.loss;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class LossStoreTest {
  private static final Set<Hidden> WITH_SUBJECT = Set.of(Hidden.STEP_IDS, Hidden.STATE_OF_SLOT);

  @ParameterizedTest
  @EnumSource
  void aLossHidesOnlyItsOwnThingAndTimeAfterACheckpoint(Hidden lost) {
    var store = new LossStore();
    assertThat(store.add(new Loss(lost, 3, "Dock", 10, 20, null))).isTrue();
    assertThat(store.add(new Loss(lost, 3, "Dock", 21, 30, null))).isFalse();
    var out = new ByteWriter();
    store.write(out);
    var restored = new LossStore();
    restored.read(new ByteReader(out.toArray()));

    assertThat(Hidden.values()).filteredOn(it -> hides(restored, it, 30)).containsExactly(lost);
    assertThat(hides(restored, lost, 31)).isFalse();
  }

  private static boolean hides(LossStore store, Hidden hidden, long time) {
    return WITH_SUBJECT.contains(hidden)
        ? store.hide(hidden, "Dock", time, time)
        : store.hide(hidden, time, time);
  }
}
