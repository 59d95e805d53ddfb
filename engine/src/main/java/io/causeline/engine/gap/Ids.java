package io.causeline.engine.gap;

import io.causeline.wire.ByteWriter;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** Ids of reports and gaps, which every monitor must work out alike. */
public final class Ids {
  private static final ThreadLocal<MessageDigest> SHA = ThreadLocal.withInitial(Ids::newDigest);

  private Ids() {}

  /** 128 bits of a hash of the parts' text. */
  public static String of(Object... parts) {
    ByteWriter out = new ByteWriter();
    for (Object part : parts) {
      out.text(part.toString());
    }
    return HexFormat.of().formatHex(SHA.get().digest(out.toArray()), 0, 16);
  }

  private static MessageDigest newDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException requiredOfEveryJdk) {
      throw new IllegalStateException(requiredOfEveryJdk);
    }
  }
}
