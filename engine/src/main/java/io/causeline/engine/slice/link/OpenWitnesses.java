package io.causeline.engine.slice.link;

import io.causeline.engine.host.Timing;
import io.causeline.engine.protocol.Cell;
import io.causeline.engine.protocol.IdRanges;
import io.causeline.engine.protocol.Messages;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.Keys;
import io.causeline.wire.Slices;
import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The witnesses of one slice that depend on earlier slices: walks that left it, and receives whose
 * sends it lacks. It writes the requests to those slices' owners, and takes in the replies.
 */
public final class OpenWitnesses {
  /** So many slices back a walk follows a timer or a callback, unless paths are long. */
  static final int USUAL_REACH = 12;

  /** So many slices back a message is followed. Their owners still have them decoded. */
  public static final int REACH_MAX = (int) (Timing.OVERLOADED / Slices.MICROS) - 1;

  /** A walk's key, its parent, its flags with its room for senders, and its last actor. */
  private static final int WALK_WORDS = 4;

  private static final int RECEIVE_WORDS = 3;
  private static final int ROOM_MASK = Cell.SENDERS_MAX;
  private static final long UNFINISHED = ROOM_MASK + 1;
  private static final long KEEPS_ROOM = 2 * UNFINISHED;

  private final LongArrayList walks;

  /** For each walk: its cell's place among the {@link #cells}. */
  private final LongArrayList places;

  /** The records that receives name. One is negated if the event that began its step is meant. */
  private final LongArrayList sends;

  /** For each of those sends: the receive's record and actor, and the key that it serves, or 0. */
  private final LongArrayList receives;

  /** By partition: a key, its send, and the receive's record and actor, and so on. */
  private final LongArrayList[] lateReceives = new LongArrayList[Keys.PARTITIONS];

  /** The sends that are received here, and whose keys are not told of that. */
  private final LongArrayList untold = new LongArrayList(0);

  private boolean leavesAnyUntold;

  public OpenCells cells = new OpenCells(new long[0], 0);
  public final EffectCells effects = new EffectCells();

  /** It has room for so many walks, and as many receives, before it must grow. */
  OpenWitnesses(int room) {
    walks = new LongArrayList(WALK_WORDS * room);
    places = new LongArrayList(room);
    sends = new LongArrayList(room);
    receives = new LongArrayList(RECEIVE_WORDS * room);
    Arrays.setAll(lateReceives, unused -> new LongArrayList());
  }

  /** The cell must have {@code room} for so many more senders. */
  void addWalk(long key, CauseWalk walk, int room, int cell) {
    walks.add(key);
    walks.add(walk.parent);
    walks.add(walk.flags | room | (walk.keepsRoom ? KEEPS_ROOM : 0));
    walks.add(walk.lastActor);
    places.add(cell);
  }

  void addReceive(long send, long receive, long actor) {
    add(send, receive, actor, 0);
  }

  /** For a receive that is offered to no other slice. An effect's negated record is left out. */
  void leaveUntold(long send) {
    if (Stamp.isRecord(send)) {
      untold.add(send);
    }
  }

  /** The same for receives that were not even looked at. */
  void leaveAnyUntold() {
    leavesAnyUntold = true;
  }

  /** Offers a receive to the event that began its sender's step, if that has this key. */
  void addEffect(long named, long receive, long actor, long key) {
    add(-named, receive, actor, key);
  }

  private void add(long send, long receive, long actor, long key) {
    sends.add(send);
    receives.add(receive);
    receives.add(actor);
    receives.add(key);
  }

  public int size() {
    return places.size() + sends.size() + effects.openCount();
  }

  /** The entries that are put to one slice, by their places in the lists. */
  public static final class Share {
    public final long slice;
    private final IntArrayList walks = new IntArrayList();
    private final IntArrayList sends = new IntArrayList();
    final IntArrayList effects = new IntArrayList();

    private Share(long slice) {
      this.slice = slice;
    }
  }

