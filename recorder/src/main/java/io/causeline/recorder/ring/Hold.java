package io.causeline.recorder.ring;

/**
 * The word of a record that has its slot and its true time, but is not decided yet: a step whose
 * message may be stashed, or a record of an actor whose set-up has yet to show its kind.
 *
 * <p>Nearly always the application decides within microseconds, by changing the record's flags in
 * the ring. The sender waits a moment for that. It then clears {@link #OPEN}, and ships the record
 * as undecided. Both sides use compare-and-set, so exactly one of them wins. An application that
 * has lost puts the new flags in an <i>amendment</i>, a later slot from which {@code Undecided}
 * makes the record's outcome.
 *
 * <p>The flags are in the first word of the record's payload:
 *
 * <pre>
 * | lap (10 bits) | slots ahead to its amendment (23) | the amendment's overflow cursor (24) | flags (7)
 * </pre>
 */
public final class Hold {
  /**
   * All of the node's records wait this long. Each that is shipped undecided costs the monitors.
   */
  private static final long WAIT_MICROS = 100_000;

  private static final long IDENTITY_WAIT_MICROS = 2_000_000;

  /** No more of the ring than this waits behind a held record, so that a burst still fits. */
  private static final double SHARE_MAX = 0.125;

  /** The record can still be changed in the ring. */
  public static final int OPEN = 1;

  /** The step may yet be withdrawn, or if it is withdrawn for now, be one after all. */
  public static final int TENTATIVE = 2;

  /** The step is none. */
  public static final int WITHDRAWN = 4;

  /** The actor may yet get another kind. */
  public static final int PROVISIONAL = 8;

  /** A rule needs the actor's kind, and none is even presumed. */
  public static final int KINDLESS = 16;

  /** It is open which actor this is. No outcome can change that, so the sender waits longer. */
  public static final int UNIDENTIFIED = 32;

  /** The slot is no record, but an amendment. Its cause is the count of the record's slot. */
  public static final int AMENDS = 64;

  public static final int UNDECIDED = TENTATIVE | PROVISIONAL;

  private static final int FLAG_BITS = 7;
  public static final int FLAGS = (1 << FLAG_BITS) - 1;
  private static final long AMENDMENT_MASK = (1L << Ring.LAP_SHIFT) - (1L << FLAG_BITS);

  private Hold() {}

  /** Whether the sender waits no longer, with this share of the ring behind the record. */
  static boolean isOver(long word, long waitedMicros, double shareBehind) {
    long wait = (word & UNIDENTIFIED) != 0 ? IDENTITY_WAIT_MICROS : WAIT_MICROS;
    return waitedMicros >= wait || shareBehind >= SHARE_MAX;
  }

  /** The position of the slot that amends the record of this count, or {@link Ring#FULL}. */
  static long amendmentOf(long word, long count) {
    long relative = (word & AMENDMENT_MASK) >>> FLAG_BITS;
    return relative == 0 ? Ring.FULL : Ring.ahead(relative, count);
  }

  public static long withdrawnUnless(boolean handled, long word) {
    return handled ? word & ~WITHDRAWN : word | WITHDRAWN;
  }

  /** The word of the record at this position, with the slot that amends it. */
  public static long amendedBy(long amendment, long position, long word) {
    return (word & ~AMENDMENT_MASK) | Ring.back(amendment, position) << FLAG_BITS;
  }
}
