package io.causeline.engine.suggest;

import io.causeline.wire.EventKind;
import io.causeline.rules.Explanation;
import org.jspecify.annotations.Nullable;
import java.util.Objects;

/** A kind of event that a rule can name. With no kind of actor, it is anybody's. */
record Happening(@Nullable String kind, EventKind event, String message) {
  Happening ofAnybody() {
    return new Happening(null, event, message);
  }

  String pattern() {
    return Explanation.pattern(event, Objects.requireNonNullElse(kind, ""), message);
  }
}
