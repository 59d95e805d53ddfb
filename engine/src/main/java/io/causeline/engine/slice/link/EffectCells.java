package io.causeline.engine.slice.link;

import io.causeline.engine.protocol.Cell;
import io.causeline.engine.protocol.Messages;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Makes one slice's {@link Cell#EFFECT}s from its {@link EffectWalk}s. It writes the request for
 * those that go on in an earlier slice, and takes in the reply.
 */
public final class EffectCells {
  /** Of a request: the next record, the carrier, its kind, and how many records are left. */
  private static final int REQUEST_WORDS = 4;

  private static final int SENDER_WORDS = 3;

  /** What a reply says of one walk. */
  private enum Met {
    SENDER,
    EVENT,
    EARLIER_SLICE,
    END
  }

  private static final Met[] MET = Met.values();

  /** Each after its key. */
  public final LongArrayList cells = new LongArrayList();

  private final List<Trail> open = new ArrayList<>();
  private Trail spare = new Trail();

  /** One carrier's receive, and the way back from it so far. */
  private final class Trail implements EffectWalk.Listener {
    int type;
    long receive;
    long clock;
    long carrier;
    long kind;
    final LongArrayList senders = new LongArrayList();
    long next;
    int left;

    @Override
    public void sender(long record, long actor, long name) {
      senders.add(record);
      senders.add(actor);
      senders.add(name);
    }

    @Override
    public void event(long record, long key, boolean needsSenders) {
      boolean listsAll = needsSenders && senders.size() <= SENDER_WORDS * Cell.SENDERS_MAX;
      int listed = listsAll ? senders.size() / SENDER_WORDS : 0;
      long flags = listsAll ? Cell.LISTS_ALL_SENDERS | Cell.NAMES_SENDERS : 0;
      cells.add(key);
      cells.add(Cell.head(type, 0, 0, listed, Cell.EFFECT | Cell.KEPT | flags));
      cells.add(-receive);
      cells.add(clock);
      cells.add(carrier);
      cells.add(record);
      for (int sender = 0; sender < listed; sender++) {
        cells.addElements(cells.size(), senders.elements(), SENDER_WORDS * sender, 2);
      }
      for (int sender = 0; sender < listed; sender++) {
        cells.add(senders.getLong(SENDER_WORDS * sender + 2));
      }
    }

    @Override
    public void leaves(long record, int recordsLeft) {
      next = record;
      left = recordsLeft;
    }
  }

  /** Walks back from a receive by a carrier of this kind. */
  void begin(Records records, int position, long kind) {
    Trail trail = spare;
    trail.type = records.typeNumber(position);
    trail.receive = records.id(position);
    trail.clock = records.clock(position);
    trail.carrier = records.hops.actor(position);
    trail.kind = kind;
    trail.senders.clear();
    trail.next = Stamp.NONE;
    records.hops.effects.follow(
        records, records.cause(position), trail.carrier, kind, EffectWalk.RECORDS_MAX, trail);
    if (trail.next != Stamp.NONE) {
      open.add(trail);
      spare = new Trail();
    }
  }

  int openCount() {
    return open.size();
  }

  void deal(LongFunction<OpenWitnesses.Share> shareOf) {
    for (int at = 0; at < open.size(); at++) {
      shareOf.apply(open.get(at).next).effects.add(at);
    }
  }

  void end(IntArrayList some) {
    some.forEach((int at) -> open.get(at).next = Stamp.NONE);
  }

  void endRound() {
    open.removeIf(trail -> trail.next == Stamp.NONE);
  }

  void writeRequest(IntArrayList some, ByteWriter out) {
    LongArrayList words = new LongArrayList(REQUEST_WORDS * some.size());
    for (int at = 0; at < some.size(); at++) {
      Trail trail = open.get(some.getInt(at));
      words.add(trail.next);
      words.add(trail.carrier);
      words.add(trail.kind);
      words.add(trail.left);
    }
    out.varint(words.size()).words(words.elements(), 0, words.size());
  }

  void takeReply(IntArrayList some, ByteReader in) {
    for (int number = in.count(); number > 0; number = in.count()) {
      Trail trail = open.get(some.getInt(number - 1));
      trail.next = Stamp.NONE;
      for (Met met = in.oneOf(MET); met != Met.END; met = in.oneOf(MET)) {
        switch (met) {
          case SENDER -> trail.sender(in.int64(), in.int64(), in.varint());
          case EVENT -> trail.event(in.int64(), in.int64(), in.int8() != 0);
          default -> trail.leaves(in.int64(), in.count());
        }
      }
    }
  }

  /** What a later slice's owner has asked. */
  static final class Asked {
    private final long[] walks;

    Asked(ByteReader in) {
      walks = Messages.words(in);
    }

    /** It names each walk by its number in the request, from 1, and ends with 0. */
    void reply(@Nullable Records records, ByteWriter out) {
      var writer = new Writer(out);
      for (int at = 0; records != null && at + REQUEST_WORDS <= walks.length; at += REQUEST_WORDS) {
        if (records.table.position(walks[at]) != PieceTable.ELSEWHERE) {
          out.varint(at / REQUEST_WORDS + 1);
          records.hops.effects.follow(
              records, walks[at], walks[at + 1], walks[at + 2], (int) walks[at + 3], writer);
          out.int8(Met.END.ordinal());
        }
      }
      out.varint(0);
    }
  }

  private record Writer(ByteWriter out) implements EffectWalk.Listener {
    @Override
    public void sender(long record, long actor, long name) {
      out.int8(Met.SENDER.ordinal()).int64(record).int64(actor).varint(name);
    }

    @Override
    public void event(long record, long key, boolean needsSenders) {
      out.int8(Met.EVENT.ordinal()).int64(record).int64(key).int8(needsSenders ? 1 : 0);
    }

    @Override
    public void leaves(long record, int left) {
      out.int8(Met.EARLIER_SLICE.ordinal()).int64(record).varint(left);
    }
  }
}
