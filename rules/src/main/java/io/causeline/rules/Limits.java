package io.causeline.rules;

/** What a rule file may hold. docs/language.md states the same numbers. */
public final class Limits {
  public static final int FILE_BYTES = 256 * 1024;
  public static final int STEPS = 4_000;
  static final int RULES = 200;
  static final int SETS = 50;
  static final int SHOWN_IN_ALL_SETS = 64;
  static final int LABELS = 8;
  static final int CLAUSES = 32;
  static final int SEQUENCE = 8;
  static final int ALTERNATIVES = 16;
  static final int FIELDS = 16;
  static final int PATH_SEGMENTS = 8;
  static final int NESTING = 32;
  static final int CONDITION_TOKENS = 256;
  static final int TOKEN_CHARACTERS = 256;
  static final int COUNT = 1_000;
  static final int WINDOW_DAYS = 366;
  static final int PROBLEMS = 20;

  private Limits() {}
}
