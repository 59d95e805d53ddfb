package io.causeline.engine.story;

/** Says, in words for the user, why a story or a study cannot be made as it was asked for. */
public final class BadQuery extends RuntimeException {
  private static final long serialVersionUID = 1;

  public BadQuery(String cause) {
    super(cause);
  }
}
