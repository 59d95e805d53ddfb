package io.causeline.recorder;

import static java.util.Objects.requireNonNull;

import io.causeline.wire.RecordKind;
import io.causeline.wire.Stamp;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the sender back from a record that has its slot and its true time, but may yet change: a
 * step whose message may be stashed, or a record of an actor whose kind is still open. A sender
 * that has waited long enough takes the record as it stands, and it can then change no more. A step
 * that is in doubt is waited for longer, and is then taken for a loss. That of an actor with a
 * stash is in doubt until a watching thread has {@linkplain #doubt looked} at its handler.
 *
 * <p>All sides decide by compare-and-set on the first word of the record's payload:
 *
 * <pre>
 * | lap (10 bits) | slots ahead to its amendment (23) | the amendment's overflow cursor (24) | flags (7)
 * </pre>
 */
public final class Hold {
  /** How long the sender waits. All of the node's records wait, so it is part of the 10 seconds. */
  static final long PATIENCE_MICROS = 2_000_000;

  static final long BRIEF_PATIENCE_MICROS = 500_000;

  /** It stays well under the 5 s after which a node counts as silent. */
  private static final long DOUBTED_PATIENCE_MICROS = 3_500_000;

  /** No more of the ring than this waits behind a held record, so that a burst still fits. */
  private static final double SHARE_MAX = 0.2;

  /** To wait longer would lose records too, since the last quarter is kept for named events. */
  private static final double DOUBTED_SHARE_MAX = 0.6;

  static final int OPEN = 1;

  /** A change is unlikely, or would matter to no rule. */
  static final int BRIEF = 2;

  /** The step is none. */
  static final int WITHDRAWN = 4;

  /** A rule needs the actor's kind, which the record does not have. */
  static final int KINDLESS = 8;

  /** The slot is no record, but gives an earlier one its role and identity. */
  static final int AMENDS = 16;

  /** The handler may yet do the opposite of what is presumed. */
  static final int DOUBTED = 32;

  /** The step began earlier, and was withdrawn then. No rule may take it for its receive. */
  static final int LATE = 64;

  private static final int FLAG_BITS = 7;
  private static final long AMENDMENT_MASK = (1L << Ring.LAP_SHIFT) - (1L << FLAG_BITS);

  private @Nullable Ring ring;
  private long position;
  private long word;

  /** Whether the sender has yet to take it, as far as this side has seen. */
  private boolean changeable;

  /** The position that was last looked at, and the flag that it got. The lock guards both. */
  private long lookedAt = Ring.FULL;

  private long doubtAtLook;

  /** A step that is still held, as another thread has seen it. */
  public record Glimpse(long position, long word, boolean inDoubt, double shareBehind) {
    public boolean isPresumedHandled() {
      return (word & WITHDRAWN) == 0;
    }

    public boolean isOfActorWithStash() {
      return (word & BRIEF) == 0;
    }

    /** Whether half of the sender's patience is used up after so long. */
    public boolean isHalfOver(long waitedMicros) {
      return isOver(word, 2 * waitedMicros, 2 * shareBehind);
    }
  }

  /** Whether the sender waits no longer, with this share of the ring behind the record. */
  static boolean isOver(long word, long waitedMicros, double shareBehind) {
    if ((word & DOUBTED) != 0) {
      return waitedMicros >= DOUBTED_PATIENCE_MICROS || shareBehind >= DOUBTED_SHARE_MAX;
    }
    long patience = (word & BRIEF) != 0 ? BRIEF_PATIENCE_MICROS : PATIENCE_MICROS;
    return waitedMicros >= patience || shareBehind >= SHARE_MAX;
  }

  /** For the watching thread. The slot itself shows whether what it reads here is up to date. */
  public @Nullable Glimpse glimpse() {
    Ring in = ring;
    long at = position;
    if (in == null || !changeable || in.isTaken(at)) {
      return null;
    }
    long found = in.holdAt(at);
    return (found & OPEN) == 0 || in.isTaken(at)
        ? null
        : new Glimpse(at, found & ~DOUBTED, (found & DOUBTED) != 0, in.shareBehind(at));
  }

  /** For the watching thread. It does nothing if the step has changed since the glimpse. */
  public synchronized void doubt(Glimpse seen, boolean inDoubt) {
    Ring in = requireNonNull(ring);
    long before = seen.word | (in.holdAt(seen.position) & DOUBTED);
    long doubt = inDoubt ? DOUBTED : 0;
    if (!in.isTaken(seen.position) && in.replace(seen.position, before, seen.word | doubt)) {
      lookedAt = seen.position;
      doubtAtLook = doubt;
    }
  }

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
    return decide(handled, word & ~(OPEN | DOUBTED));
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
    changeable = changeable && (replace(next) || changeAfterLook(next));
    return changeable;
  }

  /** Only a look changes a doubt. The sender withdraws a doubted step that it takes. */
  private synchronized boolean changeAfterLook(long next) {
    long doubt = lookedAt == position ? doubtAtLook : word & DOUBTED;
    word = (word & ~DOUBTED) | doubt;
    boolean changed = replace((next & OPEN) == 0 ? next : (next & ~DOUBTED) | doubt);
    if (!changed && doubt != 0) {
      word |= WITHDRAWN;
    }
    return changed;
  }

  private boolean replace(long next) {
    boolean replaced = isChangeable() && requireNonNull(ring).replace(position, word, next);
    if (replaced) {
      word = next;
    }
    return replaced;
  }
}
