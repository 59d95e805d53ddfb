package io.causeline.recorder;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;

/** Words of 64 bits, all 0 at first, on the heap or in a file that two processes map. */
abstract class Memory {
  static Memory onHeap(int words) {
    return new Heap(words);
  }

  static Memory of(ByteBuffer direct) {
    return new Mapped(direct);
  }

  abstract long get(int word);

  abstract void set(int word, long value);

  abstract void copy(int word, long[] into, int at, int count);

  abstract long getVolatile(int word);

  abstract void setRelease(int word, long value);

  abstract void setVolatile(int word, long value);

  abstract boolean compareAndSet(int word, long expected, long value);

  private static final class Heap extends Memory {
    private static final VarHandle WORDS = MethodHandles.arrayElementVarHandle(long[].class);

    private final long[] words;

    Heap(int count) {
      words = new long[count];
    }

    @Override
    long get(int word) {
      return words[word];
    }

    @Override
    void set(int word, long value) {
      words[word] = value;
    }

    @Override
    void copy(int word, long[] into, int at, int count) {
      System.arraycopy(words, word, into, at, count);
    }

    @Override
    long getVolatile(int word) {
      return (long) WORDS.getVolatile(words, word);
    }

    @Override
    void setRelease(int word, long value) {
      WORDS.setRelease(words, word, value);
    }

    @Override
    void setVolatile(int word, long value) {
      WORDS.setVolatile(words, word, value);
    }

    @Override
    boolean compareAndSet(int word, long expected, long value) {
      return WORDS.compareAndSet(words, word, expected, value);
    }
  }

  private static final class Mapped extends Memory {
    private static final VarHandle WORDS =
        MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.nativeOrder());

    private final ByteBuffer bytes;
    private final LongBuffer longs;

    Mapped(ByteBuffer direct) {
      bytes = direct.order(ByteOrder.nativeOrder());
      longs = bytes.asLongBuffer();
    }

    @Override
    long get(int word) {
      return bytes.getLong(word * Long.BYTES);
    }

    @Override
    void set(int word, long value) {
      // The compiler always inlines a handle, and often not the buffer's own putLong.
      WORDS.set(bytes, word * Long.BYTES, value);
    }

    @Override
    void copy(int word, long[] into, int at, int count) {
      longs.get(word, into, at, count);
    }

    @Override
    long getVolatile(int word) {
      return (long) WORDS.getVolatile(bytes, word * Long.BYTES);
    }

    @Override
    void setRelease(int word, long value) {
      WORDS.setRelease(bytes, word * Long.BYTES, value);
    }

    @Override
    void setVolatile(int word, long value) {
      WORDS.setVolatile(bytes, word * Long.BYTES, value);
    }

    @Override
    boolean compareAndSet(int word, long expected, long value) {
      return WORDS.compareAndSet(bytes, word * Long.BYTES, expected, value);
    }
  }
}
