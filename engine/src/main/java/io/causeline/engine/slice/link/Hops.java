package io.causeline.engine.slice.link;

import io.causeline.engine.plan.RecordType;
import io.causeline.engine.protocol.CrossingRecord;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Role;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * All that a {@link CauseWalk} reads of a slice's records, so that a hop costs one cache miss.
 *
 * <pre>
 * 0  the hop: the mark of its event's key (20 bits) | flags (12) | its cause's position (32)
 * 1  its actor
 * </pre>
 */
final class Hops {
  /** It is not set where a piece could not be read. */
  static final long PRESENT = 1L << 32;

  static final long ON_STRAND = 1L << 33;

  /** Its cause is a record, here or in another slice. */
  static final long HAS_CAUSE = 1L << 34;

  /** Its cause is the very send that it receives, and not merely the sender's latest record. */
  static final long RECEIVES_CAUSE = 1L << 35;

  /** Its cause is of the same actor and piece, and on a strand only if it is itself. */
  static final long CAUSE_IS_OWN = 1L << 36;

  static final long HIDES_CAUSES = 1L << 37;
  static final long CAUSES_WHAT_FOLLOWS = 1L << 38;

  /** Whether its cause causes what follows it is unknown. */
  static final long CAUSE_IN_DOUBT = 1L << 39;

  static final long WAIT = 1L << 40;
  static final long SEND = 1L << 41;

  /** Its actor is among the {@link #names}. */
  static final long NAMED = 1L << 42;

  /** Whatever causes it is its cause, or one of that one's. */
  static final long ONE_CAUSE = 1L << 43;

  private static final int MARK_SHIFT = 44;

  /**
   * This, less twice its previous record's position, stands in place of an old result's position.
   * It is one less again if the reader {@link #hasNoSteps}.
   */
  private static final int OLD_RESULT = PieceTable.ELSEWHERE - 3;

  /** With this bit, the rest of a mark says where the marks of several keys are listed. */
  private static final int SEVERAL_KEYS = 1 << 19;

  private static final int LIST_UNIT = 4;

  SenderNames names = SenderNames.NONE;
  EffectWalk effects = new EffectWalk();

  /** Each list ends with 0. The first is empty, and stands for any key where there is no room. */
  private final IntArrayList lists = new IntArrayList();

  private long[] words = new long[0];

  /** The flags that a record has by its type. */
  static long flagsOf(RecordType type) {
    boolean inDoubt =
        type.kind == RecordKind.OVERRUN
            || (type.kind == RecordKind.JOIN && CrossingRecord.isUntracedRead(type));
    boolean oneCause =
        !inDoubt
            && !type.readsResult()
            && !CrossingRecord.isRead(type)
            && !type.isUndecided()
            && type.role.nature() != Role.Nature.OPAQUE;
    return PRESENT
        | (oneCause ? ONE_CAUSE : 0)
        | (type.hidesCauses() ? HIDES_CAUSES : 0)
        | (type.causesWhatFollows() ? CAUSES_WHAT_FOLLOWS : 0)
        | (inDoubt ? CAUSE_IN_DOUBT : 0)
        | (type.kind == RecordKind.WAIT ? WAIT : 0)
        | (type.kind == RecordKind.SEND ? SEND : 0);
  }

  /** {@link PieceTable#ELSEWHERE} unless the cause is in this slice. */
  static int causeAt(long hop) {
    return Math.max((int) hop, PieceTable.ELSEWHERE);
  }

  /**
   * What an actor sends after reading a future's result is also caused by what came before the
   * read. That is the way to its key's events if the result is old, as that of a service's set-up
   * is.
   */
  static boolean readsOldResult(long hop) {
    return (int) hop < PieceTable.ELSEWHERE;
  }

  /** The position of its cause, or if it {@link #readsOldResult}, that of its previous record. */
  static int wayBack(long hop) {
    int place = (int) hop;
    return place < PieceTable.ELSEWHERE ? (OLD_RESULT - place) >> 1 : place;
  }

