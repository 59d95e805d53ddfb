package io.causeline.wire.batch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.causeline.wire.BatchHeader;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.LossCause;
import io.causeline.wire.Mark;
import io.causeline.wire.Notice;
import io.causeline.wire.OldFormats;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Role;
import io.causeline.wire.Shape;
import io.causeline.wire.Stamp;
import io.causeline.wire.WireException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Spools and monitors' disks hold batches across a restart, so their bytes are fixed. */
class BatchTest {
  private static final String FORMAT_2 =
      "0201a08d0607010102be9a0c9f8d0628fa01030100f0930980e209000466756c6ce1d49a0c000116"
          + "04446f636b0104446f636b06612e446f636b010300010d03442d31010105ac020400021401020101"
          + "1c0752656c65617365010752656c656173650108736869706d656e74039c9301";
  private static final String FORMAT_5 =
      "0501a08d0607010102be9a0c9f8d0628fa01030107f0930980e2090000000466756c6c4500011604"
          + "446f636b0104446f636b06612e446f636b01030001011c0752656c65617365010752656c65617365"
          + "0108736869706d656e74030320a1c404c292020000000000011402020101000201000000010a0000"
          + "0000000001010000000102000001ac0200000001040000020001000101e7240000010100000d0344"
          + "2dff010000000000000000";
  private static final Role DOCK =
      new Role("Dock", List.of("Dock"), "a.Dock", Role.Nature.ENTITY, 3);
  private static final Shape RELEASE =
      new Shape("Release", List.of("Release"), List.of("shipment"), 3);
  private static final Notice LOSS =
      new Notice.Loss(
          150_000, 160_000, Notice.Scope.STEPS, LossCause.of(LossCause.Kind.NOT_RECORDED, "full"));

  private final BatchWriter writer = new BatchWriter(7);
  private final Actor dock = new Actor();

  private byte[] secondBatch() {
    long start = writer.begin(RecordKind.START, 50_000, dock, DOCK, "D-1", 0, false, Stamp.NONE);
    writer.cause(Stamp.NONE, 0).message(null);
    writer.finish(99_999, 0, 3, false);
    long step = writer.begin(RecordKind.STEP, 100_010, dock, DOCK, "D-1", 1, false, start);
    writer.cause(Stamp.record(2, 300), 4).message(null);
    writer.begin(RecordKind.SEND, 100_020, dock, DOCK, "D-1", 1, false, step);
    writer.cause(step, Stamp.OWN).message(RELEASE).value(4711);
    writer.notice(LOSS);
    return writer.finish(199_999, 250, 3, false);
  }

  @Test
  void aBatchIsWrittenAsItAlwaysWas() {
    assertThat(HexFormat.of().formatHex(secondBatch())).isEqualTo(FORMAT_5);
  }

  @Test
  void newsComesBackWithItsOwnStepAndNoOther() {
    long previous = Stamp.NONE;
    for (int step = 0; step < 6; step++) {
      previous =
          writer.begin(RecordKind.STEP, 50_000 + step, dock, DOCK, "D", step, false, previous);
      writer.cause(Stamp.NONE, 0).message(null);
      writer.news(step % 3 == 1 ? 1_000 * step : 60_000);
    }
    var reader = new BatchReader();

    reader.open(writer.finish(99_999, 0, 3, false));
    assertThat(IntStream.range(0, 6).mapToLong(reader::news))
        .containsExactly(50_000L, 1_000L, 50_002L, 50_003L, 4_000L, 50_005L);
    reader.open(HexFormat.of().parseHex(FORMAT_5));
    assertThat(reader.news(1)).isEqualTo(reader.clock(1));
  }

  @Test
  void aBatchOfFormat3IsStillRead() {
    byte[] old = HexFormat.of().parseHex("03" + FORMAT_2.substring(2));

    assertThat(BatchHeader.read(old))
        .usingRecursiveComparison()
        .isEqualTo(BatchHeader.read(secondBatch()));
  }

  @Test
  void aLossKeepsItsCauseAndOneOfAnOldFormatGetsIt() {
    for (LossCause cause :
        List.of(
            LossCause.RING_FULL,
            LossCause.SWITCHED_OFF,
            LossCause.RAN_UNHEARD,
            LossCause.PEER_LEFT_BEHIND,
            LossCause.peerWithoutAgent("old:2552#1"),
            new LossCause(LossCause.Kind.PEER_WITHOUT_AGENT, "old", "peer old has no agent"),
            LossCause.of(LossCause.Kind.NOT_RECORDED, "peer review was not recorded"))) {
      Notice.Scope scope =
          switch (cause.kind()) {
            case PEER_WITHOUT_AGENT, PEER_LEFT_BEHIND -> Notice.Scope.PEER;
            default -> Notice.Scope.ALL;
          };
      var loss = new Notice.Loss(5, 6, scope, cause);
      ByteWriter out = new ByteWriter().int8(0).varint(5).varint(6).varint(scope.ordinal());
      Notice.write(loss, out.text(cause.text()));
      ByteReader in = new ByteReader(out.toArray());

      assertThat(Notice.read(in)).as("in words").isEqualTo(loss);
      assertThat(Notice.read(in)).as("typed").isEqualTo(loss);
    }
  }

  @Test
  void aBuiltInShapeOfAnOldFormatGetsItsMark() {
    String[] state = {"state", "writer", "age"};
    assertThat(markOfOld("(completions)")).isEqualTo(Mark.COMPLETIONS);
    assertThat(markOfOld("(persisted)")).isEqualTo(Mark.PERSISTED);
    assertThat(markOfOld("(writing)", state)).isEqualTo(Mark.WRITING);
    assertThat(markOfOld("(leaving)", state)).isEqualTo(Mark.LEAVING);
    assertThat(markOfOld("(recovered)", state)).isEqualTo(Mark.RECOVERED);
    assertThat(markOfOld("(completion)")).isEqualTo(Mark.NONE);
  }

