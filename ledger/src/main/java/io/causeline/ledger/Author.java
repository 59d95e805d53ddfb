package io.causeline.ledger;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Who asks for a change, what they may change, and why they say they do.
 *
 * @param via the holder of the certificate, if it speaks for someone else
 * @param certificate that certificate's serial number; null without TLS
 * @param sets the only sets that they may change; null if they may change everything
 */
public record Author(
    String name,
    @Nullable String via,
    @Nullable String certificate,
    @Nullable List<String> sets,
    @Nullable String note) {
  /** How the refusal of a change begins if its author may not make it. */
  public static final String NOT_ALLOWED = "not allowed: ";

  /** For what the monitors do by themselves. */
  public static final Author MONITORS = new Author("(the monitors)", null, null, null, null);

  /** Throws unless they may change this set, or for null, the cluster as a whole. */
  public void requireToOwn(@Nullable String set) {
    if (sets != null && (set == null || !sets.contains(set))) {
      throw new RefusedException(
          NOT_ALLOWED
              + name
              + (sets.isEmpty()
                  ? " may change nothing"
                  : " may change only the set " + String.join(", ", sets)));
    }
  }

  public Author noting(String text) {
    return new Author(name, via, certificate, sets, text.isEmpty() ? null : text);
  }
}
