package io.causeline.engine.state;

import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.Pages;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Bytes that are kept for late checking: on the heap, or else beside the rows, and so on disk if
 * need be. There they are lost when rows need their room, so read them only while no pass is at
 * work.
 */
public final class KeptBytes {
  private static final int BLOCK_WORDS = 512;

  private final int length;
  private final IntArrayList blocks = new IntArrayList();
  private @Nullable Pages onHeap;
  private @Nullable Arena arena;

  public KeptBytes(Pages bytes) {
    onHeap = bytes;
    length = bytes.length();
  }

  public int length() {
    return length;
  }

  public int heapBytes() {
    return onHeap == null ? 0 : length;
  }

  public boolean isLost() {
    return onHeap == null && arena == null;
  }

  /** It is lost if the memory has no room for it. */
  public void leaveHeap(Chunks memory) {
    ByteReader in = new ByteReader(read().plus(Pages.copyOf(new byte[BLOCK_WORDS * Long.BYTES])));
    Arena room = new Arena(memory);
    room.takesOnlySpareMemory = true;
    arena = room;
    onHeap = null;
    long[] words = new long[BLOCK_WORDS];
    while ((long) blocks.size() * BLOCK_WORDS * Long.BYTES < length) {
      int block = room.allocate(Arena.sizeFor(BLOCK_WORDS));
      if (block == Arena.NONE) {
        drop();
        return;
      }
      in.words(words, 0, BLOCK_WORDS);
      room.write(block, words, 0, BLOCK_WORDS);
      blocks.add(block);
    }
    memory.lentTo(this);
  }

  public Pages read() {
    if (onHeap != null) {
      return onHeap;
    } else if (arena == null) {
      throw new IllegalStateException("the bytes are lost");
    }
    ByteWriter out = ByteWriter.paged();
    long[] words = new long[BLOCK_WORDS];
    for (int at = 0; at < blocks.size(); at++) {
      arena.read(blocks.getInt(at), words, BLOCK_WORDS);
      out.words(words, 0, BLOCK_WORDS);
    }
    return new ByteReader(out.toPages()).pages(length);
  }

  public void drop() {
    if (arena != null) {
      arena.memory().returnedBy(this);
      arena.clear();
      arena.trim();
    }
    arena = null;
    onHeap = null;
  }
}