  /** For one that {@link #readsOldResult}: whether it is a thread's or a stream's. */
  static boolean hasNoSteps(long hop) {
    return (hop & 1) != 0;
  }

  /**
   * Whether an actor takes a message here. If its cause is old, it was slow, and is worth following
   * as far back as owners can. Any other old cause is mostly a timer's or a service's set-up.
   */
  static boolean wasOnItsWay(long hop) {
    return (hop & (ONE_CAUSE | ON_STRAND | SEND | CAUSE_IS_OWN)) == ONE_CAUSE;
  }

  static boolean isEvent(long hop) {
    return hop >>> MARK_SHIFT != 0;
  }

  static int markOf(long key) {
    return Math.max(1, (int) (key >>> MARK_SHIFT + 1));
  }

  /**
   * Whether a record is an event of the key with this mark. It also says yes for two other keys in
   * a million. That costs an event its witness, and nothing more.
   */
  boolean seemsOfKey(long hop, int mark) {
    int own = (int) (hop >>> MARK_SHIFT);
    if (own < SEVERAL_KEYS) {
      return own == mark;
    }
    int[] marks = lists.elements();
    int at = LIST_UNIT * (own - SEVERAL_KEYS);
    while (marks[at] != 0 && marks[at] != mark) {
      at++;
    }
    return marks[at] != 0 || own == SEVERAL_KEYS;
  }

  /** 0 if it has this mark or several, and otherwise 1. */
  static int unlikeKey(long hop, int mark) {
    return -((int) (hop >>> MARK_SHIFT) ^ mark) >>> 31 & (int) (~hop >>> 63);
  }

  void makeRoom(int records) {
    lists.size(LIST_UNIT);
    effects = new EffectWalk();
    if (words.length < 2L * records) {
      words = new long[Math.multiplyExact(2, records + records / 8)];
    }
  }

  long heapBytes() {
    return (long) Long.BYTES * words.length
        + (long) Integer.BYTES * lists.elements().length
        + effects.heapBytes();
  }

  void put(int position, long flags, int causeAt, long actor) {
    words[2 * position] = flags | Integer.toUnsignedLong(causeAt);
    words[2 * position + 1] = actor;
  }

  /** {@code previousAt} may be {@link PieceTable#ELSEWHERE}. */
  void noteOldResult(int position, int previousAt, boolean hasNoSteps) {
    words[2 * position] = byPrevious(hop(position), previousAt, hasNoSteps);
  }

  /** The hop of a read, as it would be if the result were old. */
  static long byPrevious(long hop, int previousAt, boolean hasNoSteps) {
    int place = OLD_RESULT - 2 * previousAt - (hasNoSteps ? 1 : 0);
    return hop & -1L << Integer.SIZE | Integer.toUnsignedLong(place);
  }

  void putMissing(int from, int to) {
    Arrays.fill(words, 2 * from, 2 * to, 0);
  }

  /** Notes that a record is an event of the first {@code count} keys. */
  void mark(int position, long[] keys, int count) {
    words[2 * position] |= (long) (count == 1 ? markOf(keys[0]) : list(keys, count)) << MARK_SHIFT;
  }

  private int list(long[] keys, int count) {
    int number = lists.size() / LIST_UNIT;
    if (number >= SEVERAL_KEYS) {
      return SEVERAL_KEYS;
    }
    for (int at = 0; at < LIST_UNIT * (count / LIST_UNIT + 1); at++) {
      lists.add(at < count ? markOf(keys[at]) : 0);
    }
    return SEVERAL_KEYS + number;
  }

  long hop(int position) {
    return words[2 * position];
  }

  /** The record that began the step of a send, which names this record. It may be elsewhere. */
  int stepOf(int named) {
    long hop = hop(named);
    return (hop & SEND) == 0
        ? named
        : (hop & CAUSE_IS_OWN) == 0 ? PieceTable.ELSEWHERE : causeAt(hop);
  }

  long actor(int position) {
    return words[2 * position + 1];
  }
}
