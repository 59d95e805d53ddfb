package io.causeline.verifier;

import io.causeline.verifier.Inquiry.Breach;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What makes a violation of one clause the same violation: it deserves exactly one report id. */
record Violation(int event, int partner, List<@Nullable Object> values) {

  /** A concurrent pair is one violation whichever of its events is the trigger. */
  static Violation of(Trigger trigger, Breach breach) {
    int event = trigger.event();
    int partner = breach.partner();
    return partner == Run.NONE
        ? new Violation(event, partner, trigger.values())
        : new Violation(Math.min(event, partner), Math.max(event, partner), List.of());
  }
}
