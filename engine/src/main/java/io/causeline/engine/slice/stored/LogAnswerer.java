package io.causeline.engine.slice.stored;

import io.causeline.engine.pieces.Piece;
import io.causeline.engine.pieces.Sealed;
import io.causeline.engine.plan.RecordType;
import io.causeline.engine.plan.RecordTypes;
import io.causeline.engine.protocol.Extent;
import io.causeline.engine.protocol.Holdings;
import io.causeline.engine.protocol.Question;
import io.causeline.engine.protocol.Reply;
import io.causeline.engine.protocol.Span;
import io.causeline.engine.protocol.ThreadKeys;
import io.causeline.engine.protocol.Vertex;
import io.causeline.engine.slice.answer.Answerer;
import io.causeline.engine.slice.answer.KeptSlice;
import io.causeline.engine.slice.link.Decoder;
import io.causeline.engine.slice.link.Linker;
import io.causeline.engine.slice.link.PieceTable;
import io.causeline.engine.slice.link.RecordIndex;
import io.causeline.engine.slice.link.Records;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.Mark;
import io.causeline.wire.Slices;
import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Answers questions from the log as {@link ArchiveAnswerer} does from the archive. The log has no
 * catalogs, so only a question about the past is cheap. One thread uses it, for one message.
 */
final class LogAnswerer {
  private final Copies copies;
  private final RecordTypes types = new RecordTypes();
  private final Answerer answerer = new Answerer(types, bytes -> {});
  private final Decoder decoder = new Decoder(types);
  private final Linker linker = new Linker(types, 0);
  private final Records records = new Records(types);
  private final ByteWriter values = new ByteWriter();
  private final Map<Long, List<Piece>> pieces = new HashMap<>();

  /**
   * A question and its reply.
   *
   * @param searched as for {@link Copies#inLog}
   */
  record Asked(Question question, @Nullable Holdings searched, Reply reply) {
    LongStream keys() {
      long[] subjects = question.subjects();
      int stride = question.kind() == Question.Kind.FUTURE ? 2 : 1;
      return IntStream.range(0, subjects.length / stride).mapToLong(at -> subjects[stride * at]);
    }
  }

  LogAnswerer(Copies copies) {
    this.copies = copies;
  }

  void answerPast(Question question, Reply reply) {
    LongStream.of(question.subjects())
        .map(this::sliceOf)
        .filter(slice -> slice != 0)
        .distinct()
        .forEach(
            slice -> {
              copies.spare.awaitTurn();
              var extent = new Extent(slice, slice, IntList.of(), 0, 0, new long[0]);
              var copy = new Sealed(extent, piecesOf(slice), List.of(), List.of(), 0);
              answerer.answer(question, new KeptSlice(copy), null, reply);
            });
  }

  /** The slice whose piece here holds a record, or 0. A node's ids rise with its slices. */
  private long sliceOf(long record) {
    long low = copies.index.firstSlice();
    long high = copies.index.latestUpTo(Long.MAX_VALUE);
    while (low <= high) {
      long middle = (low + high) >>> 1;
      BatchHeader nearest = null;
      for (long slice = copies.index.latestUpTo(middle);
          nearest == null && slice >= low;
          slice = copies.index.latestUpTo(slice - 1)) {
        nearest = nearestIn(slice, record);
      }
      if (nearest == null || Stamp.seq(record) >= nearest.firstSeq() + nearest.records()) {
        low = middle + 1;
      } else if (Stamp.seq(record) < nearest.firstSeq()) {
        high = nearest.slice() - 1;
      } else {
        return nearest.slice();
      }
    }
    return 0;
  }

  /** Of the pieces of the record's node, the last that begins by that record, or else the first. */
  private @Nullable BatchHeader nearestIn(long slice, long record) {
    BatchHeader nearest = null;
    for (Piece piece : piecesOf(slice)) {
      BatchHeader header = piece.header();
      if (header.node() == Stamp.node(record)
          && (nearest == null || header.firstSeq() <= Stamp.seq(record))) {
        nearest = header;
      }
    }
    return nearest;
  }

  private List<Piece> piecesOf(long slice) {
    return pieces.computeIfAbsent(slice, copies.index::of);
  }

