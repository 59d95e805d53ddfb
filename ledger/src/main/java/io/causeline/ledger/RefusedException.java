package io.causeline.ledger;

/** The request is wrong and changed nothing. The message tells the user why. */
public final class RefusedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public RefusedException(String message) {
    super(message);
  }
}
