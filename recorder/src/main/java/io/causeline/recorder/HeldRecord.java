package io.causeline.recorder;

import static java.util.Objects.requireNonNull;

import io.causeline.recorder.jit.DontInline;
import io.causeline.recorder.ring.Hold;
import io.causeline.recorder.ring.Payload;
import io.causeline.recorder.ring.Ring;
import io.causeline.recorder.ring.SharedClock;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Stamp;
import org.jspecify.annotations.Nullable;

/** The application's side of a record under a {@link Hold}, by which it decides that record. */
public final class HeldRecord {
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

  /** Holds nothing, as when the record could not be written. */
  public void clear() {
    word = 0;
    changeable = false;
  }

  @SuppressWarnings("ReferenceEquality") // To store a reference costs more than to compare it.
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
    long next = Hold.withdrawnUnless(handled, word);
    if (next != word && !replace(next) && has(Hold.TENTATIVE)) {
      tell(actor, next, null, 0);
    }
  }

  /** Decides the step that this activity has entered. Call it before anything names the step. */
  @DontInline
  public void settle(Activity activity, ActorState actor, boolean handled) {
    long next = Hold.withdrawnUnless(handled, word & ~(Hold.OPEN | Hold.TENTATIVE));
    if (!replace(next) && has(Hold.TENTATIVE)) {
      settleShipped(activity, actor, next);
    }
  }

  @DontInline
  private void settleShipped(Activity activity, ActorState actor, long next) {
    boolean told = tell(actor, next, null, 0) != Ring.FULL;
    if (has(Hold.WITHDRAWN)) {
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
    if (has(Hold.TENTATIVE)) {
      actor.latest = Stamp.UNKNOWN;
      ring().noteOutcomeLost(position);
      release();
    }
  }

  /**
   * Decides the actor's kind, and goes on holding the record.
   *
   * @param role null if it has that role already
   */
  public void confirm(ActorState actor, @Nullable RoleReader role, long identity) {
    decideKind(actor, word & ~(Hold.PROVISIONAL | Hold.KINDLESS), role, identity);
  }

  /**
   * Lets the record keep the kind that was presumed. If it needs one and has none, it is a loss.
   */
  public void keepPresumed(ActorState actor) {
    decideKind(actor, word & ~Hold.PROVISIONAL, null, 0);
  }

  private void decideKind(ActorState actor, long next, @Nullable RoleReader role, long identity) {
    if (has(Hold.PROVISIONAL) && (role != null || !replace(next))) {
      long before = word;
      long amendment = tell(actor, next, role, identity);
      word = before;
      // If the sender has taken the record, the amendment becomes its outcome.
      if (amendment == Ring.FULL) {
        release();
        clear();
      } else if (!replace(Hold.amendedBy(amendment, position, next))) {
        word = next;
      }
    }
  }

  /** Gives the record another nature and identity, and goes on holding it. False if too late. */
  public boolean identify(ActorState actor, RoleReader role, long identity) {
    long amendment = isChangeable() ? amend(actor, word, role, identity) : Ring.FULL;
    return amendment != Ring.FULL
        && replace(Hold.amendedBy(amendment, position, word & ~Hold.UNIDENTIFIED));
  }

  /** Lets the sender take the record as it stands. */
  public void release() {
    replace(word & ~Hold.OPEN);
    changeable = false;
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
    payload.holding = ((int) next & Hold.FLAGS & ~Hold.OPEN) | Hold.AMENDS;
    payload.putWord(0);
    if (role != null) {
      payload.defines = true;
      payload.putWords(role.bare.definition());
      payload.putWord(identity == 0 ? 0 : actor.identityUnder(role.appliedPlan.idSecret));
    }
    Activity aside = new Activity();
    aside.clock = actor.clock;
    SharedClock clock = requireNonNull(node).clock();
    Slots.write(
        ring(), RecordKind.ASIDE, aside, actor, null, payload, Ring.count(position), 0, clock);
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
