package io.causeline.engine.order;

/** Says that a key must wait for the answers to the questions that its {@link Graph} has noted. */
public final class NotYet extends RuntimeException {
  private static final long serialVersionUID = 1;

  @SuppressWarnings("StaticAssignmentOfThrowable") // It has no stack trace, and no state.
  static final NotYet INSTANCE = new NotYet();

  private NotYet() {
    super(null, null, false, false);
  }
}
