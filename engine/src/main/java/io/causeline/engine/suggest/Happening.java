package io.causeline.engine.suggest;

import io.causeline.rules.Explanation;
import io.causeline.wire.EventKind;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A kind of event that a rule can name. With no kind of actor, it is anybody's. */
record Happening(@Nullable String kind, EventKind event, String message) {
  Happening ofAnybody() {
    return new Happening(null, event, message);
  }

  String pattern() {
    return Explanation.pattern(event, Objects.requireNonNullElse(kind, ""), message);
  }
}
