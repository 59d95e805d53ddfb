package io.causeline.engine.log;

import io.causeline.wire.RecordKind;
import io.causeline.wire.Stamp;
import io.causeline.wire.WireException;
import java.util.Arrays;

/**
 * The records of all nodes, eight words each, in a few large arrays. A <em>place</em> is an array's
 * number and a position in it. "Back" and "ahead" are distances in the node's sequence.
 *
 * <pre>
 * 0  clock (52) | cause's index (12)        0 where the record is missing
 * 1  cause         2  first child           3  next sibling           4  actor
 * 5  back to the previous (32) | ahead to the next (32)
 * 6  step (35) | back to the record that holds the actor's id (24) | on a strand (1) | kind (4)
 * 7  detail is overflow (1) | its offset (23) | shape (20) | role (20)
 * </pre>
 */
final class Records {
  /** The place of every record that has no page. It reads as missing, and is never written. */
  static final int NOWHERE = 0;

  static final int SLAB_BITS = 19;
  static final int DETAIL_BYTES_EACH = 8;
  static final int BYTES_EACH = 64 + DETAIL_BYTES_EACH;

  /** In a detail's offset: it is in its page's overflow, and not in the slab. */
  static final int OVERFLOW = 1 << 23;

  private static final int CAUSE = 1;
  private static final int FIRST_CHILD = 2;
  private static final int NEXT_SIBLING = 3;
  private static final int ACTOR = 4;
  private static final int NEIGHBOURS = 5;
  private static final int STEP = 6;
  private static final int NAMES = 7;
  private static final int WORDS = 8;

  private static final int ON_STRAND = 16;
  private static final long LOW_32 = 0xFFFF_FFFFL;
  private static final long UNKNOWN_BACK = LOW_32;
  private static final int LOW_24 = (1 << 24) - 1;
  private static final int NAME_MASK = (1 << Names.BITS) - 1;
  private static final RecordKind[] KINDS = RecordKind.values();

  /** Never replaced, so that one thread can add a slab while others write to theirs. */
  private final long[][] slabs = new long[1 << Integer.SIZE - 1 - SLAB_BITS][];

  private final byte[][] details = new byte[slabs.length][];
  private int slabCount;

  Records() {
    addSlab(1);
  }

  /** Makes room for so many records, and returns the first one's place. */
  int addSlab(int records) {
    slabs[slabCount] = new long[records * WORDS];
    details[slabCount] = new byte[records * DETAIL_BYTES_EACH];
    return slabCount++ << SLAB_BITS;
  }

  private long[] slab(int place) {
    return slabs[place >>> SLAB_BITS];
  }

  private static int base(int place) {
    return (place & (1 << SLAB_BITS) - 1) * WORDS;
  }

  private long word(int place, int word) {
    return slab(place)[base(place) + word];
  }

  void clear(int firstPlace, int count) {
    Arrays.fill(slab(firstPlace), base(firstPlace), base(firstPlace) + count * WORDS, 0);
    // Only to have it in the cache when it is written.
    int detail = detailStart(firstPlace);
    Arrays.fill(details(firstPlace), detail, detail + count * DETAIL_BYTES_EACH, (byte) 0);
  }

  byte[] details(int place) {
    return details[place >>> SLAB_BITS];
  }

  /** Where in {@link #details} the share of a page with this first place begins. */
  static int detailStart(int firstPlace) {
    return (firstPlace & (1 << SLAB_BITS) - 1) * DETAIL_BYTES_EACH;
  }

  /**
   * Brings records into the cache, and returns a number that the caller must keep. Both ends are
   * read, since a record usually lies in two cache lines. The loop is short and has no branch on
   * what it reads, so dozens of misses overlap.
   */
  long touch(int[] places, int count) {
    long sum = 0;
    for (int at = 0; at < count; at++) {
      long[] words = slab(places[at]);
      sum += words[base(places[at])] + words[base(places[at]) + WORDS - 1];
    }
    return sum;
  }

