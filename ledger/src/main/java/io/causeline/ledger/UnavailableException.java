package io.causeline.ledger;

/** This monitor cannot answer for the cluster now; another may. The message tells the user why. */
public final class UnavailableException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public UnavailableException(String message) {
    super(message);
  }
}
