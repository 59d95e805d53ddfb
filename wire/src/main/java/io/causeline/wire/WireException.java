package io.causeline.wire;

/** Bytes that do not follow the wire format. */
public final class WireException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public WireException(String message) {
    super(message);
  }
}
