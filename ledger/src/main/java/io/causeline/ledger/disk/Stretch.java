package io.causeline.ledger.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Some neighbouring keys of a database, with a digest of their rows. Two databases are made equal
 * by comparing their stretches, and writing only the rows that differ.
 *
 * @param end the key after its last; null in the last stretch
 */
public record Stretch(String from, @Nullable String end, String digest) {
  private static final int BYTES = 128 << 10;

  /** Few enough for one call, however slow the disk. */
  private static final int AT_ONCE = 32;

  /** So many rows of a database are deleted in one write. */
  private static final int DELETIONS_AT_ONCE = 10_000;

  /** One key with its value. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Row(String key, byte[] value) {}

  /** The next few of a database, from this key on. The first begins with the empty key. */
  public static List<Stretch> of(Database database, String first) {
    List<Stretch> found = new ArrayList<>();
    var rows = new Digest();
    database.scan(
        first.getBytes(UTF_8),
        null,
        (key, value) -> {
          if (rows.bytes >= BYTES) {
            found.add(new Stretch(after(found, first), new String(key, UTF_8), rows.finish()));
          }
          return found.size() < AT_ONCE && rows.add(key, value);
        });
    if (found.size() < AT_ONCE) {
      found.add(new Stretch(after(found, first), null, rows.finish()));
    }
    return found;
  }

  private static String after(List<Stretch> found, String first) {
    return found.isEmpty() ? first : String.valueOf(found.get(found.size() - 1).end);
  }

  public boolean isAlikeIn(Database database) {
    var rows = new Digest();
    database.scan(from.getBytes(UTF_8), endBytes(), rows::add);
    return rows.finish().equals(digest);
  }

  /** For the database that it was taken from, which bounds their size. */
  public List<Row> rowsIn(Database database) {
    List<Row> rows = new ArrayList<>();
    database.scan(
        from.getBytes(UTF_8),
        endBytes(),
        (key, value) -> rows.add(new Row(new String(key, UTF_8), value)));
    return rows;
  }

  /** Makes these its rows in a database. Before each write, the consumer is told its bytes. */
  public void replaceIn(Database database, List<Row> rows, LongConsumer beforeWriting) {
    Map<String, byte[]> lacking = new HashMap<>();
    rows.forEach(row -> lacking.put(row.key, row.value));
    List<String> surplus = new ArrayList<>();
    database.scan(
        from.getBytes(UTF_8),
        endBytes(),
        (bytes, value) -> {
          String key = new String(bytes, UTF_8);
          if (!lacking.containsKey(key)) {
            surplus.add(key);
          } else if (Arrays.equals(lacking.get(key), value)) {
            lacking.remove(key);
          }
          if (surplus.size() == DELETIONS_AT_ONCE) {
            write(database, Map.of(), surplus, beforeWriting);
            surplus.clear();
          }
          return true;
        });
    write(database, lacking, surplus, beforeWriting);
  }

  private static void write(
      Database database, Map<String, byte[]> rows, List<String> deleted, LongConsumer before) {
    before.accept(
        deleted.stream().mapToLong(String::length).sum()
            + rows.entrySet().stream()
                .mapToLong(it -> it.getKey().length() + (long) it.getValue().length)
                .sum());
    Database.Writing writing = database.write();
    rows.forEach(writing::putBytes);
    deleted.forEach(writing::delete);
    writing.commit();
  }

  private byte @Nullable [] endBytes() {
    return end == null ? null : end.getBytes(UTF_8);
  }

  private static final class Digest {
    private final MessageDigest sum;
    private final ByteBuffer lengths = ByteBuffer.allocate(2 * Integer.BYTES);
    long bytes;

    Digest() {
      try {
        sum = MessageDigest.getInstance("SHA-256");
      } catch (NoSuchAlgorithmException e) {
        throw new IllegalStateException(e);
      }
    }

    boolean add(byte[] key, byte[] value) {
      sum.update(lengths.clear().putInt(key.length).putInt(value.length).array());
      sum.update(key);
      sum.update(value);
      bytes += key.length + value.length;
      return true;
    }

    String finish() {
      bytes = 0;
      return HexFormat.of().formatHex(sum.digest());
    }
  }
}
