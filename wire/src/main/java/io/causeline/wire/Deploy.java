package io.causeline.wire;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** What a JVM says that it is. Either part may be unknown, and an empty text counts as that. */
public record Deploy(@Nullable String service, @Nullable String version) {
  public static final int LENGTH_MAX = 200;
  public static final Deploy UNKNOWN = new Deploy(null, null);

  /** Cuts a longer text to {@link #LENGTH_MAX}. */
  public Deploy {
    service = kept(service);
    version = kept(version);
  }

  public static Deploy read(DataInput in) throws IOException {
    return new Deploy(in.readUTF(), in.readUTF());
  }

  public void write(DataOutput out) throws IOException {
    out.writeUTF(service == null ? "" : service);
    out.writeUTF(version == null ? "" : version);
  }

  private static @Nullable String kept(@Nullable String text) {
    if (text == null || text.isBlank()) {
      return null;
    }
    int[] points = text.strip().codePoints().limit(LENGTH_MAX).toArray();
    return new String(points, 0, points.length);
  }
}
