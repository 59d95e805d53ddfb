package io.causeline.api;

/**
 * A rule file that is to replace one set's.
 *
 * @param name only for messages
 * @param removes true if it is meant to have no rule
 * @param restartOthers whether it may change what is hashed for the rules of other sets
 * @param revertsTo the earlier version whose text this is, or 0
 */
public record SetFile(
    String set, String name, String text, boolean removes, boolean restartOthers, int revertsTo) {
  /** Returns the name if it can be a set's. */
  public static String checkedName(String set) {
    if (!set.matches("[A-Za-z0-9][A-Za-z0-9._-]{0,62}")) {
      throw Refusal.badInput(
          "a set's name has 1 to 63 ASCII letters, digits, '-', '_' and '.', and begins with a"
              + " letter or digit");
    }
    return set;
  }
}
