package io.causeline.engine.slice.answer;

import io.causeline.engine.plan.RecordTypes;
import io.causeline.engine.protocol.Question;
import io.causeline.engine.protocol.Reply;
import io.causeline.engine.protocol.ThreadKeys;
import io.causeline.engine.protocol.Vertex;
import io.causeline.engine.protocol.Walk;
import io.causeline.engine.slice.link.Decoder;
import io.causeline.engine.slice.link.PieceTable;
import io.causeline.engine.slice.link.RecordFinder;
import io.causeline.engine.slice.link.RecordIndex;
import io.causeline.engine.slice.link.Records;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.Stamp;
import io.causeline.wire.WireException;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Finds the records that a {@link Question} asks for in one slice. One thread uses it. */
public final class Answerer {
  private final Decoder decoder;
  private final RecordTypes types;
  private final LongConsumer decoded;
  private final ByteWriter values = new ByteWriter();
  private final IntArrayList found = new IntArrayList();

  /** Answers one question in one slice. */
  private final class Inquiry {
    final KeptSlice slice;
    final Question question;
    final Reply reply;
    final IntSet seen = new IntOpenHashSet();
    final PriorityQueue<Vertex> open;

    Inquiry(KeptSlice slice, Question question, Reply reply) {
      this.slice = slice;
      this.question = question;
      this.reply = reply;
      boolean back = question.kind() == Question.Kind.PAST;
      open = new PriorityQueue<>(back ? Vertex.BY_CLOCK.reversed() : Vertex.BY_CLOCK);
    }

    /** The records that hold a position, which are decoded if need be. Null if it is missing. */
    @Nullable Records at(int position) {
      Records records = slice.records;
      if (records == null) {
        int piece = slice.table.pieceOf(position);
        // Writing it for each record would have the answering threads wait for each other.
        if (!slice.piecesWereRead) {
          slice.piecesWereRead = true;
        }
        records = slice.decodedPieces.get(piece);
        records = records != null ? records : decode(slice, piece);
      }
      reply.partial |= !records.has(position);
      return records.has(position) ? records : null;
    }

    void offer(Records records, int position) {
      if (reply.room.isFull() && !seen.contains(position)) {
        reply.partial = true;
        reply.cutAt = Math.min(reply.cutAt, records.clock(position));
      } else if (seen.add(position)) {
        Vertex record = records.vertex(position, values);
        if (!reply.isForStory) {
          record.shorten();
        }
        reply.room.add(record);
        reply.records.add(record);
        open.add(record);
      }
    }

    void offerId(long id) {
      int position = Stamp.isRecord(id) ? slice.table.position(id) : PieceTable.ELSEWHERE;
      Records records = position == PieceTable.ELSEWHERE ? null : at(position);
      if (records != null) {
        offer(records, position);
      }
    }

    /** Records from before the question's time are returned too, which shows that they are. */
    void past() {
      LongStream.of(question.subjects()).forEach(this::offerId);
      Walk walk = question.walk();
      if (walk == Walk.TO_FIRST_IN_SLICE) {
        List.copyOf(open).forEach(this::offerFirstOfStrand);
        return;
      }
      while (!open.isEmpty()
          && seen.size() < question.limit()
          && reply.room.hasSpare()
          && open.element().clock >= question.from()) {
        Vertex record = open.remove();
        if (walk.followsCause(record.causeIndex)) {
          offerId(record.cause);
        }
        if (walk.followsPrevious(record.causeIndex, record.onStrand, record.type)) {
          offerId(record.previous);
        }
      }
    }

    private void offerFirstOfStrand(Vertex record) {
      int position = slice.table.position(record.id);
      for (Records records = at(position); records != null; records = at(position)) {
        long previous = records.previous(position);
        boolean goesOn = Stamp.isRecord(previous) && !records.type(position).beginsStrand();
        int earlier = goesOn ? slice.table.position(previous) : PieceTable.ELSEWHERE;
        if (earlier == PieceTable.ELSEWHERE) {
          offer(records, position);
          reply.firstInSlice.put(record.id, records.id(position));
          return;
        }
        position = earlier;
      }
    }

    void future(RecordFinder index) {
      long[] subjects = question.subjects();
      for (int at = 0; at < subjects.length; at += 2) {
        if (subjects[at + 1] < slice.number()) {
          offerFollowers(index, subjects[at]);
        }
      }
      while (!open.isEmpty() && seen.size() < question.limit() && reply.room.hasSpare()) {
        Vertex record = open.remove();
        offerFollowers(index, record.id);
        record.followedIn = reply.room.isFull() ? record.followedIn : slice.number();
      }
    }

