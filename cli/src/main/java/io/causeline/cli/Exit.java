package io.causeline.cli;

/** Exit codes. To end with a message and {@link #BAD_INPUT}, throw {@code Refusal.badInput}. */
final class Exit {
  static final int OK = 0;

  /** A check failed, or the cluster cannot answer. */
  static final int FAILED = 1;

  static final int BAD_INPUT = 2;

  private Exit() {}
}