  /** As {@link #touch}, for the details of records that are in the cache. */
  long touchDetails(int[] places, int count) {
    long sum = 0;
    for (int at = 0; at < count; at++) {
      byte[] bytes = details(places[at]);
      sum += bytes[Math.min(detailOffset(places[at]), bytes.length - 1)];
    }
    return sum;
  }

  boolean has(int place) {
    return word(place, 0) != 0;
  }

  void put(int place, Vertex record, long idHolder, int detailOffset) {
    if (record.id - idHolder > LOW_24 || detailOffset > LOW_24 || record.clock <= 0) {
      throw new WireException("a record is out of range");
    }
    long back =
        Stamp.isRecord(record.previous)
            ? Math.min(record.id - record.previous, UNKNOWN_BACK - 1)
            : record.previous & LOW_32;
    long[] words = slab(place);
    int at = base(place);
    words[at] = Stamp.tick(record.clock, record.causeIndex);
    words[at + CAUSE] = record.cause;
    words[at + ACTOR] = record.actor;
    words[at + NEIGHBOURS] = back << 32;
    words[at + STEP] =
        record.step << 29
            | record.id - idHolder << 5
            | (record.onStrand ? ON_STRAND : 0)
            | record.kind.ordinal();
    words[at + NAMES] = (long) detailOffset << 40 | (long) record.shape << Names.BITS | record.role;
  }

  void load(int place, long id, Vertex into) {
    long[] words = slab(place);
    int at = base(place);
    into.id = id;
    into.kept = false;
    into.clock = Stamp.clock(words[at]);
    into.causeIndex = Stamp.index(words[at]);
    into.cause = words[at + CAUSE];
    into.firstChild = words[at + FIRST_CHILD];
    into.nextSibling = words[at + NEXT_SIBLING];
    into.actor = words[at + ACTOR];
    into.previous = previous(place, id);
    into.next = next(place, id);
    into.step = step(place);
    into.onStrand = (words[at + STEP] & ON_STRAND) != 0;
    into.kind = KINDS[(int) words[at + STEP] & ON_STRAND - 1];
    into.shape = (int) (words[at + NAMES] >>> Names.BITS) & NAME_MASK;
    into.role = role(place);
  }

  long cause(int place) {
    return word(place, CAUSE);
  }

  /** Whether the record belongs to the step before it, as a send or a continuation does. */
  boolean continuesStep(int place) {
    return Stamp.index(word(place, 0)) == Stamp.OWN || (word(place, STEP) & ON_STRAND) != 0;
  }

  long firstChild(int place) {
    return word(place, FIRST_CHILD);
  }

  void setFirstChild(int place, long child) {
    slab(place)[base(place) + FIRST_CHILD] = child;
  }

  long nextSibling(int place) {
    return word(place, NEXT_SIBLING);
  }

  void setNextSibling(int place, long sibling) {
    slab(place)[base(place) + NEXT_SIBLING] = sibling;
  }

  long actor(int place) {
    return word(place, ACTOR);
  }

  long previous(int place, long id) {
    long back = word(place, NEIGHBOURS) >>> 32;
    return back == 0 ? Stamp.NONE : back == UNKNOWN_BACK ? Stamp.UNKNOWN : id - back;
  }

  long next(int place, long id) {
    long ahead = word(place, NEIGHBOURS) & LOW_32;
    return ahead == 0 ? Stamp.NONE : id + ahead;
  }

  void setNext(int place, long id, long next) {
    slab(place)[base(place) + NEIGHBOURS] = word(place, NEIGHBOURS) & ~LOW_32 | next - id & LOW_32;
  }

  long step(int place) {
    return word(place, STEP) >>> 29;
  }

  long idHolder(int place, long id) {
    return id - (word(place, STEP) >>> 5 & LOW_24);
  }

  int role(int place) {
    return (int) word(place, NAMES) & NAME_MASK;
  }

  int detailOffset(int place) {
    return (int) (word(place, NAMES) >>> 40);
  }
}