  /**
   * Begins a round, and returns its shares. The entries that get none are over.
   *
   * @param sliceOf gives the slice to ask for a record, or 0
   */
  public List<Share> deal(long own, LongUnaryOperator sliceOf) {
    Share[] shares = new Share[REACH_MAX + 1];
    Arrays.setAll(shares, back -> new Share(own - back));
    LongFunction<Share> shareOf =
        record -> {
          long back = own - sliceOf.applyAsLong(record);
          return shares[back < 0 || back > REACH_MAX ? 0 : (int) back];
        };
    for (int at = 0; at < places.size(); at++) {
      shareOf.apply(walks.getLong(WALK_WORDS * at + 1)).walks.add(at);
    }
    for (int at = 0; at < sends.size(); at++) {
      shareOf.apply(Math.abs(sends.getLong(at))).sends.add(at);
    }
    effects.deal(shareOf);
    endWalks(shares[0]);
    giveUpSends(shares[0].sends);
    return Arrays.stream(shares, 1, shares.length)
        .filter(share -> share.walks.size() + share.sends.size() + share.effects.size() > 0)
        .toList();
  }

  private void endWalks(Share share) {
    share.walks.forEach((int at) -> walks.set(WALK_WORDS * at + 1, Stamp.NONE));
    effects.end(share.effects);
  }

  private void endSends(IntArrayList some) {
    some.forEach((int at) -> sends.set(at, Stamp.NONE));
  }

  private void giveUpSends(IntArrayList some) {
    some.forEach((int at) -> leaveUntold(sends.getLong(at)));
    endSends(some);
  }

  /** Call it when the exchange is over. */
  public IdRanges untoldSends() {
    sends.forEach((long send) -> leaveUntold(send));
    return leavesAnyUntold ? IdRanges.ALL : IdRanges.of(untold);
  }

  /** Call it when a round's replies are in. Its shares mean nothing afterwards. */
  public void endRound() {
    keepUnfinished(walks, WALK_WORDS, 1, places, 1);
    keepUnfinished(sends, 1, 0, receives, RECEIVE_WORDS);
    effects.endRound();
  }

  public void writeRequest(Share share, ByteWriter out) {
    long[] words = new long[WALK_WORDS * share.walks.size()];
    for (int at = 0; at < share.walks.size(); at++) {
      walks.getElements(WALK_WORDS * share.walks.getInt(at), words, WALK_WORDS * at, WALK_WORDS);
    }
    out.varint(words.length).words(words, 0, words.length);
    long[] named = new long[share.sends.size()];
    Arrays.setAll(named, at -> sends.getLong(share.sends.getInt(at)));
    out.varint(named.length).words(named, 0, named.length);
    effects.writeRequest(share.effects, out);
  }

  /** What a later slice's owner has asked. */
  public static final class Asked {
    private final long[] walks;
    private final long[] sends;
    private final EffectCells.Asked effects;
    private final long[] ahead = new long[CauseWalk.READ_AHEAD];

    public Asked(ByteReader in) {
      walks = Messages.words(in);
      sends = Messages.words(in);
      effects = new EffectCells.Asked(in);
    }

    /** Each list names its entries by their number in the request, from 1, and ends with 0. */
    public void reply(@Nullable Records records, UnreceivedEvents unreceived, ByteWriter out) {
      CauseWalk walk = new CauseWalk();
      for (int at = 0; records != null && at + WALK_WORDS <= walks.length; at += WALK_WORDS) {
        if (at / WALK_WORDS % CauseWalk.READ_AHEAD == 0) {
          readAhead(walk, records, at);
        }
        int position = records.table.position(walks[at + 1]);
        if (position != PieceTable.ELSEWHERE && (records.hops.hop(position) & Hops.PRESENT) != 0) {
          int room = (int) walks[at + 2] & ROOM_MASK;
          walk.keepsRoom = (walks[at + 2] & KEEPS_ROOM) != 0;
          walk.resume(records, position, walks[at], walks[at + 2], walks[at + 3], room);
          out.varint(at / WALK_WORDS + 1).int64(walk.parent).int64(walk.lastActor);
          out.int64(walk.flags | walk.senderCount | (walk.unfinished ? UNFINISHED : 0));
          for (int sender = 0; sender < walk.senderCount; sender++) {
            out.int64(walk.senders[2 * sender]).int64(walk.senders[2 * sender + 1]);
            out.varint(walk.names[sender]);
          }
        }
      }
      out.varint(0);
      for (int at = 0; records != null && at < sends.length; at++) {
        long named = Math.abs(sends[at]);
        int position = records.table.position(named);
        if (position != PieceTable.ELSEWHERE) {
          int step = sends[at] > 0 ? PieceTable.ELSEWHERE : records.hops.stepOf(position);
          long event = step == PieceTable.ELSEWHERE ? named : records.id(step);
          out.varint(at + 1).int64(unreceived.firstKey(event)).varint(named - event);
          LongList further = unreceived.furtherKeys(event);
          for (int other = 0; other < further.size(); other++) {
            out.varint(at + 1).int64(further.getLong(other)).varint(named - event);
          }
        }
      }
      out.varint(0);
      effects.reply(records, out);
    }

