package io.causeline.cli.terminal;

/** Exit codes. To end with a message and {@link #BAD_INPUT}, throw {@code Refusal.badInput}. */
public final class Exit {
  public static final int OK = 0;

  /** A check failed, or the cluster cannot answer. */
  public static final int FAILED = 1;

  public static final int BAD_INPUT = 2;

  private Exit() {}
}
