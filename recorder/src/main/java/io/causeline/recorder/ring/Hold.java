package io.causeline.recorder.ring;

import static java.util.Objects.requireNonNull;

import io.causeline.recorder.Activity;
import io.causeline.recorder.ActorState;
import io.causeline.recorder.Registration;
import io.causeline.recorder.fields.RoleReader;
import io.causeline.recorder.jit.DontInline;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Stamp;
import org.jspecify.annotations.Nullable;

/**
 * A record that has its slot and its true time, but is not decided yet: a step whose message may be
 * stashed, or a record of an actor whose set-up has yet to show its kind.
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
  private static final int FLAGS = (1 << FLAG_BITS) - 1;
  private static final long AMENDMENT_MASK = (1L << Ring.LAP_SHIFT) - (1L << FLAG_BITS);

  private @Nullable Registration node;
  private long position;

  /** The first word, as this side has last wanted it. It is 0 if nothing is held. */
  private long word;

  /** The record before this one in the actor's order. */
  private long previous;

  /** Whether the sender has yet to take it, as far as this side has seen. */
  private boolean changeable;

  /** The time of the latest amendment. */
  private long amendedAt;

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

  /** Holds nothing, as when the record could not be written. */
  public void clear() {
    word = 0;
    changeable = false;
  }

  @SuppressWarnings("ReferenceEquality")
  public // To store a reference costs more than to compare it.
  void begin(Registration in, long slot, long first, long previousRecord) {
    if (node != in) {
      node = in;
    }
    position = slot;
    word = first;
    previous = previousRecord;
    changeable = true;
  }

  /** Says whether the step is withdrawn if the JVM exits before its handler ends. */
  public void presumeHandled(ActorState actor, boolean handled) {
    long next = withdrawnUnless(handled, word);
    if (next != word && !replace(next) && has(TENTATIVE)) {
      tell(actor, next, null, 0);
    }
  }

  /** Decides the step that this activity has entered. Call it before anything names the step. */
  @DontInline
  public void settle(Activity activity, ActorState actor, boolean handled) {
    long next = withdrawnUnless(handled, word & ~(OPEN | TENTATIVE));
    if (!replace(next) && has(TENTATIVE)) {
      settleShipped(activity, actor, next);
    }
  }

  @DontInline
  private void settleShipped(Activity activity, ActorState actor, long next) {
    boolean told = tell(actor, next, null, 0) != Ring.FULL;
    if (has(WITHDRAWN)) {
      actor.latest = previous;
    } else if (told) {
      // Whatever follows the step, on any node, is then no earlier than its outcome.
      activity.clock = amendedAt;
      actor.clock = amendedAt;
    } else {
      activity.head = Stamp.UNKNOWN;
      activity.latest = Stamp.UNKNOWN;
      actor.latest = Stamp.UNKNOWN;
    }
  }

  /** Leaves the step undecided for good, because the agent has lost track of its handler. */
  public void abandonStep(ActorState actor) {
    if (has(TENTATIVE)) {
      actor.latest = Stamp.UNKNOWN;
      ring().noteOutcomeLost(position);
      release();
    }
  }

  public static long withdrawnUnless(boolean handled, long word) {
    return handled ? word & ~WITHDRAWN : word | WITHDRAWN;
  }

  /**
   * Decides the actor's kind, and goes on holding the record.
   *
   * @param role null if it has that role already
   */
  public void confirm(ActorState actor, @Nullable RoleReader role, long identity) {
    decideKind(actor, word & ~(PROVISIONAL | KINDLESS), role, identity);
  }

  /**
   * Lets the record keep the kind that was presumed. If it needs one and has none, it is a loss.
   */
  public void keepPresumed(ActorState actor) {
    decideKind(actor, word & ~PROVISIONAL, null, 0);
  }

  private void decideKind(ActorState actor, long next, @Nullable RoleReader role, long identity) {
    if (has(PROVISIONAL) && (role != null || !replace(next))) {
      long before = word;
      long amendment = tell(actor, next, role, identity);
      word = before;
      // If the sender has taken the record, the amendment becomes its outcome.
      if (amendment == Ring.FULL) {
        release();
        clear();
      } else if (!replace(amendedBy(amendment, next))) {
        word = next;
      }
    }
  }

  /** Gives the record another nature and identity, and goes on holding it. False if too late. */
  public boolean identify(ActorState actor, RoleReader role, long identity) {
    long amendment = isChangeable() ? amend(actor, word, role, identity) : Ring.FULL;
    return amendment != Ring.FULL && replace(amendedBy(amendment, word & ~UNIDENTIFIED));
  }

  /** Lets the sender take the record as it stands. */
  public void release() {
    replace(word & ~OPEN);
    changeable = false;
  }

  private long amendedBy(long amendment, long next) {
    return (next & ~AMENDMENT_MASK) | Ring.back(amendment, position) << FLAG_BITS;
  }

  /** Writes an amendment without which the sender must not make an outcome. */
  @DontInline
  private long tell(ActorState actor, long next, @Nullable RoleReader role, long identity) {
    long amendment = amend(actor, next, role, identity);
    if (amendment == Ring.FULL) {
      ring().noteOutcomeLost(position);
    }
    word = next;
    return amendment;
  }

  /** Returns the amendment's position, or {@link Ring#FULL}. */
  private long amend(ActorState actor, long next, @Nullable RoleReader role, long identity) {
    Payload payload = new Payload();
    payload.holding = ((int) next & FLAGS & ~OPEN) | AMENDS;
    payload.putWord(0);
    if (role != null) {
      payload.defines = true;
      payload.putWords(role.bare.definition());
      payload.putWord(identity == 0 ? 0 : actor.identityUnder(role.appliedPlan.idSecret));
    }
    Activity aside = new Activity();
    aside.clock = actor.clock;
    SharedClock clock = requireNonNull(node).clock();
    ring().write(RecordKind.ASIDE, aside, actor, null, payload, Ring.count(position), 0, clock);
    amendedAt = aside.clock;
    return payload.position;
  }

  private boolean has(int flag) {
    return (word & flag) != 0;
  }

  private boolean isChangeable() {
    return changeable && !ring().isTaken(position);
  }

  private boolean replace(long next) {
    changeable = isChangeable() && ring().replace(position, word, next);
    if (changeable) {
      word = next;
    }
    return changeable;
  }

  private Ring ring() {
    return requireNonNull(node).ring();
  }
}