    private void readAhead(CauseWalk walk, Records records, int first) {
      int end = Math.min(walks.length, first + ahead.length * WALK_WORDS);
      int count = 0;
      for (int at = first; at + WALK_WORDS <= end; at += WALK_WORDS) {
        int position = records.table.position(walks[at + 1]);
        if (position != PieceTable.ELSEWHERE) {
          ahead[count++] = CauseWalk.toReadAhead(walks[at], position);
        }
      }
      walk.readAhead(records, ahead, count, /* withParents= */ false);
    }
  }

  /**
   * Writes what a reply has found into the cells.
   *
   * @param isSure whether the share's slice has all of its records, so that no other need be asked
   */
  public void takeReply(Share share, boolean isSure, ByteReader in) {
    if (isSure) {
      endWalks(share);
    }
    for (int number = in.count(); number > 0; number = in.count()) {
      int walk = share.walks.getInt(number - 1);
      takeWalk(in, walk * WALK_WORDS, cells.words, (int) places.getLong(walk));
    }
    IntArrayList found = new IntArrayList(share.sends.size());
    for (int number = in.count(); number > 0; number = in.count()) {
      int at = share.sends.getInt(number - 1);
      found.add(at);
      long key = in.int64();
      long send = Math.abs(sends.getLong(at)) - in.varint();
      long served = receives.getLong(RECEIVE_WORDS * at + 2);
      if (key != 0 && (served == 0 || served == key)) {
        LongArrayList own = lateReceives[Keys.partition(key)];
        own.add(key);
        own.add(send);
        own.addElements(own.size(), receives.elements(), RECEIVE_WORDS * at, 2);
      }
    }
    endSends(found);
    if (isSure) {
      giveUpSends(share.sends);
    }
    effects.takeReply(share.effects, in);
  }

  private void takeWalk(ByteReader in, int walk, long[] words, int cell) {
    long parent = in.int64();
    walks.set(walk + 3, in.int64());
    long state = in.int64();
    int room = (int) walks.getLong(walk + 2) & ROOM_MASK;
    int senders = (int) state & ROOM_MASK;
    long head = words[cell];
    words[cell] = head & ~CauseWalk.FLAGS | state & CauseWalk.FLAGS;
    words[cell + Cell.PARENT] = parent;
    int first = Cell.senders(head) - room;
    for (int sender = first; sender < first + senders; sender++) {
      words[cell + Cell.sendersAt(head) + 2 * sender] = in.int64();
      words[cell + Cell.sendersAt(head) + 2 * sender + 1] = in.int64();
      long name = in.varint();
      if ((head & Cell.NAMES_SENDERS) != 0) {
        words[cell + Cell.namesAt(head) + sender] = name;
      }
    }
    walks.set(walk + 1, (state & UNFINISHED) == 0 ? Stamp.NONE : parent);
    long keepsRoom = walks.getLong(walk + 2) & KEEPS_ROOM;
    walks.set(walk + 2, state & CauseWalk.FLAGS | keepsRoom | room - senders);
  }

  /** Drops, from both lists, the entries whose record has been set to none. */
  private static void keepUnfinished(
      LongArrayList entries, int width, int recordAt, LongArrayList others, int otherWidth) {
    int kept = 0;
    for (int at = 0; at < entries.size() / width; at++) {
      if (entries.getLong(at * width + recordAt) != Stamp.NONE) {
        entries.getElements(at * width, entries.elements(), kept * width, width);
        others.getElements(at * otherWidth, others.elements(), kept++ * otherWidth, otherWidth);
      }
    }
    entries.size(kept * width);
    others.size(kept * otherWidth);
  }

  public LongArrayList[] lateReceives() {
    return lateReceives;
  }
}
