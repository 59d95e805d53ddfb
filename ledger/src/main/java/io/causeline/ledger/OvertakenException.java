package io.causeline.ledger;

/** A request was not carried out, since the same thing was changed after it began. */
public final class OvertakenException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public OvertakenException() {
    super(
        "this was changed again after the request began, so the request was not carried out;"
            + " repeat it if it is still wanted");
  }
}
