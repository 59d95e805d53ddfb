package io.causeline.agent.trace.core;

import io.causeline.agent.trace.OwnCarrier;
import io.causeline.agent.trace.Stamps;
import io.causeline.agent.trace.Stashed;
import io.causeline.recorder.BuiltIn;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A handler's looks at stashed messages, by {@code foreach}, {@code head} or {@code exists}. The
 * actor comes after each message that it has seen, and one that {@code foreach} hands to a function
 * also causes what that sends. It is no step and no receive, since the message stays in the stash.
 *
 * <p>Nothing is recorded until the handler sends or ends: it may look, and then stash its own
 * message.
 */
public final class StashReads {
  private final Frame frame;
  private final List<Stashed> unrecorded = new ArrayList<>();

  /** How many calls of {@code foreach} are under way. */
  private int handing;

  private @Nullable Stashed inHand;

  /** What the actor was doing before the message in hand became a cause. */
  private @Nullable OwnCarrier before;

  public StashReads(Frame frame) {
    this.frame = frame;
  }

  /** Notes that the handler begins a {@code foreach}, or ends it. */
  public void hand(boolean begins) {
    putDown();
    handing += begins ? 1 : -1;
  }

  /** Notes that the stash gives out this message. */
  public void read(Stashed message) {
    if (handing > 0) {
      putDown();
      inHand = message;
    }
    if (!message.causelineSeen()) {
      unrecorded.add(message);
    }
  }

  /** Records the looks so far, because the actor is about to send or its step has ended. */
  public void record() {
    Stashed cause = before == null ? inHand : null;
    if (cause != null) {
      before = new OwnCarrier();
      frame.activation.mark(before);
      take(cause, true);
    }
    for (Stashed message : unrecorded) {
      if (!message.causelineSeen()) {
        take(message, false);
      }
    }
    unrecorded.clear();
  }

  private void take(Stashed message, boolean causes) {
    message.causelineSeen(true);
    long record = message.causelineRecord();
    long tick = message.causelineTick();
    if (!Stamps.hasNoPast(record, tick)) {
      Waits.receiveOpenly(frame, BuiltIn.ELEMENT, record, tick, "", causes);
    }
  }

  private void putDown() {
    if (before != null) {
      frame.activation.goOnFrom(before, BuiltIn.SIGNAL);
    }
    before = null;
    inHand = null;
  }
}