    private void offerFollowers(RecordFinder index, long id) {
      found.clear();
      index.find(id, found);
      int own = slice.table.position(id);
      Records records = own == PieceTable.ELSEWHERE ? null : at(own);
      if (records != null && records.next(own) != PieceTable.ELSEWHERE) {
        found.add(records.next(own));
      }
      Walk walk = question.walk();
      for (int at = 0; at < found.size(); at++) {
        int position = found.getInt(at);
        // Only the node's own records can follow in its own order, so others need no decoding.
        boolean may =
            (walk == Walk.ORDER || walk == Walk.CAUSES)
                || slice.table.pieces[slice.table.pieceOf(position)].header().node()
                    == Stamp.node(id);
        records = may ? at(position) : null;
        if (records != null
            && records.clock(position) <= question.to()
            && records.kind(position).isOutcome() == (walk == Walk.OUTCOME)) {
          int causeIndex = records.causeIndex(position);
          if ((records.cause(position) == id && walk.followsCause(causeIndex))
              || (records.previous(position) == id
                  && walk.followsPrevious(
                      causeIndex, records.onStrand(position), records.type(position)))) {
            offer(records, position);
          }
        }
      }
    }

    void incarnations(RecordFinder index) {
      for (long key : question.subjects()) {
        found.clear();
        index.find(key, found);
        if (question.limit() > 0 && found.size() > question.limit()) {
          reply.partial = true;
          continue;
        }
        for (int at = 0; at < found.size(); at++) {
          int position = found.getInt(at);
          Records records = at(position);
          if (records != null && hasKey(records.vertex(position, values), key)) {
            offer(records, position);
          }
        }
      }
    }

    private static boolean hasKey(Vertex record, long key) {
      return record.keys().contains(key) || ThreadKeys.has(record, key);
    }

    void steps(RecordFinder index) {
      long address = question.subjects()[0];
      found.clear();
      index.find(RecordIndex.stepsKey(address), found);
      for (int last : found.toIntArray()) {
        Records records = at(last);
        if (records != null
            && records.type(last).mayBeStep()
            && hasAddress(records, last, address)) {
          addEarliestSteps(records, last);
        }
      }
    }

    private boolean hasAddress(Records records, int position, long address) {
      long idCode = records.idCode(position);
      return records.type(position).hasAddress(idCode, address);
    }

    private void addEarliestSteps(Records records, int last) {
      IntArrayList steps = new IntArrayList();
      int start = slice.table.starts[records.piece(last)];
      int actor = records.actorNumber(last);
      for (int position = last; position >= start && records.clock(position) >= question.from(); ) {
        if (records.type(position).mayBeStep()
            && records.clock(position) <= question.to()
            && records.actorNumber(position) == actor) {
          steps.add(position);
        }
        long previous = records.previous(position);
        position = Stamp.isRecord(previous) ? slice.table.position(previous) : PieceTable.ELSEWHERE;
      }
      int omitted = Math.max(0, steps.size() - question.limit());
      for (int at = steps.size() - 1; at >= omitted; at--) {
        offer(records, steps.getInt(at));
      }
      if (omitted > 0) {
        reply.cutAt = Math.min(reply.cutAt, records.clock(steps.getInt(omitted - 1)));
      }
    }
  }

  /** {@code decoded} is told the heap that each piece takes which it decodes. */
  public Answerer(RecordTypes types, LongConsumer decoded) {
    this.types = types;
    this.decoded = decoded;
    decoder = new Decoder(types);
  }

  /** Only a question about the past can do without the slice's index. */
  public static boolean canAnswer(Question question, KeptSlice slice) {
    return question.kind() == Question.Kind.PAST || slice.index != null;
  }

  /** An actor's later steps only illustrate a report, so no slice is linked again for them. */
  public static boolean mayGoWithout(Question question) {
    return question.walk() == Walk.OWN_FOR_SHOW;
  }

  public void answer(
      Question question, KeptSlice slice, @Nullable RecordFinder index, Reply reply) {
    reply.lacking.addAll(slice.lacking);
    Inquiry inquiry = new Inquiry(slice, question, reply);
    switch (question.kind()) {
      case PAST -> inquiry.past();
      case FUTURE -> inquiry.future(Objects.requireNonNull(index));
      case INCARNATIONS -> inquiry.incarnations(Objects.requireNonNull(index));
      case STEPS -> inquiry.steps(Objects.requireNonNull(index));
      case OVERLAP -> throw new WireException("a slice cannot tell whether an entity overlapped");
    }
  }

  private Records decode(KeptSlice slice, int piece) {
    Records records = new Records(types);
    records.reset(slice.table, piece, piece + 1);
    byte[] batch = slice.table.pieces[piece].bytes();
    slice.lostPiece = batch == null ? slice.table.pieces[piece] : slice.lostPiece;
    if (batch == null || decoder.decode(records, piece, batch) != null) {
      records.putMissing(slice.table.starts[piece], slice.table.starts[piece + 1]);
    }
    slice.decodedPieces.put(piece, records);
    decoded.accept(records.heapBytes());
    return records;
  }
}
