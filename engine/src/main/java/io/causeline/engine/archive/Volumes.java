package io.causeline.engine.archive;

import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * The format of a volume, which is a file of slices and is named by the serial of its first. Each
 * slice begins on a page: four words with the format and three lengths, its head, its postings and
 * its content.
 */
final class Volumes {
  static final String SUFFIX = ".slices";
  private static final long FORMAT = 0x434c_534c_4943_0001L;
  private static final int PREFIX_WORDS = 4;

  private Volumes() {}

  /**
   * A slice's own catalog.
   *
   * @param end the address of the next slice
   */
  record Placed(Catalog catalog, long end) {}

  static String name(long volume) {
    return volume + SUFFIX;
  }

  static Placed append(
      Pages pages,
      long volume,
      long address,
      long serial,
      Stored.Head head,
      long[] postings,
      List<byte[]> content)
      throws IOException {
    ByteWriter written = new ByteWriter();
    head.write(written);
    long[] prefix = {
      FORMAT, written.size(), postings.length, content.stream().mapToLong(part -> part.length).sum()
    };
    List<byte[]> parts = new ArrayList<>();
    parts.add(Pages.bytesOf(prefix, PREFIX_WORDS));
    parts.add(written.toArray());
    parts.add(Pages.bytesOf(postings, postings.length));
    parts.addAll(content);
    pages.append(name(volume), address, parts.toArray(byte[][]::new));
    return place(volume, address, serial, head, prefix);
  }

  static Placed read(Pages pages, long volume, long address, long serial) throws IOException {
    long[] prefix = pages.readWords(name(volume), address, PREFIX_WORDS);
    if (prefix[0] != FORMAT) {
      throw new IOException(name(volume) + " is of another format");
    }
    byte[] head = pages.read(name(volume), address + PREFIX_WORDS * Long.BYTES, (int) prefix[1]);
    return place(volume, address, serial, Stored.Head.read(new ByteReader(head)), prefix);
  }

  static int contentBytes(Pages pages, Stored slice) throws IOException {
    return Math.toIntExact(pages.readWords(name(slice.volume()), slice.start(), PREFIX_WORDS)[3]);
  }

  private static Placed place(
      long volume, long address, long serial, Stored.Head head, long[] prefix) {
    long postingsAt = address + PREFIX_WORDS * Long.BYTES + prefix[1];
    long contentAt = postingsAt + prefix[2] * Long.BYTES;
    return new Placed(
        new Catalog(
            0,
            serial,
            serial + 1,
            List.of(new Stored(head, volume, address, contentAt)),
            new Postings(name(volume), postingsAt, prefix[2])),
        Pages.roundUp(contentAt + prefix[3]));
  }
}
