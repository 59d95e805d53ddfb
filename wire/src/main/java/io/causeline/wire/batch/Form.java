package io.causeline.wire.batch;

import io.causeline.wire.RecordKind;
import io.causeline.wire.Role;
import io.causeline.wire.WireException;

/**
 * All that many records have in common, as one word: their type, and how their links are found.
 *
 * <pre>
 * | shape's number, or 0 (22 bits) | role's number (22) | flags (16) | kind (4) |
 * </pre>
 *
 * The flags are given by their places, since readers turn them into masks and take no branch.
 */
final class Form {
  static final int ON_STRAND = 4;

  /** It is the first record of its actor in the batch. */
  static final int NEW_ACTOR = 5;

  /** Its actor is the last record's. With neither flag, a column leads back to the actor. */
  static final int SAME_ACTOR = 6;

  /** Otherwise it is that of the actor's last record, or 0; plus one for a step. */
  static final int HAS_STEP = 7;

  // At most one of these three is set. With none, there is no previous record.
  static final int PREVIOUS_IS_LAST = 8;
  static final int PREVIOUS_BACK = 9;
  static final int PREVIOUS_UNKNOWN = 10;

  // Likewise these four, but that an unknown past with a date has both of the last two.
  static final int CAUSE_IS_LAST = 11;
  static final int CAUSE_BACK = 12;
  static final int CAUSE_ELSEWHERE = 13;
  static final int CAUSE_UNKNOWN = 14;

  // With neither of these, the cause's index is 0.
  static final int CAUSE_IS_OWN = 15;
  static final int HAS_INDEX = 16;

  /** The bits that a legend stores. Its reader works out the flags above them. */
  static final int STORED_MASK = (1 << 17) - 1;

  static final int IS_STEP = 17;
  static final int HAS_FIRST = 18;
  static final int HAS_IDENTITY = 19;

  static final int DATED = 1 << CAUSE_ELSEWHERE | 1 << CAUSE_UNKNOWN;

  private static final int KIND_MASK = 15;
  private static final int ROLE_SHIFT = 20;
  private static final int SHAPE_SHIFT = 42;

  private Form() {}

  static long of(int bits, int role, int shape) {
    return bits | (long) role << ROLE_SHIFT | (long) shape << SHAPE_SHIFT;
  }

  /** 1 if the flag is set, and otherwise 0. */
  static int bit(long form, int flag) {
    return (int) form >>> flag & 1;
  }

  /** All ones if the flag is set, and otherwise 0. */
  static long mask(long form, int flag) {
    return form << 63 - flag >> 63;
  }

  static RecordKind kind(long form) {
    return RecordKind.of((int) form & KIND_MASK);
  }

  static int role(long form) {
    return (int) (form >>> ROLE_SHIFT) & (1 << SHAPE_SHIFT - ROLE_SHIFT) - 1;
  }

  static int shape(long form) {
    return (int) (form >>> SHAPE_SHIFT);
  }

  static boolean namesFirstRecord(Role role) {
    return role.nature() == Role.Nature.PLAIN || role.isFrameworks();
  }

  /** Checks the stored bits, and adds the others. */
  static int complete(int bits, Role role) {
    int cause = bits & 15 << CAUSE_IS_LAST;
    int index = bits & 3 << CAUSE_IS_OWN;
    boolean isNew = bit(bits, NEW_ACTOR) != 0;
    if (bits > STORED_MASK
        || Integer.bitCount(bits & 7 << PREVIOUS_IS_LAST) > 1
        || (Integer.bitCount(cause) > 1 && (cause | index) != DATED)
        || Integer.bitCount(index) > Integer.bitCount(cause & ~(1 << CAUSE_UNKNOWN))
        || (bit(bits, CAUSE_ELSEWHERE) & bit(bits, CAUSE_IS_OWN)) != 0
        || (isNew
            && (bits & (1 << SAME_ACTOR | 1 << PREVIOUS_IS_LAST | 1 << CAUSE_IS_LAST)) != 0)) {
      throw new WireException("a record's form contradicts itself");
    }
    return bits
        | (kind(bits) == RecordKind.STEP ? 1 << IS_STEP : 0)
        | (isNew && namesFirstRecord(role) ? 1 << HAS_FIRST : 0)
        | (isNew && role.nature() == Role.Nature.PERSISTENT ? 1 << HAS_IDENTITY : 0);
  }
}
