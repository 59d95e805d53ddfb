package io.causeline.engine.gap;

import io.causeline.wire.Digest;

/** Ids of reports and gaps, which every monitor must work out alike. */
public final class Ids {
  private Ids() {}

  public static String of(Object... parts) {
    return Digest.of(parts);
  }
}