  private static Mark markOfOld(String name, String... fields) {
    ByteWriter out = new ByteWriter().text(name).texts(List.of()).texts(List.of(fields)).varint(0);
    return Shape.read(new ByteReader(out.toArray())).mark();
  }

  @Test
  void anArchivedBatchThatNamesShardsIsStillRead() {
    ByteWriter shards =
        new ByteWriter().int8(3).text("Dock").varint(10).varint(1).varint(3).varint(5);
    ByteReader in = new ByteReader(shards.toArray());

    assertThat(Notice.read(in)).isEqualTo(new Notice.Unused());
    assertThat(in.remaining()).isZero();
  }

  @Test
  void aBatchShowsHowFarTheLossesOfEarlierOnesReached() {
    secondBatch();

    assertThat(BatchHeader.read(writer.finish(299_999, 0, 3, false)).latestEarlier())
        .isEqualTo(160_000);
  }

  @Test
  void aBatchIsReadWithoutTheOneBefore() {
    assertIsSecondBatch(HexFormat.of().parseHex(FORMAT_2), OldFormats.withoutCollections(RELEASE));
    assertIsSecondBatch(HexFormat.of().parseHex(FORMAT_5));
  }

  private static void assertIsSecondBatch(byte[] batch) {
    assertIsSecondBatch(batch, RELEASE);
  }

  private static void assertIsSecondBatch(byte[] batch, Shape release) {
    BatchReader reader = new BatchReader();

    assertThat(reader.open(batch))
        .isEqualTo(
            new BatchHeader(
                7,
                1,
                true,
                false,
                false,
                1,
                2,
                100_000,
                199_999,
                50_000,
                100_020,
                250,
                3,
                List.of(LOSS)));
    assertThat(reader.role(0)).isEqualTo(DOCK);
    assertThat(reader.values().get(reader.idPlace(reader.actor(0)))).isEqualTo("D-1");
    assertThat(List.of(reader.clock(0), reader.previous(0), reader.cause(0), reader.step(0)))
        .containsExactly(100_010L, Stamp.record(7, 0), Stamp.record(2, 300), 1L);
    assertThat(reader.shape(1)).isEqualTo(release);
    assertThat(reader.values().get(reader.fieldsPlace(1))).isEqualTo(4711L);
  }

  @Test
  void aHeaderSaysWhichSlicesItVouchesFor() {
    BatchHeader first = BatchHeader.read(writer.finish(549_999, 0, 1, false));
    BatchHeader rest = BatchHeader.read(writer.finish(599_999, 0, 1, false));
    BatchHeader quiet = BatchHeader.read(writer.finish(950_000, 0, 1, false));
    BatchHeader last = BatchHeader.read(writer.finish(960_000, 0, 1, true));

    assertThat(List.of(first, rest, quiet, last))
        .map(
            header ->
                List.of(header.firstSliceCovered(), header.slice(), header.lastSliceCovered()))
        .containsExactly(
            List.of(0L, 5L, 4L),
            List.of(5L, 5L, 5L),
            List.of(6L, 6L, 8L),
            List.of(9L, 9L, Long.MAX_VALUE));
    assertThat(List.of(first, rest, quiet, last))
        .map(BatchHeader::opensSlice)
        .containsExactly(true, false, true, true);
    assertThat(List.of(first, rest, quiet, last))
        .map(BatchHeader::spansSlices)
        .containsExactly(true, false, true, true);
  }

  @Test
  void aLargerClockErrorChangesNothingElse() {
    byte[] batch = secondBatch();

    assertThat(FinishedBatch.withClockError(batch, 1)).isEqualTo(batch);
    assertThat(BatchHeader.read(FinishedBatch.withClockError(batch, 1 << 20)))
        .isEqualTo(BatchHeader.read(batch).withClockError(1 << 20));
  }

  @Test
  void anotherFormatIsRefusedByItsNumber() {
    byte[] batch = secondBatch();
    batch[0] = 1;

    assertThatThrownBy(() -> BatchHeader.read(batch)).hasMessage("batch format 1 is not 5");
  }

  @Test
  void aDamagedHeaderIsRefusedOrElseInRange() {
    byte[] batch = secondBatch();
    Random random = new Random(1);
    int accepted = 0;
    for (int attempt = 0; attempt < 50_000; attempt++) {
      byte[] damaged =
          Arrays.copyOf(batch, attempt % 8 == 0 ? random.nextInt(batch.length) + 1 : batch.length);
      int at = random.nextInt(Math.min(40, damaged.length));
      // Runs of high bytes make the longest numbers.
      Arrays.fill(
          damaged,
          at,
          Math.min(damaged.length, at + 1 + random.nextInt(10)),
          (byte) random.nextInt(256));
      try {
        BatchHeader header = BatchHeader.read(damaged);
        assertThat(header.node()).isBetween(1, Stamp.NODE_MAX);
        assertThat(header.records()).isBetween(0, damaged.length);
        assertThat(
                LongStream.of(
                        header.number(),
                        header.firstSeq(),
                        header.slice(),
                        header.watermark() + 1,
                        header.latest(),
                        header.latestEarlier(),
                        header.clockErrorMicros())
                    .min()
                    .orElseThrow())
            .isNotNegative();
        accepted++;
      } catch (WireException refused) {
        assertThat(refused.getMessage()).isNotBlank();
      }
    }

    assertThat(accepted).isBetween(1, 49_000);
  }
}
