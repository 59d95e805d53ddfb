package io.causeline.engine.archive;

import io.causeline.engine.protocol.Holdings;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;

/**
 * Slices that were stored one after the other, and the postings of all their keys. A catalog of
 * level 0 has one slice, as {@link Volumes} says. Any other is a file: the postings, the slices,
 * and a last page that says how long those are.
 */
final class Catalog {
  static final String SUFFIX = ".keys";
  private static final long FORMAT = 0x434c_4b45_5953_0002L;

  /** Up to release 0.5.0, postings were not packed. */
  private static final long FORMAT_PLAIN = FORMAT - 1;

  private static final int TRAILER_WORDS = 7;

  final int level;

  /** Slices are counted as they are stored, and this is the count before the first one here. */
  final long firstSerial;

  final long nextSerial;

  final List<Stored> slices;
  final Postings postings;
  final long firstSlice;
  final long lastSlice;
  Holdings holdings = new Holdings();
  Holdings spares = new Holdings();
  long firstHeld;

  Catalog(int level, long firstSerial, long nextSerial, List<Stored> slices, Postings postings) {
    this.level = level;
    this.firstSerial = firstSerial;
    this.nextSerial = nextSerial;
    this.slices = slices;
    this.postings = postings;
    firstSlice = slices.stream().mapToLong(stored -> stored.head().slice()).min().orElseThrow();
    lastSlice = slices.stream().mapToLong(stored -> stored.head().lastSlice()).max().orElseThrow();
    holdFrom(0);
  }

  /** Takes the slices of earlier volumes out of its holdings. */
  void holdFrom(long volume) {
    holdings = new Holdings();
    spares = new Holdings();
    List<Stored.Head> held =
        slices.stream()
            .filter(stored -> stored.volume() >= volume)
            .map(Stored::head)
            .sorted(Comparator.comparingLong(Stored.Head::slice))
            .toList();
    held.forEach(
        head ->
            (head.spare() ? spares : holdings).add(head.lacking(), head.slice(), head.lastSlice()));
    firstHeld = held.isEmpty() ? 0 : held.get(0).slice();
  }

  /** Ends the file that has its postings, and returns the address after it. */
  long finish(ChecksummedPages pages) throws IOException {
    ByteWriter list = new ByteWriter().varint(slices.size());
    slices.forEach(stored -> stored.write(list));
    long end =
        pages.append(postings.file(), postings.bytes(), List.of(ByteBuffer.wrap(list.toArray())));
    long[] trailer = {
      FORMAT, level, firstSerial, postings.count(), list.size(), nextSerial, postings.bytes()
    };
    return pages.append(postings.file(), end, List.of(ChecksummedPages.bytesOf(trailer)));
  }

  /** It fails if the file was not finished. */
  static Catalog read(ChecksummedPages pages, String file, long fileBytes) throws IOException {
    long lastPage = Math.max(0, ChecksummedPages.endOf(fileBytes) - ChecksummedPages.CONTENT_BYTES);
    long[] trailer = pages.readWords(file, lastPage, TRAILER_WORDS);
    if (trailer[0] != FORMAT && trailer[0] != FORMAT_PLAIN) {
      throw new IOException(file + " is unfinished, or of another format");
    }
    Postings postings =
        trailer[0] == FORMAT
            ? Postings.packed(file, trailer[3], trailer[6])
            : Postings.plain(file, 0, trailer[3]);
    byte[] list = pages.read(file, ChecksummedPages.roundUp(postings.bytes()), (int) trailer[4]);
    return new Catalog(
        (int) trailer[1],
        trailer[2],
        trailer[5],
        new ByteReader(list).list(Stored::read),
        postings);
  }
}
