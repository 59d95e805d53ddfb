package io.causeline.recorder.shipper.spool;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.causeline.recorder.base.Boot;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;

/**
 * Lies in the spool folder while a JVM runs and no monitor knows of it. It is a {@link SpoolFile}
 * with this in place of a label. If that JVM never joins, {@code UnheardRuns} tells of it.
 *
 * @param token under which every finder tells of it, so that all of them speak as one node
 */
public record UnheardNote(String name, long token, Moment start) {
  private static final String SUFFIX = ".unheard";
  public static final String NAMES = SpoolFile.PREFIX + "*.*.*" + SUFFIX;

  /** A file's name has room for this much of a node's. */
  private static final int NAME_BYTES_MAX = 144;

  /** It says enough by itself, for a file that a full disk or a power loss has left empty. */
  public String fileName() {
    byte[] whole = name.getBytes(UTF_8);
    byte[] fitting = Arrays.copyOf(whole, Math.min(whole.length, NAME_BYTES_MAX));
    String node = Base64.getUrlEncoder().encodeToString(fitting);
    return SpoolFile.PREFIX + node + "." + token + "." + start.wallMillis() + SUFFIX;
  }

  /**
   * While a spool folder takes no file, the note lies in {@link SegmentFile#defaultFolder} with
   * this added to its name. Agents of other clusters may look there too, and must pass it over.
   */
  public static String tagOf(Path spoolFolder) {
    byte[] path = spoolFolder.toAbsolutePath().normalize().toString().getBytes(UTF_8);
    return "-" + Integer.toHexString(Checksum.of(0, path));
  }

  public static UnheardNote ofFileName(String file, long nowNanos) {
    List<String> parts = List.of(file.substring(SpoolFile.PREFIX.length()).split("\\.", -1));
    return new UnheardNote(
        new String(Base64.getUrlDecoder().decode(parts.get(0)), UTF_8),
        Long.parseLong(parts.get(1)),
        new Moment(Boot.ID, Long.parseLong(parts.get(2)), nowNanos));
  }

  public static UnheardNote decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    return new UnheardNote(in.text(), in.int64(), new Moment(in.text(), in.int64(), in.int64()));
  }

  byte[] encode() {
    ByteWriter out = new ByteWriter().text(name).int64(token).text(start.boot());
    return out.int64(start.wallMillis()).int64(start.localNanos()).toArray();
  }
}
