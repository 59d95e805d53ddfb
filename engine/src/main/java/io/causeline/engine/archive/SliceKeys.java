package io.causeline.engine.archive;

import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.WireException;

/** One slice's {@link Postings}, packed. They are sent and stored as they are. */
@SuppressWarnings("ArrayRecordComponent")
public record SliceKeys(int count, byte[] pages) {

  /** Takes the first keys of an array, and overwrites it. */
  public static SliceKeys of(long[] keys, int count) {
    for (int at = 0; at < count; at++) {
      keys[at] = Postings.of(keys[at]);
    }
    long[] sorted = new long[count];
    Postings.sort(keys, count, 0, Long.MAX_VALUE, new int[0], sorted, 0);
    int distinct = Math.min(1, count);
    for (int at = 1; at < count; at++) {
      sorted[distinct] = sorted[at];
      distinct += sorted[at] == sorted[distinct - 1] ? 0 : 1;
    }
    PostingPages packed = new PostingPages(distinct, 1);
    packed.add(sorted, distinct, true);
    return new SliceKeys(distinct, packed.take());
  }

  /** Like an archive's catalog, it now and then says so of a key that the slice does not have. */
  public boolean mayHave(long key) {
    return PostingPages.contains(pages, Postings.of(key));
  }

  public void write(ByteWriter out) {
    out.varint(count).blob(pages);
  }

  public static SliceKeys read(ByteReader in) {
    SliceKeys keys = new SliceKeys(in.count(), in.blob());
    if (keys.pages.length % ChecksummedPages.CONTENT_BYTES != 0) {
      throw new WireException("a slice's keys fill no whole pages");
    }
    return keys;
  }
}
