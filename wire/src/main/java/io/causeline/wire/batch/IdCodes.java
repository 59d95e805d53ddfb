package io.causeline.wire.batch;

import io.causeline.wire.Keys;
import io.causeline.wire.SecretCodes;
import org.jspecify.annotations.Nullable;

/**
 * The codes that stand for actors' ids and names. An application's users often choose those, so the
 * codes rest on a secret. With none they are {@link Keys#code}, as in archives from before 0.8.0.
 */
public final class IdCodes {
  public static final IdCodes OPEN = new IdCodes(0);

  private final @Nullable SecretCodes codes;

  public IdCodes(long secret) {
    codes = secret == 0 ? null : new SecretCodes(secret);
  }

  /** For a value in its normal form. A text that is not has the same code each time. */
  public long of(@Nullable Object id) {
    return codes == null ? Keys.code(id) : codes.of(id);
  }

  public long of(BatchValues values, int place) {
    return codes == null ? values.code(place) : values.code(place, codes);
  }
}
