package io.causeline.engine.slice.stored;

import io.causeline.engine.archive.Archive;
import io.causeline.engine.archive.Stored;
import io.causeline.engine.plan.RecordTypes;
import io.causeline.engine.protocol.Holdings;
import io.causeline.engine.protocol.Question;
import io.causeline.engine.protocol.Reply;
import io.causeline.engine.protocol.Vertex;
import io.causeline.engine.protocol.Walk;
import io.causeline.engine.slice.answer.Answerer;
import io.causeline.engine.slice.answer.KeptSlice;
import io.causeline.engine.slice.link.Linker;
import io.causeline.engine.slice.link.PieceTable;
import io.causeline.engine.slice.link.RecordIndex;
import io.causeline.engine.slice.link.Records;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Answers a question about a long time from the few archived slices that concern its subjects. One
 * thread uses it.
 */
final class ArchiveAnswerer {
  /** A question that concerns more slices gets a partial answer, so that others get their turn. */
  private static final int SLICES_MAX = 512;

  /**
   * Each spare copy that is searched is decoded whole, so a question may reach only so many
   * records.
   */
  private static final int SPARE_RECORDS_MAX = 4_000_000;

  /** A search asks about the same slices round after round. */
  private static final int SLICES_KEPT_OPEN = 64;

  private final Archive archive;
  private final long decodedBytesMax;
  private final Map<Stored, ArchivedSlice> open = new LinkedHashMap<>(16, 0.75f, true);
  private RecordTypes types = new RecordTypes();
  private Answerer answerer;

  /** It indexes only single pieces, since it would keep the room that a whole slice took. */
  private Linker linker = new Linker(types, 0);

  private long decodedBytes;
  private long spareRecords;

  ArchiveAnswerer(Archive archive, long decodedBytesMax) {
    this.archive = archive;
    this.decodedBytesMax = decodedBytesMax;
    answerer = new Answerer(types, bytes -> decodedBytes += bytes);
  }

  /**
   * What it has found stays in the reply if the disk then fails, but the reply then holds nothing.
   *
   * @param searched null to leave out the spare copies. Otherwise it searches any copy of the other
   *     slices than these
   */
  void answer(Question question, @Nullable Holdings searched, Reply reply) throws IOException {
    boolean past = question.kind() == Question.Kind.PAST;
    // What it holds can show that a record which is not found is from before the question's time.
    boolean tellsHoldings = !past || question.from() > 0;
    reply.reachedFrom = tellsHoldings ? archive.firstReaching(question.from()) : 0;
    long first = Math.max(question.slices()[0], reply.reachedFrom);
    long last = question.slices()[1];
    Map<Stored, LongArrayList> concerned =
        past
            ? concerned(archive, question, question.slices()[0], Long.MAX_VALUE)
            : concerned(archive, question, first, last);
    concerned.keySet().removeIf(slice -> !isDue(slice.head(), searched));
    reply.partial |= concerned.size() > SLICES_MAX;
    spareRecords = 0;
    try {
      if (question.walk() == Walk.BY_THREAD) {
        reply.partial |=
            archive.firstStored(first, last).stream()
                .anyMatch(it -> new ArchivedSlice(archive, it).isOld);
      }
      concerned.entrySet().stream()
          .limit(SLICES_MAX)
          .forEach(slice -> answer(question.of(slice.getValue()), slice.getKey(), reply));
    } catch (UncheckedIOException unreadable) {
      throw unreadable.getCause();
    }
    if (tellsHoldings) {
      archive.addHoldings(first, last, false, reply.holdings);
    }
    if (tellsHoldings && searched != null) {
      archive.addHoldings(first, last, true, reply.holdings);
    }
  }

  static boolean isDue(Stored.Head head, @Nullable Holdings searched) {
    return searched == null
        ? !head.spare()
        : !searched.cover(head.slice(), head.lastSlice(), node -> !head.lacking().contains(node));
  }

  /** The slices in {@code first..last} that may have an answer, each with its subjects. */
  static Map<Stored, LongArrayList> concerned(
      Archive archive, Question question, long first, long last) throws IOException {
    Map<Stored, LongArrayList> concerned = new LinkedHashMap<>();
    for (SubjectKeys each : SubjectKeys.of(question)) {
      Set<Stored> slices = new LinkedHashSet<>();
      for (long key : each.keys()) {
        archive.find(key, Math.max(first, each.firstSlice()), last, slices);
      }
      for (Stored slice : slices) {
        concerned.computeIfAbsent(slice, unused -> new LongArrayList()).addAll(each.subject());
      }
    }
    return concerned;
  }

  /** It leaves the piece's records for the answer, which then need not decode them again. */
  private RecordIndex indexPiece(KeptSlice slice, int piece) {
    Records records = new Records(types);
    RecordIndex index = index(new PieceTable(List.of(slice.table.pieces[piece])), linker, records);
    records.moveTo(slice.table, piece);
    slice.decodedPieces.put(piece, records);
    decodedBytes += records.heapBytes();
    return index;
  }

  private RecordIndex index(PieceTable table, Linker by, Records into) {
    RecordIndex index = by.keysOf(table, into).toIndex(table.size());
    decodedBytes += index.heapBytes();
    return index;
  }

  private void answer(Question question, Stored stored, Reply reply) {
    if (decodedBytes > decodedBytesMax) {
      open.clear();
      decodedBytes = 0;
      types = new RecordTypes();
      linker = new Linker(types, 0);
      answerer = new Answerer(types, bytes -> decodedBytes += bytes);
    } else if (open.size() > SLICES_KEPT_OPEN) {
      open.remove(open.keySet().iterator().next());
    }
    ArchivedSlice slice = open.computeIfAbsent(stored, key -> new ArchivedSlice(archive, key));
    if (slice.index == null && question.kind() != Question.Kind.PAST) {
      if (!stored.head().spare()) {
        slice.index = slice.finder(piece -> indexPiece(slice.slice, piece));
      } else if (spareRecords > SPARE_RECORDS_MAX) {
        reply.partial = true;
        return;
      } else {
        spareRecords += slice.slice.table.size();
        slice.index = index(slice.slice.table, new Linker(types, 0), new Records(types));
      }
    }
    int before = reply.records.size();
    answerer.answer(question, slice.slice, slice.index, reply);
    // Another monitor may have this slice with more pieces, and so with more that follows.
    for (Vertex record : reply.records.subList(before, reply.records.size())) {
      record.followedIn = stored.head().lacking().isEmpty() ? record.followedIn : 0;
    }
  }
}
