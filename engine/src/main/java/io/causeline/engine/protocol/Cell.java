package io.causeline.engine.protocol;

import io.causeline.engine.plan.RecordTypes;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * The words of one event, as it travels to its key's owner and as that keeps it. Beside the event
 * they hold <em>witnesses</em>: a few records around it, which prove most orders with no question.
 *
 * <pre>
 * 0  type (20 bits) | uses (12) | words of values (16) | flags (8) | senders (3) | named
 * 1  record      2  clock      3  actor
 * 4  parent: the nearest of its causes that is an event of the same key, a {@link WriteWitness#code}, or 0
 *    one word for each {@link Use}
 *    [first receive: record, actor]   Both are 0 until it is found. The record is -1 if none is.
 *                                     For a receive, it is that of a message which its step sent.
 *    [senders, nearest first: record, actor]   A continuation's record is negated, and -1 stands for any that are left out.
 *    [each sender's name, or 0]   See {@link io.causeline.engine.plan.ThroughNames}.
 *    [values: the actor's id and the fields, as batches have them]
 * </pre>
 */
public final class Cell {
  public static final int ID = 1;
  public static final int CLOCK = 2;
  public static final int ACTOR = 3;
  public static final int PARENT = 4;
  public static final int USES = 5;
  public static final int SENDERS_MAX = 7;
  public static final int USES_MAX = (1 << 12) - 1;
  public static final int VALUE_WORDS_MAX = (1 << 16) - 1;

  /** A first receive's clock is no more than this after its send's. */
  public static final long FIRST_RECEIVE_WITHIN = 7_800_000;

  public static final long ON_STRAND = 1L << 48;
  public static final long HAS_FIRST_RECEIVE = 1L << 49;

  /** Whatever causes the parent causes this event. */
  public static final long SHARES_PARENTS_CAUSES = 1L << 50;

  /** The parent causes this event, and was not merely the last thing that its sender did. */
  public static final long CAUSED_BY_PARENT = 1L << 51;

  /** The senders are all the other actors on the way from the parent. */
  public static final long LISTS_ALL_SENDERS = 1L << 52;

  /** The key's open triggers have not yet been held against it. */
  public static final long NEW = 1L << 53;

  /** A later effect stands in place of the first receive, so other actors may lie between. */
  public static final long RECEIVE_IS_INDIRECT = 1L << 54;

  /** Its record is a tentative step or has a provisional role, and has had no outcome. */
  public static final long UNDECIDED = 1L << 55;

  public static final long NAMES_SENDERS = 1L << 59;

  /**
   * It is no event, but a receive that its parent led to, by way of its senders. Its record is
   * negated, since that may have a cell of its own.
   */
  public static final long EFFECT = 1L << 60;

  /** It stays in its row as a witness, though it has no use. */
  public static final long KEPT = 1L << 61;

  /** No event of its key causes it, but for its parent if it has one, and that one's causes. */
  public static final long NO_OTHER_CAUSES = 1L << 62;

  /** The actor's id is the same text as a field, whose place among the values stands for it. */
  public static final long ID_IS_FIELD = 1L << 63;

  private static final long TYPE_MASK = (1L << RecordTypes.BITS) - 1;
  private static final int USES_SHIFT = 20;
  private static final int VALUES_SHIFT = 32;
  private static final int SENDERS_SHIFT = 56;
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private Cell() {}

  public static long head(int type, int uses, int valueWords, int senders, long flags) {
    return type
        | (long) uses << USES_SHIFT
        | (long) valueWords << VALUES_SHIFT
        | (long) senders << SENDERS_SHIFT
        | flags;
  }

  public static int type(long head) {
    return (int) (head & TYPE_MASK);
  }

  public static long withType(long head, int type) {
    return head & ~TYPE_MASK | type;
  }

  public static int uses(long head) {
    return (int) head >>> USES_SHIFT;
  }

  public static long withUses(long head, int uses) {
    return head & ~((long) USES_MAX << USES_SHIFT) | (long) uses << USES_SHIFT;
  }

  public static int valueWords(long head) {
    return (int) (head >>> VALUES_SHIFT) & VALUE_WORDS_MAX;
  }

  public static long withoutValues(long head) {
    return head & ~(ID_IS_FIELD | (long) VALUE_WORDS_MAX << VALUES_SHIFT);
  }

  public static int senders(long head) {
    return (int) (head >>> SENDERS_SHIFT) & SENDERS_MAX;
  }

  public static long withSenders(long head, int senders) {
    return head & ~((long) SENDERS_MAX << SENDERS_SHIFT) | (long) senders << SENDERS_SHIFT;
  }

  public static int firstReceiveAt(long head) {
    return USES + uses(head);
  }

  public static int sendersAt(long head) {
    return firstReceiveAt(head) + 2 * Long.bitCount(head & HAS_FIRST_RECEIVE);
  }

  public static int namesAt(long head) {
    return sendersAt(head) + 2 * senders(head);
  }

  public static int valuesAt(long head) {
    return namesAt(head) + senders(head) * Long.bitCount(head & NAMES_SENDERS);
  }

  public static int length(long head) {
    return valuesAt(head) + valueWords(head);
  }

  public static int wordsFor(int bytes) {
    return (bytes + Long.BYTES - 1) / Long.BYTES;
  }

  /** The bytes must have room for whole words. */
  public static void pack(byte[] bytes, long[] into, int at, int words) {
    for (int word = 0; word < words; word++) {
      into[at + word] = (long) WORDS.get(bytes, word * Long.BYTES);
    }
  }

  public static void unpack(long[] from, int at, int words, byte[] into) {
    for (int word = 0; word < words; word++) {
      WORDS.set(into, word * Long.BYTES, from[at + word]);
    }
  }
}
