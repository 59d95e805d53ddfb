package io.causeline.recorder;

import static java.util.Objects.requireNonNull;

import io.causeline.wire.RecordKind;
import io.causeline.wire.Stamp;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the sender back from a record that has its slot and its true time, but may yet change: a
 * step whose message may be stashed, or a record of an actor whose kind is still open. A sender
 * that has waited long enough takes the record as it stands, and it can then change no more.
 *
 * <p>The two sides decide by compare-and-set on the first word of the record's payload:
 *
 * <pre>
 * | lap (10 bits) | slots ahead to its amendment (25) | the amendment's overflow cursor (24) | flags (5)
 * </pre>
 */
public final class Hold {
  /** How long the sender waits. All of the node's records wait, so it is part of the 10 seconds. */
  static final long PATIENCE_MICROS = 2_000_000;

  static final long BRIEF_PATIENCE_MICROS = 500_000;

  static final int OPEN = 1;

  /** A change is unlikely, or would matter to no rule. */
  static final int BRIEF = 2;

  /** The step is none. */
  static final int WITHDRAWN = 4;

  /** A rule needs the actor's kind, which the record does not have. */
  static final int KINDLESS = 8;

  /** The slot is no record, but gives an earlier one its role and identity. */
  static final int AMENDS = 16;

  private static final int FLAG_BITS = 5;
  private static final long AMENDMENT_MASK = (1L << Ring.LAP_SHIFT) - (1L << FLAG_BITS);

  private @Nullable Ring ring;
  private long position;
  private long word;

  /** Whether the sender has yet to take it, as far as this side has seen. */
  private boolean changeable;

  /** Holds nothing, as when the record could not be written. */
  void clear() {
    word = 0;
    changeable = false;
  }

  void begin(Ring in, long slot, long first) {
    if (ring != in) {
      ring = in;
    }
    position = slot;
    word = first;
    changeable = true;
  }

  /** Says what a sender that waits no longer should take the step for. False if it is too late. */
  public boolean presumeHandled(boolean handled) {
    return decide(handled, word & ~BRIEF);
  }

  /** Ends the hold on a step. False if the sender has taken it the other way. */
  boolean settle(boolean handled) {
    return decide(handled, word & ~OPEN);
  }

  private boolean decide(boolean handled, long next) {
    change(handled ? next & ~WITHDRAWN : next | WITHDRAWN);
    return word == 0 || handled == ((word & WITHDRAWN) == 0);
  }

  /** Ends the hold. A record that needs a kind and has been given none is a loss. */
  void release(boolean kindKnown) {
    change(word & ~(kindKnown ? OPEN | KINDLESS : OPEN));
  }

  /** Gives the record another role, and goes on holding it. False if it is too late. */
  boolean amend(RoleReader role, ActorState actor, long identity, SharedClock clock) {
    if (ring == null || !isChangeable()) {
      return false;
    }
    Payload payload = new Payload();
    payload.holding = AMENDS;
    payload.putWord(0);
    payload.putWords(role.bare.definition());
    payload.putWord(identity);
    ring.write(RecordKind.ASIDE, new Activity(), actor, role.bare, payload, Stamp.NONE, 0, clock);
    return payload.position != Ring.FULL
        && change(word & ~AMENDMENT_MASK | Ring.back(payload.position, position) << FLAG_BITS);
  }

  /** The position of the slot that amends the record of this count, or {@link Ring#FULL}. */
  static long amendmentOf(long word, long count) {
    long relative = (word & AMENDMENT_MASK) >>> FLAG_BITS;
    return relative == 0 ? Ring.FULL : Ring.ahead(relative, count);
  }

  boolean isChangeable() {
    return changeable && ring != null && !ring.isTaken(position);
  }

  private boolean change(long next) {
    changeable = isChangeable() && requireNonNull(ring).replace(position, word, next);
    if (changeable) {
      word = next;
    }
    return changeable;
  }
}
