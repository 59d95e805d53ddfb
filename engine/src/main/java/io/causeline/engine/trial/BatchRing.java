package io.causeline.engine.trial;

import io.causeline.engine.host.StateMemory;
import io.causeline.wire.BatchHeader;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps batches off the heap. Once it is full, the oldest make room. Any thread may use it. */
final class BatchRing {
  static final long NOT_KEPT = -1;

  /** A batch lies within one page, and the largest fills one. */
  private static final int PAGE_WORDS = BatchHeader.BATCH_BYTES_MAX / Long.BYTES;

  private final StateMemory memory;
  private final List<LongBuffer> pages = new ArrayList<>();
  private boolean isFull;

  /** Places count words, and go on rising as the pages are used again. */
  private long next;

  BatchRing(StateMemory memory) {
    this.memory = memory;
  }

  /** Returns the batch's place. */
  synchronized long add(byte[] batch) {
    int words = wordsOf(batch.length);
    long place =
        next % PAGE_WORDS + words > PAGE_WORDS ? next - next % PAGE_WORDS + PAGE_WORDS : next;
    if (!isFull && place / PAGE_WORDS == pages.size()) {
      LongBuffer page = memory.allocate(PAGE_WORDS);
      isFull = page == null || !pages.add(page);
    }
    if (pages.isEmpty()) {
      return NOT_KEPT;
    }
    next = place + words;
    at(place, words).put(asWords(Arrays.copyOf(batch, words * Long.BYTES)));
    return place;
  }

  /** Null if the batch is no longer here. */
  synchronized byte @Nullable [] get(long place, int length) {
    if (place == NOT_KEPT || place < next - (long) pages.size() * PAGE_WORDS) {
      return null;
    }
    byte[] padded = new byte[wordsOf(length) * Long.BYTES];
    asWords(padded).put(at(place, wordsOf(length)));
    return Arrays.copyOf(padded, length);
  }

  private LongBuffer at(long place, int words) {
    LongBuffer page = pages.get((int) (place / PAGE_WORDS % pages.size()));
    return page.slice((int) (place % PAGE_WORDS), words);
  }

  private static int wordsOf(int bytes) {
    return (bytes + Long.BYTES - 1) / Long.BYTES;
  }

  private static LongBuffer asWords(byte[] bytes) {
    return ByteBuffer.wrap(bytes).order(ByteOrder.nativeOrder()).asLongBuffer();
  }
}
