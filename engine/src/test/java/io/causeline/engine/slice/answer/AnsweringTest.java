package io.causeline.engine.slice.answer;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.host.EngineConfig;
import io.causeline.engine.pieces.Sealed;
import io.causeline.engine.plan.RecordTypes;
import io.causeline.engine.protocol.Extent;
import io.causeline.engine.protocol.Question;
import io.causeline.engine.protocol.Vertex;
import io.causeline.engine.protocol.Walk;
import io.causeline.engine.slice.stored.RingOfActors;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AnsweringTest {
  @Test
  void anAnswerEndsWithItsRoomAndSaysThatItIsPartial() {
    var config = new EngineConfig(64 << 20);
    var extent = new Extent(1, 1, IntList.of(), 0, 0, new long[0]);
    var slice =
        new KeptSlice(new Sealed(extent, new RingOfActors(1_000).next(1), List.of(), List.of(), 0));
    long[] all =
        IntStream.rangeClosed(1, 1_000).mapToLong(node -> RingOfActors.step(node, 1)).toArray();
    var question =
        new Question(Question.Kind.PAST, Walk.OWN, new long[] {1}, all, 0, Long.MAX_VALUE, 0);
    var task = new Answering.Task(question, List.of(slice), 10_000);

    new Answering(config, new RecordTypes(), new KeptSlices(config))
        .answer(List.of(task), false, 0);

    assertThat(task.reply.records.stream().mapToInt(Vertex::heapBytes).sum())
        .isBetween(10_000, 11_000);
    assertThat(task.reply.partial).isTrue();
  }
}
