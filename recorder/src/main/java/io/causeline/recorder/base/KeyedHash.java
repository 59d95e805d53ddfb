package io.causeline.recorder.base;

import io.causeline.wire.ByteWriter;
import io.causeline.wire.Elements;
import io.causeline.wire.Values;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.Objects;
import java.util.function.Consumer;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/** Hides a value behind a key that only agents hold. Equal values still have equal hashes. */
public final class KeyedHash {
  public static final KeyedHash NONE = new KeyedHash(null);

  private static final String ALGORITHM = "HmacSHA256";
  private static final int KEY_BYTES_MIN = 16;
  private static final int HASH_BYTES = 10;

  private final byte @Nullable [] key;
  private final ByteWriter canonical = new ByteWriter();
  private volatile @Nullable Mac mac;

  public KeyedHash(byte @Nullable [] key) {
    this.key = key;
  }

  /** A key that cannot be used is no key, which leaves unchecked only what the rules hash. */
  public static KeyedHash load(@Nullable Path keyFile) {
    return load(keyFile, Log::warn);
  }

  public static KeyedHash load(@Nullable Path keyFile, Consumer<String> warn) {
    if (keyFile == null || !Files.exists(keyFile)) {
      return NONE;
    }
    try {
      byte[] key = Files.readAllBytes(keyFile);
      if (key.length >= KEY_BYTES_MIN) {
        return new KeyedHash(key);
      }
      warn.accept(keyFile + " must hold at least " + KEY_BYTES_MIN + " random bytes");
    } catch (IOException e) {
      warn.accept("cannot read the hash key: " + e);
    }
    return NONE;
  }

  /** Tells keys apart without giving them away. It is 0 only if there is no key. */
  public long keyPrint() {
    if (key == null) {
      return 0;
    }
    try {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      digest.update("causeline hash key".getBytes(StandardCharsets.UTF_8));
      return ByteBuffer.wrap(digest.digest(key)).getLong() | 1;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JVM has no SHA-256", e);
    }
  }

  /** With no key, a value is unreadable: a hash that anyone can repeat would hide nothing. */
  public @Nullable Object of(@Nullable Object raw) {
    Object value = Values.normalize(raw);
    if (value == null || value == Values.UNREADABLE) {
      return value;
    } else if (value instanceof Elements elements) {
      return elements.map(this::of);
    }
    if (key == null) {
      return Values.UNREADABLE;
    }
    canonical.clear();
    Values.write(canonical, value);
    return "#" + HexFormat.of().formatHex(mac(key).doFinal(canonical.toArray()), 0, HASH_BYTES);
  }

  /** Hides a code that is not 0 behind another. With no key, it returns the stand-in. */
  public long code(long clear, long standIn) {
    if (key == null) {
      return standIn;
    }
    canonical.clear();
    return ByteBuffer.wrap(mac(key).doFinal(canonical.int64(clear).toArray())).getLong() | 1;
  }

  /** Any thread may call this, as long as none hashes with this object. It needs a key. */
  public byte[] sign(byte[] message) {
    try {
      Mac own = (Mac) mac(Objects.requireNonNull(key)).clone();
      // No short value's encoding begins so, and thus no hash in a report is a signature.
      own.update((byte) 0xff);
      return own.doFinal(message);
    } catch (CloneNotSupportedException e) {
      throw new IllegalStateException("this JVM cannot copy its " + ALGORITHM, e);
    }
  }

  /** Made at first use, since most applications hash nothing and the providers load slowly. */
  private Mac mac(byte[] secret) {
    if (mac == null) {
      try {
        Mac made = Mac.getInstance(ALGORITHM);
        made.init(new SecretKeySpec(secret, ALGORITHM));
        mac = made;
      } catch (GeneralSecurityException e) {
        throw new IllegalStateException("this JVM has no " + ALGORITHM, e);
      }
    }
    return mac;
  }
}
