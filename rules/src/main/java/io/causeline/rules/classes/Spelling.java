package io.causeline.rules.classes;

import java.util.Collection;
import java.util.Comparator;
import java.util.Locale;
import java.util.Optional;
import org.apache.commons.text.similarity.DamerauLevenshteinDistance;

/** Finds the word that a misspelt one was meant to be. */
public final class Spelling {
  private static final DamerauLevenshteinDistance DISTANCE = new DamerauLevenshteinDistance();

  private Spelling() {}

  /** Returns {@code "; did you mean 'x'?"}, or nothing if no candidate is close. */
  public static String hint(String word, Collection<String> candidates) {
    return nearest(word, candidates).map(best -> "; did you mean '" + best + "'?").orElse("");
  }

  static Optional<String> nearest(String word, Collection<String> candidates) {
    int tolerated = word.length() < 6 ? 1 : 2;
    return candidates.stream()
        .filter(candidate -> !candidate.equals(word) && distance(word, candidate) <= tolerated)
        // Letters are left out more often than added, so the longer word wins a tie.
        .min(
            Comparator.<String>comparingInt(candidate -> distance(word, candidate))
                .thenComparingInt(candidate -> -candidate.length()));
  }

  private static int distance(String left, String right) {
    return DISTANCE.apply(left.toLowerCase(Locale.ROOT), right.toLowerCase(Locale.ROOT));
  }
}
