package io.causeline.engine.slice.stored;

import static io.causeline.engine.slice.stored.RingOfActors.step;
import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.engine.archive.Archive;
import io.causeline.engine.archive.MemoryFiles;
import io.causeline.engine.archive.Stored;
import io.causeline.engine.pieces.Piece;
import io.causeline.engine.plan.RecordTypes;
import io.causeline.engine.protocol.Holdings;
import io.causeline.engine.protocol.Question;
import io.causeline.engine.protocol.Reply;
import io.causeline.engine.protocol.Walk;
import io.causeline.engine.slice.link.IndexKeys;
import io.causeline.engine.slice.link.Linker;
import io.causeline.engine.slice.link.PieceTable;
import io.causeline.engine.slice.link.Records;
import io.causeline.engine.slice.link.Unstored;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Role;
import io.causeline.wire.Slices;
import io.causeline.wire.Stamp;
import io.causeline.wire.batch.Actor;
import io.causeline.wire.batch.BatchWriter;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ArchivedSliceTest {
  private static final long ROOMY = 1L << 30;
  private static final int SLICES_OF_OLD_ARCHIVE = 35;

  private final MemoryFiles files = new MemoryFiles();
  private final SliceLayout layout = new SliceLayout();

  @ParameterizedTest
  @ValueSource(ints = {2, 40, 4_200})
  void whatFollowsARecordIsFound(int nodes) throws IOException {
    var archive = new Archive(files, ROOMY, ROOMY);
    var ring = new RingOfActors(nodes);
    for (long slice = 1; slice <= 4; slice++) {
      store(archive, slice, ring.next(slice));
    }

    assertFollowersAreFound(archive, nodes, 4);
  }

  /** Some causes are recent enough to share a key, and the others have their own. */
  @Test
  void whatFollowsABusyNodesRecordIsFoundHoweverLate() throws IOException {
    var archive = new Archive(files, ROOMY, ROOMY);
    var writer = new BatchWriter(1);
    var role = new Role("Hop", List.of("Hop"), "a.Hop", Role.Nature.PLAIN, 0);
    int slices = 20;
    int each = 300;
    for (int slice = 0; slice < slices; slice++) {
      for (int at = 0; at < each; at++) {
        long clock = Slices.firstMicro(slice + 1) + at;
        writer.begin(RecordKind.STEP, clock, new Actor(), role, "hop", 1, false, Stamp.NONE);
        boolean follows = slice > 0 && at == slice;
        writer.cause(follows ? Stamp.record(1, 15L * slice) : Stamp.NONE, 0).message(null);
      }
      byte[] batch = writer.finish(Slices.lastMicro(slice + 1), 0, 0, false);
      store(archive, slice + 1, List.of(new RingOfActors.Made(BatchHeader.read(batch), batch)));
    }

    for (int slice = 1; slice < slices; slice++) {
      assertThat(followersOf(Stamp.record(1, 15L * slice), archive, slices).records)
          .map(record -> record.id)
          .containsExactly(Stamp.record(1, (long) slice * each + slice));
    }
  }

  private static Reply followersOf(long record, Archive archive, long last) throws IOException {
    long[] slices = {1, last};
    long[] subject = {record, 0};
    var question =
        new Question(Question.Kind.FUTURE, Walk.ORDER, slices, subject, 0, Long.MAX_VALUE, 0);
    Reply reply = new Reply();
    new ArchiveAnswerer(archive, ROOMY).answer(question, new Holdings(), reply);
    return reply;
  }

  @Test
  void anArchiveOfTheLastReleaseOpensWholeAndGoesOn() throws IOException {
    try (var zip =
        new ZipInputStream(
            Objects.requireNonNull(getClass().getResourceAsStream("/format-1.archive.zip")))) {
      for (ZipEntry file = zip.getNextEntry(); file != null; file = zip.getNextEntry()) {
        byte[] bytes = zip.readAllBytes();
        files.append(file.getName(), bytes, bytes.length);
      }
    }
    var archive = new Archive(files, ROOMY, ROOMY);
    var ring = new RingOfActors(3);
    for (long slice = 1; slice <= 70; slice++) {
      List<Piece> pieces = ring.next(slice);
      if (slice > SLICES_OF_OLD_ARCHIVE) {
        store(archive, slice, pieces);
      }
      // Old and new slices are merged after the 64th.
      if (slice == SLICES_OF_OLD_ARCHIVE || slice == 40 || slice == 70) {
        archive = new Archive(files, ROOMY, ROOMY);
        assertFollowersAreFound(archive, 3, slice);
      }
    }
    assertThat(mayLackWaitsFrom(archive, SLICES_OF_OLD_ARCHIVE)).isTrue();
    assertThat(mayLackWaitsFrom(archive, SLICES_OF_OLD_ARCHIVE + 1)).isFalse();
  }

  private static boolean mayLackWaitsFrom(Archive archive, long slice) throws IOException {
    long[] slices = {slice, 70};
    var question =
        new Question(Question.Kind.INCARNATIONS, Walk.BY_THREAD, slices, new long[] {7}, 0, 0, 0);
    Reply reply = new Reply();
    new ArchiveAnswerer(archive, ROOMY).answer(question, new Holdings(), reply);
    return reply.partial;
  }

  @Test
  void aLegendIsStoredOnceInEachVolumeAndOutlastsEarlierVolumes() throws IOException {
    var archive = new Archive(files, 200_000, ROOMY);
    var ring = new RingOfActors(30);
    int smaller = 0;
    for (long slice = 1; slice <= 100; slice++) {
      List<byte[]> batches = store(archive, slice, ring.next(slice));
      Stored stored = archive.newestOf(archive.holdings(slice, slice), 1).get(0);

      assertThat(Unstored.bytesOf(new ArchivedSlice(archive, stored).slice.sealed.pieces()))
          .containsExactlyElementsOf(batches);
      int whole = batches.stream().mapToInt(batch -> batch.length).sum();
      smaller += archive.contentBytes(stored) < whole ? 1 : 0;
    }
    assertThat(archive.firstSlice()).isGreaterThan(1);
    assertThat(smaller).isBetween(50, 90);
  }

  private List<byte[]> store(Archive archive, long slice, List<Piece> pieces) throws IOException {
    var head = new Stored.Head(slice, slice, 0, IntList.of(), slice % 3 == 0);
    var types = new RecordTypes();
    var table = new PieceTable(pieces);
    IndexKeys keys = new Linker(types, 0).keysOf(table, new Records(types));
    Unstored described = Unstored.of(head, new long[0], table, keys);
    List<byte[]> batches = Objects.requireNonNull(Unstored.bytesOf(pieces));
    archive.add(head, described.keys(), layout.content(batches, described.directory()));
    return batches;
  }

  private static void assertFollowersAreFound(Archive archive, int nodes, long last)
      throws IOException {
    var answerer = new ArchiveAnswerer(archive, ROOMY);
    for (long slice = 1; slice < last; slice++) {
      for (int node = nodes; node > 0; node -= 1 + nodes / 100) {
        long[] subject = {step(node, slice), 0};
        var question =
            new Question(
                Question.Kind.FUTURE,
                Walk.ORDER,
                new long[] {1, last},
                subject,
                0,
                Long.MAX_VALUE,
                0);
        Reply reply = new Reply();
        answerer.answer(question, new Holdings(), reply);

        assertThat(reply.records)
            .map(record -> record.id)
            .containsExactlyInAnyOrder(
                step(node, slice + 1), node < nodes ? step(node + 1, slice) : step(1, slice + 1));
        assertThat(reply.partial).isFalse();
        assertThat(reply.holdings.cover(1, last, any -> true)).isTrue();
      }
    }
  }
}
