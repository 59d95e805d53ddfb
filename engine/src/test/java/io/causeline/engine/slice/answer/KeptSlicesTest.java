package io.causeline.engine.slice.answer;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.host.EngineConfig;
import io.causeline.engine.pieces.Sealed;
import io.causeline.engine.plan.RecordTypes;
import io.causeline.engine.protocol.Extent;
import io.causeline.engine.slice.link.Records;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class KeptSlicesTest {
  private static final long NOW = 10_000_000;

  private final RecordTypes types = new RecordTypes();
  private final long bytes = new Records(types).heapBytes();

  /** It has room for four decoded slices or pieces. */
  private final KeptSlices kept = new KeptSlices(new EngineConfig(11 * bytes));

  @Test
  void thePiecesThatQuestionsReadLastStayThoughNewSlicesFillTheRoom() {
    List<KeptSlice> slices = LongStream.range(0, 6).mapToObj(this::keep).toList();
    for (KeptSlice linked : slices.subList(3, 6)) {
      linked.records = new Records(types);
      linked.linkedAt = NOW;
    }
    long now = NOW;
    for (int read : new int[] {0, 2, 0, 1}) {
      slices.get(read).decodedPieces.putIfAbsent(0, new Records(types));
      slices.get(read).piecesWereRead = true;
      kept.noteDecoded(2 * bytes);
      kept.tidy(now++);
      // The slice that is linked next takes what was given back.
      kept.takeRecords(types);
    }

    assertThat(slices)
        .filteredOn(it -> !it.decodedPieces.isEmpty())
        .isEqualTo(slices.subList(0, 2));
    assertThat(slices).filteredOn(it -> it.records != null).isEqualTo(slices.subList(4, 6));
  }

  @Test
  void aSliceStaysDecodedUntilLaterOnesAreLinkedHoweverLongThatTakes() {
    KeptSlice early = keep(0);
    early.records = new Records(types);
    early.linkedAt = NOW;
    keep(10).linkedAt = 2 * NOW;
    kept.tidy(2 * NOW);
    assertThat(early.records).isNotNull();

    keep(100).linkedAt = 3 * NOW;
    kept.tidy(3 * NOW);
    assertThat(early.records).isNull();
  }

  private KeptSlice keep(long number) {
    var extent = new Extent(number, number, IntList.of(), 0, 0, new long[0]);
    var slice = new KeptSlice(new Sealed(extent, List.of(), List.of(), List.of(), 0));
    kept.put(slice);
    return slice;
  }
}
