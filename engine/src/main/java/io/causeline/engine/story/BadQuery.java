package io.causeline.engine.story;

/** Says, in words for the user, why a story cannot be told as it was asked for. */
public final class BadQuery extends RuntimeException {
  private static final long serialVersionUID = 1;

  BadQuery(String cause) {
    super(cause);
  }
}
