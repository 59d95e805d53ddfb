package io.causeline.wire;

/** Matches names and paths: {@code *} is any run of characters. */
public final class Glob {
  private Glob() {}

  public static boolean matches(String glob, String text) {
    return matches(glob, text, false);
  }

  /** As an actor selection does, in which {@code ?} is any one character. */
  public static boolean selects(String glob, String name) {
    return matches(glob, name, true);
  }

  /** Backtracks only to the latest star, so no pattern can hold up an application thread. */
  private static boolean matches(String glob, String text, boolean selection) {
    int inGlob = 0;
    int inText = 0;
    int afterStar = -1;
    int retryAt = 0;
    while (inText < text.length()) {
      int wanted = inGlob < glob.length() ? glob.charAt(inGlob) : -1;
      if (wanted == '*') {
        afterStar = ++inGlob;
        retryAt = inText;
      } else if (wanted == text.charAt(inText) || (selection && wanted == '?')) {
        inGlob++;
        inText++;
      } else if (afterStar >= 0) {
        inGlob = afterStar;
        inText = ++retryAt;
      } else {
        return false;
      }
    }
    while (inGlob < glob.length() && glob.charAt(inGlob) == '*') {
      inGlob++;
    }
    return inGlob == glob.length();
  }
}
