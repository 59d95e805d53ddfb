package io.causeline.engine.order;

import java.util.List;
import java.util.function.Consumer;

/**
 * Says that a key must wait for the answers to the questions that its {@link Graph} has noted.
 *
 * <p>Nothing is suspended. The key's visit catches this, and goes on to the other triggers, so that
 * all their questions share a round. When the answers have come, the trigger is judged <em>again
 * from the top</em>, at the same moment and with the same graph, perhaps on another thread. So code
 * that can reach the graph may run many times, and stop at any call of it. It must keep three
 * rules:
 *
 * <ol>
 *   <li>Ask first, and act last. Count, report or change a trigger's state only after the last
 *       question, or in a way that does no harm twice.
 *   <li>Keep what was costly. An answer goes into the row's notes, and a search that is under way
 *       into {@link Graph#resume}. Such a search must be able to repeat the step that threw.
 *   <li>Catch it only to ask more in the same round, or to give up under a gap. It never means no,
 *       or that a record is lost.
 * </ol>
 */
public final class NotYet extends RuntimeException {
  private static final long serialVersionUID = 1;

  @SuppressWarnings("StaticAssignmentOfThrowable") // It has no stack trace, and no state.
  static final NotYet INSTANCE = new NotYet();

  private NotYet() {
    super(null, null, false, false);
  }

  /** Goes on after an item that must wait, so that one round asks what all of them need. */
  public static <T> void afterAll(List<T> items, Consumer<T> work) {
    NotYet waits = null;
    for (T item : items) {
      try {
        work.accept(item);
      } catch (NotYet question) {
        waits = question;
      }
    }
    if (waits != null) {
      throw waits;
    }
  }
}
