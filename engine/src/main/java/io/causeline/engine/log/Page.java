package io.causeline.engine.log;

import io.causeline.wire.RecordKind;
import io.causeline.wire.Stamp;
import io.causeline.wire.WireException;
import java.util.Arrays;

/**
 * Consecutive records of one node, eight words each. "Back" and "ahead" are distances in the node's
 * sequence.
 *
 * <pre>
 * 0  clock (52) | cause's index (12)        0 where the record is missing
 * 1  cause         2  first child           3  next sibling           4  actor
 * 5  back to the previous (32) | ahead to the next (32)
 * 6  step (35) | back to the record that holds the actor's id (24) | on a strand (1) | kind (4)
 * 7  offset in the detail (24) | shape (20) | role (20)
 * </pre>
 *
 * A record's detail is its actor's id, if it holds that, and then its values.
 */
final class Page {
  static final int BITS = 9;
  static final int RECORDS = 1 << BITS;
  static final int FIRST_CHILD = 2;
  static final int NEXT_SIBLING = 3;

  private static final int WORDS = 8;
  static final int PAGE_WORDS = RECORDS * WORDS;
  static final int DETAIL_BYTES = RECORDS * 8;

  private static final long LOW_32 = 0xFFFF_FFFFL;
  private static final long UNKNOWN_BACK = LOW_32;
  private static final int LOW_24 = (1 << 24) - 1;
  private static final int NAME_MASK = (1 << Names.BITS) - 1;
  private static final RecordKind[] KINDS = RecordKind.values();

  final long[] words;
  byte[] detail;
  long latestClock;
  private final int firstWord;
  private int detailStart;
  private int detailCapacity = DETAIL_BYTES;
  private int detailSize;

  /** The page is the {@code number}th part of two arrays that it shares with others. */
  Page(long[] words, byte[] detail, int number) {
    this.words = words;
    this.detail = detail;
    firstWord = number * PAGE_WORDS;
    detailStart = number * DETAIL_BYTES;
  }

  int base(long id) {
    return firstWord + ((int) id & RECORDS - 1) * WORDS;
  }

  long bytes() {
    return (long) PAGE_WORDS * Long.BYTES + detailCapacity;
  }

  void clear() {
    Arrays.fill(words, firstWord, firstWord + PAGE_WORDS, 0);
    detailSize = 0;
    latestClock = 0;
  }

  /** Reads both ends of a record, which usually lie in two cache lines. */
  long touch(long id) {
    return words[base(id)] + words[base(id) + WORDS - 1];
  }

  boolean has(long id) {
    return words[base(id)] != 0;
  }

  /** Writes a record, whose detail is what {@link #addDetail} is given next. */
  void put(Vertex record, long idHolder) {
    if (record.id - idHolder > LOW_24 || detailSize > LOW_24 || record.clock <= 0) {
      throw new WireException("a record is out of range");
    }
    long back =
        Stamp.isRecord(record.previous)
            ? Math.min(record.id - record.previous, UNKNOWN_BACK - 1)
            : record.previous & LOW_32;
    int at = base(record.id);
    words[at] = Stamp.tick(record.clock, record.causeIndex);
    words[at + 1] = record.cause;
    words[at + 4] = record.actor;
    words[at + 5] = back << 32;
    words[at + 6] =
        record.step << 29
            | record.id - idHolder << 5
            | (record.onStrand ? 16 : 0)
            | record.kind.ordinal();
    words[at + 7] = (long) detailSize << 40 | (long) record.shape << Names.BITS | record.role;
    latestClock = Math.max(latestClock, record.clock);
  }

  void addDetail(byte[] batch, int offset, int length) {
    if (detailSize + length > detailCapacity) {
      detailCapacity = detailSize + length + detailCapacity / 4;
      byte[] own = new byte[detailCapacity];
      System.arraycopy(detail, detailStart, own, 0, detailSize);
      detail = own;
      detailStart = 0;
    }
    System.arraycopy(batch, offset, detail, detailStart + detailSize, length);
    detailSize += length;
  }

  void setNext(long id, long next) {
    words[base(id) + 5] = words[base(id) + 5] & ~LOW_32 | next - id & LOW_32;
  }

  void load(long id, Vertex into) {
    int at = base(id);
    long back = words[at + 5] >>> 32;
    long ahead = words[at + 5] & LOW_32;
    into.id = id;
    into.kept = false;
    into.clock = Stamp.clock(words[at]);
    into.causeIndex = Stamp.index(words[at]);
    into.cause = words[at + 1];
    into.firstChild = words[at + FIRST_CHILD];
    into.nextSibling = words[at + NEXT_SIBLING];
    into.actor = actor(id);
    into.previous = back == 0 ? Stamp.NONE : back == UNKNOWN_BACK ? Stamp.UNKNOWN : id - back;
    into.next = ahead == 0 ? Stamp.NONE : id + ahead;
    into.step = step(id);
    into.onStrand = (words[at + 6] & 16) != 0;
    into.kind = KINDS[(int) words[at + 6] & 15];
    into.shape = (int) (words[at + 7] >>> Names.BITS) & NAME_MASK;
    into.role = role(id);
  }

  long actor(long id) {
    return words[base(id) + 4];
  }

  long step(long id) {
    return words[base(id) + 6] >>> 29;
  }

  int role(long id) {
    return (int) words[base(id) + 7] & NAME_MASK;
  }

  long idHolder(long id) {
    return id - (words[base(id) + 6] >>> 5 & LOW_24);
  }

  int detailOffset(long id) {
    return detailStart + (int) (words[base(id) + 7] >>> 40);
  }
}
