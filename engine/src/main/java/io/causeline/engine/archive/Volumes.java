package io.causeline.engine.archive;

import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The format of a volume, which is a file of slices and is named by the serial of its first. Each
 * slice begins on a page: four words with the format and three lengths, its head, its serial and
 * its content. Its postings are a file of their own, which goes once they have been merged.
 */
final class Volumes {
  static final String SUFFIX = ".slices";
  private static final long FORMAT = 0x434c_534c_4943_0003L;

  /** Up to release 0.6.0, no serial was written: those of a volume followed each other. */
  private static final long FORMAT_WITHOUT_SERIAL = FORMAT - 1;

  /** Up to release 0.5.0, a slice's postings lay before its content, and were not packed. */
  private static final long FORMAT_WITH_POSTINGS = FORMAT_WITHOUT_SERIAL - 1;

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

  static String keysName(long serial) {
    return serial + Catalog.SUFFIX;
  }

  static boolean isKeysName(String name) {
    return name.matches("\\d+\\" + Catalog.SUFFIX);
  }

  static Placed append(
      ChecksummedPages pages,
      long volume,
      long address,
      long serial,
      Stored.Head head,
      SliceKeys keys,
      Archive.Content content)
      throws IOException {
    ByteWriter written = new ByteWriter();
    head.write(written);
    written.varint(serial);
    List<ByteBuffer> parts =
        new ArrayList<>(content.at(volume, address + PREFIX_WORDS * Long.BYTES + written.size()));
    long[] prefix = {
      FORMAT,
      written.size(),
      (long) keys.pages().length << Integer.SIZE | keys.count(),
      parts.stream().mapToLong(ByteBuffer::remaining).sum()
    };
    parts.add(0, ByteBuffer.wrap(written.toArray()));
    parts.add(0, ChecksummedPages.bytesOf(prefix));
    pages.append(keysName(serial), 0, List.of(ByteBuffer.wrap(keys.pages())));
    pages.append(name(volume), address, parts);
    return place(volume, address, serial, head, prefix);
  }

  /** {@code serial} is taken only for a slice of an earlier release. */
  static Placed read(ChecksummedPages pages, long volume, long address, long serial)
      throws IOException {
    long[] prefix = pages.readWords(name(volume), address, PREFIX_WORDS);
    if (prefix[0] > FORMAT || prefix[0] < FORMAT_WITH_POSTINGS) {
      throw new IOException(name(volume) + " is of another format");
    }
    var in =
        new ByteReader(
            pages.read(name(volume), address + PREFIX_WORDS * Long.BYTES, (int) prefix[1]));
    Stored.Head head = Stored.Head.read(in);
    return place(volume, address, prefix[0] == FORMAT ? in.varint() : serial, head, prefix);
  }

  static int contentBytes(ChecksummedPages pages, Stored slice) throws IOException {
    return Math.toIntExact(pages.readWords(name(slice.volume()), slice.start(), PREFIX_WORDS)[3]);
  }

  private static Placed place(
      long volume, long address, long serial, Stored.Head head, long[] prefix) {
    long contentAt = address + PREFIX_WORDS * Long.BYTES + prefix[1];
    Postings postings;
    if (prefix[0] != FORMAT_WITH_POSTINGS) {
      postings =
          Postings.packed(
              keysName(serial), prefix[2] & Integer.MAX_VALUE, prefix[2] >>> Integer.SIZE);
    } else {
      postings = Postings.plain(name(volume), contentAt, prefix[2]);
      contentAt += postings.bytes();
    }
    List<Stored> slice = List.of(new Stored(head, volume, address, contentAt));
    return new Placed(
        new Catalog(0, serial, serial + 1, slice, postings),
        ChecksummedPages.roundUp(contentAt + prefix[3]));
  }
}
