package io.causeline.recorder;

import io.causeline.recorder.base.KeyedHash;
import io.causeline.recorder.base.Log;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/**
 * Writes and reads the header that links a call. It is signed with the agents' hash key, for one
 * cluster of monitors, and a response's for one request. So nobody else can make one, and an echo
 * or a cache cannot pass one off as another call's.
 */
public final class CallStamps {
  public static final String HEADER = "causeline-stamp";
  public static final CallStamps NONE = new CallStamps(LinkHosts.parse(null), KeyedHash.NONE);

  private static final int STAMP_BYTES = 2 * Long.BYTES + 1;
  private static final int ALL_BYTES = STAMP_BYTES + 13;
  private static final int CHARACTERS = ALL_BYTES / 3 * 4;

  /**
   * The stamp of an exit.
   *
   * @param whole whether the body was fixed by then, so that its parts are no entrances
   */
  public record Stamped(long id, long bits, boolean whole) {}

  private final LinkHosts hosts;
  private final KeyedHash key;

  CallStamps(LinkHosts hosts, KeyedHash key) {
    this.hosts = hosts;
    this.key = key;
  }

  /** For an agent with these options. If they are wrong, the recorder has said so. */
  public static CallStamps of(String options) {
    try {
      KeyedHash key = KeyedHash.load(RecorderConfig.parse(options).hashKey(), problem -> {});
      LinkHosts hosts = LinkHosts.parse(RecorderConfig.given(options).get("link-hosts"));
      if (key == KeyedHash.NONE && !hosts.patterns().isEmpty()) {
        Log.warn("link-hosts needs the hash key, so no call is linked");
      }
      return key == KeyedHash.NONE ? NONE : new CallStamps(hosts, key);
    } catch (IllegalArgumentException wrong) {
      return NONE;
    }
  }

  public boolean goTo(@Nullable String host) {
    return hosts.has(host);
  }

  /** {@code request} is 0 for a request, and for a response the id in its request's stamp. */
  public String write(Stamped stamp, int cluster, long request) {
    return Base64.getUrlEncoder().encodeToString(signed(stamp, cluster, request));
  }

  /** Null unless {@link #write} made this text, with the same key, cluster and request. */
  public @Nullable Stamped read(String header, int cluster, long request) {
    if (key == KeyedHash.NONE || header.length() != CHARACTERS) {
      return null;
    }
    try {
      ByteBuffer bytes = ByteBuffer.wrap(Base64.getUrlDecoder().decode(header));
      Stamped stamp = new Stamped(bytes.getLong(), bytes.getLong(), bytes.get() == 1);
      return MessageDigest.isEqual(bytes.array(), signed(stamp, cluster, request)) ? stamp : null;
    } catch (IllegalArgumentException malformed) {
      return null;
    }
  }

  private byte[] signed(Stamped stamp, int cluster, long request) {
    ByteBuffer bytes = ByteBuffer.allocate(ALL_BYTES);
    bytes.putLong(stamp.id).putLong(stamp.bits).put((byte) (stamp.whole ? 1 : 0));
    byte[] signature = key.sign(bytes.putInt(cluster).putLong(request).array());
    return bytes.put(STAMP_BYTES, Arrays.copyOf(signature, ALL_BYTES - STAMP_BYTES)).array();
  }
}
