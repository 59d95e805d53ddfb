package io.causeline.wire;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** A name for some texts, which every monitor and every release works out alike. */
public final class Digest {
  private static final ThreadLocal<MessageDigest> SHA = ThreadLocal.withInitial(Digest::newDigest);

  private Digest() {}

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
