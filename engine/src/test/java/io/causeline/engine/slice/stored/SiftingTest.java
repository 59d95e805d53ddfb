package io.causeline.engine.slice.stored;

import static io.causeline.engine.slice.stored.ArchiveCluster.FIRST;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.archive.SliceKeys;
import io.causeline.engine.pieces.Sealed;
import io.causeline.engine.protocol.Extent;
import io.causeline.engine.protocol.Question;
import io.causeline.engine.protocol.Walk;
import io.causeline.engine.slice.answer.KeptSlice;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SiftingTest {
  /** Each of the cluster's slices has its own number as its only key. */
  @Test
  void spareCopiesThatWaitInABurstAreSiftedAndGoOnWaiting() {
    var cluster = new ArchiveCluster(3, 3, 1L << 30);
    cluster.config.timeIsReal = true;
    cluster.config.recordsOfABurst = 0;
    cluster.pass(1);
    cluster.lagMicros = 5_000_000;
    cluster.pass(1);
    long written = cluster.get(1).disk.bytes();
    long[] slices = LongStream.range(FIRST, FIRST + 21).toArray();
    long[] keys = {FIRST + 3, FIRST + 15};
    var question = new Question(Question.Kind.INCARNATIONS, Walk.OWN, slices, keys, 0, 0, 0);

    var sifting = new Sifting(cluster.get(1).old, question, 0, () -> {});
    cluster.get(1).old.tick();

    assertThat(LongStream.of(slices).filter(slice -> !sifting.rulesOut(kept(slice))))
        .as("one that is stored, one that waits, and one that has not come")
        .containsExactly(FIRST + 3, FIRST + 15, FIRST + 20);
    assertThat(cluster.get(1).disk.bytes()).isPositive().isEqualTo(written);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 255, 256, 20_000})
  void keysOnTheHeapFindAllThatTheyHaveAndFewOthers(int count) {
    var random = new Random(count);
    long[] own = random.longs(count).toArray();
    SliceKeys keys = SliceKeys.of(own.clone(), count);

    assertThat(LongStream.of(own).allMatch(keys::mayHave)).isTrue();
    assertThat(random.longs(1_000).filter(keys::mayHave)).isEmpty();
  }

  private static KeptSlice kept(long slice) {
    var extent = new Extent(slice, slice, IntList.of(), 0, 0, new long[0]);
    return new KeptSlice(new Sealed(extent, List.of(), List.of(), List.of(), 0));
  }
}
