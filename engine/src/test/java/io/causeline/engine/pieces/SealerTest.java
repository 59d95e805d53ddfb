package io.causeline.engine.pieces;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.host.Owners;
import io.causeline.engine.host.RuleEdition;
import io.causeline.engine.host.Situation;
import io.causeline.engine.host.Timing;
import io.causeline.engine.protocol.Announcement;
import io.causeline.engine.protocol.Silences;
import io.causeline.report.ForgottenNodes;
import io.causeline.report.NodeState;
import io.causeline.report.NodeState.Status;
import io.causeline.report.OpenSince;
import io.causeline.report.coverage.Reviews;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.LossCause;
import io.causeline.wire.NodeRanges;
import io.causeline.wire.Notice;
import io.causeline.wire.Slices;
import io.causeline.wire.batch.BatchWriter;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A slice is sealed once each node's records for it are here, or are given up as a hole. */
class SealerTest implements PieceSource {
  private static final long SLICE = 100;
  private static final long START = Slices.firstMicro(SLICE);
  private static final long END = Slices.lastMicro(SLICE);

  private final PieceIndex index = new PieceIndex();
  private final BatchWriter east = started(1);
  private final BatchWriter west = started(2);
  private NodeState westState = new NodeState(2, "west", 0, Status.LIVE, 0);
  private boolean othersHaveAnswered = true;

  private record Held(BatchHeader header, byte[] bytes) implements Piece {}

  @Override
  public PieceIndex index() {
    return index;
  }

  @Override
  public boolean fetchMissing(long slice, List<NodeState> missing) {
    return othersHaveAnswered;
  }

  @Override
  public long retentionMicros() {
    return Long.MAX_VALUE;
  }

  @Test
  void aFirstPieceThatComesLateTellsItsLossInTheSlicesThatItSpans() {
    arrives(east, END);
    westState = new NodeState(3, "west", START, Status.LIVE, START);
    BatchWriter joiner = new BatchWriter(3);
    long begun = END + 30 * Slices.MICROS;
    var loss = new Notice.Loss(1, begun, Notice.Scope.ALL, LossCause.RAN_UNHEARD);
    joiner.notice(loss);
    arrives(joiner, begun);

    assertThat(sealedAt(begun).foretold()).containsExactly(Announcement.of(3, loss));
  }

  private BatchWriter started(int node) {
    BatchWriter writer = new BatchWriter(node);
    arrives(writer, START - 2);
    arrives(writer, START - 1);
    return writer;
  }

  private void arrives(BatchWriter node, long watermark) {
    byte[] batch = node.finish(watermark, 0, 1, false);
    index.add(new Held(BatchHeader.read(batch), batch));
  }

  private static void isLost(BatchWriter node, long watermark) {
    node.finish(watermark, 0, 1, false);
  }

  private void westIs(Status status, long since) {
    westState = new NodeState(2, "west", 0, status, since);
  }

  private @Nullable Sealed sealAt(long now) {
    List<NodeState> roster = List.of(new NodeState(1, "east", 0, Status.LIVE, 0), westState);
    Owners nobody =
        new Owners() {
          @Override
          public List<String> backups(long slice) {
            return List.of();
          }

          @Override
          public List<String> live() {
            return List.of();
          }

          @Override
          public String ofSlice(long slice) {
            return "";
          }

          @Override
          public String ofPartition(int partition) {
            return "";
          }

          @Override
          public boolean isLive(String monitor) {
            return true;
          }
        };
    var situation =
        new Situation(
            now,
            now,
            roster,
            ForgottenNodes.NONE,
            List.of(),
            RuleEdition.NONE,
            List.of(),
            0,
            OpenSince.UNKNOWN,
            Reviews.NONE,
            Map.of(),
            Set.of(),
            Map.of(),
            nobody);
    return new Sealer(this).seal(SLICE, situation);
  }

  private Sealed sealedAt(long now) {
    return Objects.requireNonNull(sealAt(now), "the slice still waits");
  }

  private void assertWestLacks(long from, long to, long now) {
    Sealed sealed = sealedAt(now);
    assertThat(sealed.extent().whole()).isFalse();
    var silences = new Silences(0, sealed.silent(), NodeRanges.NONE);
    assertThat(Stream.concat(sealed.holes().stream(), silences.holes(sealed.extent()).stream()))
        .singleElement()
        .extracting(Announcement::node, Announcement::from, Announcement::to)
        .containsExactly(2, from, to);
  }

  @Test
  void itWaitsForTheRosterAndForEveryLiveNodesLastPiece() {
    arrives(east, END);
    arrives(west, START + 10);
    assertThat(sealAt(END + Timing.PROMISE)).isNull();

    arrives(west, END);
    assertThat(sealAt(END - 1)).isNull();
    assertThat(sealedAt(END).extent().whole()).isTrue();
    assertThat(sealedAt(END).pieces()).hasSize(3);
  }

  @Test
  void aPieceThatIsLostBetweenTwoOthersIsAHoleOnceTheNodeIsFarAhead() {
    arrives(east, END);
    arrives(west, START + 10);
    isLost(west, START + 20);
    arrives(west, END);
    arrives(west, END + Timing.AGENT_RESENDS - 1);
    assertThat(sealAt(END + Timing.PROMISE)).isNull();

    arrives(west, END + Timing.AGENT_RESENDS);
    othersHaveAnswered = false;
    assertThat(sealAt(END + Timing.PROMISE)).isNull();

    othersHaveAnswered = true;
    assertWestLacks(START + 11, END, END + Timing.PROMISE);
  }

  @Test
  void aLostFirstPieceIsAHoleThoughTheLastIsHere() {
    arrives(east, END);
    isLost(west, START + 10);
    arrives(west, END + Timing.AGENT_RESENDS);

    assertWestLacks(START, END, END + Timing.PROMISE);
  }

  @Test
  void aNodeThatWasAlreadySilentIsNotWaitedFor() {
    arrives(east, END);
    westIs(Status.SILENT, START - 1);

    assertWestLacks(START, END, END);
  }

  @Test
  void theHoleOfANodeThatIsGoneEndsWithIt() {
    arrives(east, END);
    westIs(Status.GONE, START + 500);
    assertThat(sealAt(END)).isNull();
    assertWestLacks(START, START + 500, END + Timing.RETRY);

    westIs(Status.GONE, START - Slices.MICROS);
    assertThat(sealedAt(END).holes()).isEmpty();
  }

  @Test
  void slicesThatEveryNodeHasVouchedForAreSealedTogether() {
    BatchWriter one = new BatchWriter(1);
    BatchWriter other = new BatchWriter(2);
    for (BatchWriter node : List.of(one, other)) {
      arrives(node, START - 2);
    }
    arrives(one, Slices.lastMicro(SLICE + 50));
    arrives(other, Slices.lastMicro(SLICE + 30));

    assertThat(sealedAt(Slices.lastMicro(SLICE + 60)).extent().lastSlice()).isEqualTo(SLICE + 30);
    assertThat(sealedAt(Slices.lastMicro(SLICE + 20)).extent().lastSlice()).isEqualTo(SLICE + 20);
  }
}
