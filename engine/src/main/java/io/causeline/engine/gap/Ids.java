package io.causeline.engine.gap;

import io.causeline.wire.ByteWriter;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** Ids of reports and gaps, which every monitor must work out alike. */
public final class Ids {
  private Ids() {}

  /** 128 bits of a hash of the parts' text. */
  public static String of(Object... parts) {
    ByteWriter out = new ByteWriter();
    for (Object part : parts) {
      out.text(part.toString());
    }
    try {
      return HexFormat.of()
          .formatHex(MessageDigest.getInstance("SHA-256").digest(out.toArray()), 0, 16);
    } catch (NoSuchAlgorithmException requiredOfEveryJdk) {
      throw new IllegalStateException(requiredOfEveryJdk);
    }
  }
}
