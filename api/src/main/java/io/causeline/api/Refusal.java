package io.causeline.api;

/** A request that was not carried out, with a cause that is written for the user. */
public final class Refusal extends RuntimeException {
  private static final long serialVersionUID = 1;
  private static final int UNAVAILABLE = 503;

  private final int httpStatus;

  public Refusal(int httpStatus, String cause) {
    super(cause);
    this.httpStatus = httpStatus;
  }

  public static Refusal badInput(String cause) {
    return new Refusal(400, cause);
  }

  /** Nobody has vouched for the sender. */
  public static Refusal unauthenticated(String cause) {
    return new Refusal(401, cause);
  }

  public static Refusal forbidden(String cause) {
    return new Refusal(403, cause);
  }

  public static Refusal notFound(String cause) {
    return new Refusal(404, cause);
  }

  /** This monitor cannot answer now. Another may, or this one later. */
  public static Refusal unavailable(String cause) {
    return new Refusal(UNAVAILABLE, cause);
  }

  public int httpStatus() {
    return httpStatus;
  }

  public boolean isUnavailable() {
    return httpStatus == UNAVAILABLE;
  }
}
