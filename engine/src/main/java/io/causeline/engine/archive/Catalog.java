package io.causeline.engine.archive;

import io.causeline.engine.protocol.Holdings;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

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

  /** The numbers of the slices that were dropped, or that a sound copy has replaced. */
  private final BitSet gone = new BitSet(0);

  /** The numbers of the slices of which some part could not be read. */
  private final BitSet damaged = new BitSet(0);

  private boolean keysAreDamaged;
  private @Nullable Holdings sound;

  Catalog(int level, long firstSerial, long nextSerial, List<Stored> slices, Postings postings) {
    this.level = level;
    this.firstSerial = firstSerial;
    this.nextSerial = nextSerial;
    this.slices = slices;
    this.postings = postings;
    firstSlice = slices.stream().mapToLong(stored -> stored.head().slice()).min().orElseThrow();
    lastSlice = slices.stream().mapToLong(stored -> stored.head().lastSlice()).max().orElseThrow();
    listHoldings();
  }

  boolean holds(int number) {
    return !gone.get(number);
  }

  /** The numbers of the slices that it holds. */
  IntStream held() {
    return IntStream.range(0, slices.size()).filter(this::holds);
  }

  int heldCount() {
    return slices.size() - gone.cardinality();
  }

  boolean isReadable(int number) {
    return !damaged.get(number);
  }

  /** Whether a slice can be both found and read, as far as is known. */
  boolean isSound(int number) {
    return !keysAreDamaged && isReadable(number);
  }

  boolean hasDamage() {
    return keysAreDamaged || !damaged.isEmpty();
  }

  /** Returns whether that is news. */
  boolean noteDamage(int number) {
    boolean isNews = holds(number) && isReadable(number);
    damaged.set(number, holds(number));
    sound = null;
    return isNews;
  }

  /** Returns whether that is news. */
  boolean noteDamagedKeys() {
    boolean isNews = !keysAreDamaged;
    keysAreDamaged = true;
    sound = null;
    return isNews;
  }

  /** Takes slices out of its holdings, by their numbers. */
  void giveUp(IntPredicate isGone) {
    int before = gone.cardinality();
    held().filter(isGone).forEach(gone::set);
    damaged.andNot(gone);
    if (gone.cardinality() > before) {
      listHoldings();
    }
  }

  /** Takes over what is gone or damaged from the catalogs that it was merged from. */
  void inheritFrom(List<Catalog> inputs) {
    int own = 0;
    for (Catalog input : inputs) {
      for (int number = 0; number < input.slices.size(); number++, own++) {
        gone.set(own, input.gone.get(number));
        damaged.set(own, input.damaged.get(number));
      }
    }
    listHoldings();
  }

  /** The slices that count as copies. */
  Holdings sound() {
    sound = sound != null ? sound : holdingsOf(this::isSound);
    return sound;
  }

  private void listHoldings() {
    sound = null;
    holdings = holdingsOf(number -> !slices.get(number).head().spare());
    spares = holdingsOf(number -> slices.get(number).head().spare());
    firstHeld = held().mapToLong(number -> slices.get(number).head().slice()).min().orElse(0);
  }

  Holdings holdingsOf(IntPredicate counts) {
    Holdings some = new Holdings();
    held()
        .filter(counts)
        .mapToObj(number -> slices.get(number).head())
        .sorted(Comparator.comparingLong(Stored.Head::slice))
        .forEach(head -> some.add(head.lacking(), head.slice(), head.lastSlice()));
    return some;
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