  /** Answers questions that need an index. Each slice is read once for all of them. */
  void answerOthers(List<Asked> questions) {
    NavigableMap<Long, Sealed> slices = new TreeMap<>();
    Map<Long, List<Asked>> bySlice = new HashMap<>();
    for (Asked asked : questions) {
      Reply reply = asked.reply;
      reply.reachedFrom = Math.max(reply.reachedFrom, firstReaching(asked.question.from()));
      long[] range = asked.question.slices();
      Span span = new Span(Math.max(range[0], reply.reachedFrom), range[1]);
      for (Sealed copy : copies.inLog(span, asked.searched)) {
        Extent extent = slices.computeIfAbsent(copy.extent().slice(), unused -> copy).extent();
        if (Copies.addsTo(reply.holdings, extent.slice(), extent.lastSlice(), extent.lacking())) {
          bySlice.computeIfAbsent(extent.slice(), unused -> new ArrayList<>()).add(asked);
        }
      }
    }
    slices.keySet().retainAll(bySlice.keySet());
    slices.forEach((slice, copy) -> answer(bySlice.getOrDefault(slice, List.of()), copy));
  }

  /** A slice before which no record has this clock or a later one, or 0 if none is known. */
  private long firstReaching(long clock) {
    long slice = copies.index.latestUpTo(Slices.of(clock));
    while (slice != 0 && !copies.showsNoneEarlier(slice, clock)) {
      slice = copies.index.latestUpTo(slice - 1);
    }
    return slice;
  }

  private void answer(List<Asked> questions, Sealed copy) {
    copies.spare.awaitTurn();
    Extent extent = copy.extent();
    IntList lacking = new IntArrayList(extent.lacking());
    List<Piece> atHand = new ArrayList<>();
    List<Piece> withRecords =
        copy.pieces().stream().filter(it -> it.header().records() > 0).toList();
    Iterator<byte @Nullable []> batches = copies.log.bytesOf(withRecords).iterator();
    for (Piece piece : withRecords) {
      byte[] batch = batches.next();
      if (batch == null) {
        lacking.add(piece.header().node());
      } else {
        atHand.add(new PieceAtHand(piece.header(), batch));
      }
    }
    var slice = new KeptSlice(new Sealed(extent, atHand, List.of(), List.of(), 0));
    LongSet present = keysIn(slice.table, questions);
    RecordIndex index = null;
    for (Asked asked : questions) {
      asked.reply.holdings.add(
          lacking, extent.slice(), Math.max(extent.slice(), extent.lastSlice()));
      if (asked.keys().anyMatch(present::contains)) {
        index =
            index != null ? index : linker.keysOf(slice.table, records).toIndex(slice.table.size());
        answerer.answer(asked.question, slice, index, asked.reply);
      }
    }
  }

  /** Those of the questions' keys under which the slice's index could list a record. */
  private LongSet keysIn(PieceTable table, List<Asked> questions) {
    LongSet wanted = LongOpenHashSet.toSet(questions.stream().flatMapToLong(Asked::keys));
    boolean byKey = questions.stream().anyMatch(it -> it.question.kind() != Question.Kind.FUTURE);
    LongSet present = new LongOpenHashSet();
    LongConsumer note =
        key -> {
          if (wanted.contains(key)) {
            present.add(key);
          }
        };
    for (int piece = 0; piece < table.pieces.length; piece++) {
      records.reset(table, piece, piece + 1);
      if (decoder.decode(records, piece, Objects.requireNonNull(table.pieces[piece].bytes()))
          != null) {
        continue;
      }
      for (int position = table.starts[piece]; position < table.starts[piece + 1]; position++) {
        note.accept(records.cause(position));
        note.accept(records.previous(position));
        if (byKey) {
          noteKeys(position, note);
        }
      }
    }
    return present;
  }

  /** A chain asks by key only for the two ends of a crossing, and for a thread's records. */
  private void noteKeys(int position, LongConsumer note) {
    RecordType type = records.type(position);
    if (type.mark() != Mark.NONE || ThreadKeys.isOfThread(type)) {
      Vertex record = records.vertex(position, values);
      record.keys().forEach(note);
      if (ThreadKeys.isOfThread(type)) {
        note.accept(ThreadKeys.ofThread(record));
        ThreadKeys.ofValues(record).forEach(note);
      }
    }
  }
}
