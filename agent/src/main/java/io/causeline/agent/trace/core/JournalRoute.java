package io.causeline.agent.trace.core;

import io.causeline.agent.trace.MessageClasses;
import io.causeline.recorder.jit.DontInline;
import org.jspecify.annotations.Nullable;

/**
 * The framework's own work around a journal's write: its circuit breaker's timer, and the callbacks
 * that turn the plugin's result into replies. Those replies never have a past, since the writer
 * comes back to its own step. So that work needs no set-up. The plugin's own keeps every one. See
 * journal/decisions/the-frameworks-own-traffic.md.
 */
public final class JournalRoute {
  /** How far a journal has come with its latest call of a circuit breaker. */
  enum Call {
    /** It has made none, or the breaker was the plugin's. */
    OTHER,
    /** Its own breaker arms a timer before any code of the plugin's runs. */
    BEFORE_TIMER,
    AFTER_TIMER
  }

  private JournalRoute() {}

  /** Notes that the running code calls through a breaker, which may be a journal's own. */
  public static void noteCall(boolean ofJournal) {
    TracedActor running = Lane.runningTraced();
    if (running != null && running.isJournal) {
      running.breakerCall = ofJournal ? Call.BEFORE_TIMER : Call.OTHER;
    }
  }

  /** Whether a callback with this function, which is being made, is part of that work. */
  @DontInline
  public static boolean hasCallback(Object function) {
    return MessageClasses.isJournalsCode(function) && writing() != null;
  }

  /** The same for the timer that is being armed. */
  @DontInline
  public static boolean takesTimer() {
    TracedActor journal = writing();
    if (journal == null || journal.breakerCall != Call.BEFORE_TIMER) {
      return false;
    }
    journal.breakerCall = Call.AFTER_TIMER;
    return true;
  }

  /** The running journal, if it has called its own breaker and has a write in hand. */
  @DontInline
  private static @Nullable TracedActor writing() {
    TracedActor running = Lane.runningTraced();
    if (running == null || !running.isJournal || running.breakerCall == Call.OTHER) {
      return null;
    }
    Object inHand = Lane.relayed();
    return inHand != null && MessageClasses.isWriteRequest(inHand) ? running : null;
  }
}
