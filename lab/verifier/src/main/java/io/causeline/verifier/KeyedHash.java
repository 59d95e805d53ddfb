package io.causeline.verifier;

import io.causeline.wire.ByteWriter;
import io.causeline.wire.Values;
import java.security.GeneralSecurityException;
import java.util.HexFormat;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** Works out the hash that agents with this key send in place of a value. */
public final class KeyedHash {
  private static final String ALGORITHM = "HmacSHA256";
  private static final int HASH_BYTES = 10;

  private final Mac mac;

  public KeyedHash(byte[] key) {
    try {
      mac = Mac.getInstance(ALGORITHM);
      mac.init(new SecretKeySpec(key, ALGORITHM));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("This JVM has no " + ALGORITHM, e);
    }
  }

  public synchronized String of(Object value) {
    var bytes = new ByteWriter();
    Values.write(bytes, value);
    return "#" + HexFormat.of().formatHex(mac.doFinal(bytes.toArray()), 0, HASH_BYTES);
  }
}
