package io.causeline.ledger;

import io.causeline.wire.Release;
import org.jspecify.annotations.Nullable;

/**
 * The version of everything that the ledger stores and sends. The data folder, the database and
 * each Raft entry carry it, and so does each call between monitors. A release reads what earlier
 * ones stored, but works only beside monitors of its own format. It must also rise whenever an
 * entry does something else than before, or two releases would store different things for one log.
 */
public final class Format {
  public static final int CURRENT = 15;

  /** Data from a later release, which this one could only misread. */
  public static final class TooNew extends RuntimeException {
    private static final long serialVersionUID = 1;

    public TooNew(String what, long format, @Nullable String release) {
      super(
          "%s has stored format %d, from %s, and release %s reads up to format %d; use a newer release"
              .formatted(
                  what,
                  format,
                  release == null || release.isBlank() ? "a later release" : "release " + release,
                  Release.NAME,
                  CURRENT));
    }
  }

  private Format() {}

  public static void requireReadable(String what, long format, @Nullable String release) {
    if (format > CURRENT) {
      throw new TooNew(what, format, release);
    }
  }
}
