package io.causeline.engine.slice;

import io.causeline.engine.protocol.Cell;
import io.causeline.engine.protocol.Messages;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.lang.reflect.Field;
import java.util.Collection;
import java.util.function.LongToIntFunction;
import java.util.stream.Stream;

/**
 * Completes the witnesses of one process's share of a slice, when work is divided by node. A walk
 * goes to the process that has its next record, and a receive to the one that has its send.
 */
final class Witnessing {
  // These are as in OpenWitnesses, whose lists this reads and whose replies it writes.
  private static final int WALK_WORDS = 4;
  private static final int ROOM_MASK = 3;
  private static final long UNFINISHED = 4;

  private final Linked linked;
  private final LongArrayList walks;
  private final ByteWriter answers = new ByteWriter();

  /** Records that their own process no longer has. */
  private final LongOpenHashSet tooOld = new LongOpenHashSet();

  private final Long2IntOpenHashMap receiveBySend = new Long2IntOpenHashMap();
  private final LongArrayList receives = new LongArrayList();

  /** For sends of earlier slices, whose cells have gone: key, send, receive and actor. */
  final LongArrayList late = new LongArrayList();

  Witnessing(Linked linked) {
    this.linked = linked;
    walks = listOf("walks");
  }

  private LongArrayList listOf(String name) {
    try {
      Field field = OpenWitnesses.class.getDeclaredField(name);
      field.setAccessible(true);
      return (LongArrayList) field.get(linked.open());
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }

  private static ByteWriter[] writers(int count) {
    return Stream.generate(ByteWriter::new).limit(count).toArray(ByteWriter[]::new);
  }

  /** By process. Receives need no answer, so they are sent once. */
  ByteWriter[] takeReceives(int processes, LongToIntFunction ownerOf) {
    LongArrayList sends = listOf("sends");
    LongArrayList own = listOf("receives");
    ByteWriter[] outs = writers(processes);
    for (int at = 0; at < sends.size(); at++) {
      long send = sends.getLong(at);
      outs[ownerOf.applyAsInt(send)]
          .int64(send)
          .int64(own.getLong(2 * at))
          .int64(own.getLong(2 * at + 1));
    }
    sends.clear();
    own.clear();
    return outs;
  }

  void addReceives(ByteReader in, Collection<Linked> earlier) {
    while (in.remaining() > 0) {
      long send = in.int64();
      long receive = in.int64();
      long actor = in.int64();
      if (linked.keysOfUnreceived().containsKey(send)) {
        receives.add(receive);
        receives.add(actor);
        receiveBySend.putIfAbsent(send, receives.size());
      } else if (linked.records().table.position(send) == PieceTable.ELSEWHERE) {
        for (Linked slice : earlier) {
          long key = slice.keysOfUnreceived().get(send);
          if (key != 0) {
            late.addElements(late.size(), new long[] {key, send, receive, actor});
            break;
          }
        }
      }
    }
  }

  void writeReceivesIntoCells() {
    for (long[] words : linked.cells()) {
      for (int cell = 1; cell < words.length; cell += Cell.length(words[cell]) + 1) {
        int at = cell + Cell.firstReceiveAt(words[cell]);
        if ((words[cell] & Cell.HAS_FIRST_RECEIVE) != 0 && words[at] == Stamp.NONE) {
          int end = receiveBySend.get(words[cell + Cell.ID]);
          if (end != 0) {
            receives.getElements(end - 2, words, at, 2);
          }
        }
      }
    }
  }

  /** By process, the walks that it can go on with. Some may be empty. */
  ByteWriter[] questions(int processes, LongToIntFunction ownerOf) {
    ByteWriter[] outs = writers(processes);
    for (int at = 0; at < walks.size(); at += WALK_WORDS) {
      long record = walks.getLong(at + 1);
      if (tooOld.isEmpty() || !tooOld.contains(record)) {
        outs[ownerOf.applyAsInt(record)]
            .varint(at / WALK_WORDS + 1)
            .words(walks.elements(), at, WALK_WORDS);
      }
    }
    return outs;
  }

  /** {@code slices} are the answering process's shares, the latest first. */
  static ByteWriter answer(ByteReader in, Collection<Linked> slices) {
    ByteWriter found = new ByteWriter(2 * in.remaining());
    LongArrayList lacking = new LongArrayList();
    CauseWalk walk = new CauseWalk();
    long[] asked = new long[WALK_WORDS];
    while (in.remaining() > 0) {
      int number = in.count();
      in.words(asked, 0, WALK_WORDS);
      Records records = null;
      int position = PieceTable.ELSEWHERE;
      for (var all = slices.iterator(); position == PieceTable.ELSEWHERE && all.hasNext(); ) {
        records = all.next().records();
        position = records.table.position(asked[1]);
      }
      if (position == PieceTable.ELSEWHERE) {
        lacking.add(asked[1]);
        continue;
      }
      walk.resume(records, position, asked[0], asked[2], asked[3], (int) asked[2] & ROOM_MASK);
      found.varint(number).int64(walk.parent).int64(walk.lastActor);
      found.int64(walk.flags | walk.senderCount | (walk.unfinished ? UNFINISHED : 0));
      for (int word = 0; word < 2 * walk.senderCount; word++) {
        found.int64(walk.senders[word]);
      }
    }
    ByteWriter out = new ByteWriter(found.size() + 16).varint(lacking.size());
    return out.words(lacking.elements(), 0, lacking.size()).raw(found);
  }

  void addAnswer(ByteReader in) {
    for (long record : Messages.words(in)) {
      tooOld.add(record);
    }
    answers.raw(in.bytes(), in.position(), in.remaining());
  }

  /** Call it once all of a round's answers are here, since it numbers the walks anew. */
  void endRound() {
    answers.varint(0).varint(0);
    linked.open().takeReply(new ByteReader(answers.toArray()), linked.cells());
    answers.clear();
  }
}
