package io.causeline.agent.trace;

import org.jspecify.annotations.Nullable;

/**
 * Works out whose end kept a message from being delivered. What is noted on the way lies in the
 * frame of that one message's transport, and ends with it.
 */
public final class Misses {
  /** A selection's latest step down a path. */
  private record Selected(Object parent, String name) {}

  private Misses() {}

  /** Notes that a selection asks this reference for one child. */
  public static void selectChild(Object parent, String name) {
    Frame frame = Frames.current().top();
    if (frame.isFrameworks()) {
      frame.via = new Selected(parent, name);
    }
  }

  /**
   * The actor that a message has found gone, if that is why it is lost.
   *
   * @param sending the frame that hands the message to dead letters
   */
  static @Nullable Gone of(Frame sending, Object message, Object recipient) {
    // The recipient has the whole path as it was written, and not the step that failed.
    if (sending.via instanceof Selected step
        && Messages.kindOf(message) == Messages.Kind.SELECTION
        && Gone.isEmpty(recipient)) {
      return Graves.find(Address.ofChild(Reflect.call(step.parent, "path"), step.name));
    }
    return Gone.of(recipient);
  }
}
