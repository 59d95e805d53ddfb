package io.causeline.recorder;

import io.causeline.wire.Mark;
import io.causeline.wire.Shape;
import java.util.Locale;

/** Messages that the application does not write. Pass one wherever a message is expected. */
public enum BuiltIn {
  SPAWN,
  TIMER,
  CALLBACK,
  COMPLETION,
  /** One of many completions that a strand gathers for whoever waits for them all. */
  COMPLETIONS,
  TASK,
  ELEMENT,
  LONG_TASK,
  SIGNAL,
  PERSISTED,
  REQUEST,
  DEATH_NOTICE,
  /** Names a cause of the element for which a stream acts. */
  FOR_ELEMENT,
  /** The completion that {@code pipeToSelf} sends. It has that call's line, as no other does. */
  PIPED;

  public Shape newShape() {
    return switch (this) {
      case COMPLETIONS -> Mark.COMPLETIONS.newShape();
      case PERSISTED -> Mark.PERSISTED.newShape();
      case FOR_ELEMENT -> Mark.ELEMENT.newShape();
      case PIPED -> COMPLETION.newShape();
      default -> Shape.builtIn(name().toLowerCase(Locale.ROOT).replace('_', ' '));
    };
  }
}
