package io.causeline.verifier;

/** The log or the rules are beyond what the verifier can judge. The message says why. */
public final class CannotVerify extends RuntimeException {
  private static final long serialVersionUID = 1;

  CannotVerify(String message) {
    super(message);
  }
}
