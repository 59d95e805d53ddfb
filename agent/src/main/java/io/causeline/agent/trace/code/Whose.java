package io.causeline.agent.trace.code;

import io.causeline.agent.trace.ClassFacts;

/** Whose a class is. To be on no list does not make it the application's. */
public enum Whose {
  OWN,
  /** It is one of the {@link Libraries}. */
  LISTED,
  /** It may yet turn out to be the application's, once that has made its actors. */
  UNKNOWN;

  private static final ClassFacts<Boolean> IS_LISTED =
      ClassFacts.from(type -> Libraries.isListed(type.getName()));

  public static Whose of(Class<?> type) {
    return IS_LISTED.get(type) ? LISTED : OwnCode.isNamedBy(type) ? OWN : UNKNOWN;
  }
}
