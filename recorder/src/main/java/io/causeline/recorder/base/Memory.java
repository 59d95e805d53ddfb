package io.causeline.recorder.base;

import io.causeline.recorder.jit.ForceInline;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;

/** Words of 64 bits, all 0 at first, on the heap or in a file that two processes map. */
public abstract class Memory {
  public static Memory onHeap(int words) {
    return new Heap(words);
  }

  public static Memory of(ByteBuffer direct) {
    return Direct.ON && direct.isDirect() ? new Addressed(direct) : new Mapped(direct);
  }

  /** Where the words begin, for {@link Direct} access to so many of them; or else 0. */
  public long address(int words) {
    return 0;
  }

  public abstract long get(int word);

  public abstract void set(int word, long value);

  public abstract void copy(int word, long[] into, int at, int count);

  public abstract long getVolatile(int word);

  public abstract void setRelease(int word, long value);

  public abstract void setVolatile(int word, long value);

  public abstract boolean compareAndSet(int word, long expected, long value);

  private static final class Heap extends Memory {
    private static final VarHandle WORDS = MethodHandles.arrayElementVarHandle(long[].class);

    private final long[] words;

    Heap(int count) {
      words = new long[count];
    }

    @Override
    public long get(int word) {
      return words[word];
    }

    @Override
    public void set(int word, long value) {
      words[word] = value;
    }

    @Override
    public void copy(int word, long[] into, int at, int count) {
      System.arraycopy(words, word, into, at, count);
    }

    @Override
    public long getVolatile(int word) {
      return (long) WORDS.getVolatile(words, word);
    }

    @Override
    public void setRelease(int word, long value) {
      WORDS.setRelease(words, word, value);
    }

    @Override
    public void setVolatile(int word, long value) {
      WORDS.setVolatile(words, word, value);
    }

    @Override
    public boolean compareAndSet(int word, long expected, long value) {
      return WORDS.compareAndSet(words, word, expected, value);
    }
  }

  private static final class Addressed extends Memory {
    private final long address;
    private final int count;

    /** It also keeps the memory from being freed. */
    private final LongBuffer longs;

    Addressed(ByteBuffer direct) {
      address = Direct.addressOf(direct);
      longs = direct.order(ByteOrder.nativeOrder()).asLongBuffer();
      count = longs.capacity();
    }

    @Override
    public long address(int words) {
      return words <= count ? address : 0;
    }

    /** A wrong index must never reach the application's memory. */
    @ForceInline
    private long at(int word) {
      // The sender's compiler makes a real call of Objects.checkIndex.
      if (word < 0 || word >= count) {
        throw new IndexOutOfBoundsException(word);
      }
      return address + (long) word * Long.BYTES;
    }

    @Override
    public long get(int word) {
      return Direct.UNSAFE.getLong(null, at(word));
    }

    @Override
    @ForceInline
    public void set(int word, long value) {
      Direct.UNSAFE.putLong(null, at(word), value);
    }

    @Override
    public void copy(int word, long[] into, int at, int length) {
      longs.get(word, into, at, length);
    }

    @Override
    @ForceInline
    public long getVolatile(int word) {
      return Direct.UNSAFE.getLongVolatile(null, at(word));
    }

    @Override
    @ForceInline
    public void setRelease(int word, long value) {
      Direct.UNSAFE.putLongRelease(null, at(word), value);
    }

    @Override
    public void setVolatile(int word, long value) {
      Direct.UNSAFE.putLongVolatile(null, at(word), value);
    }

    @Override
    @ForceInline
    public boolean compareAndSet(int word, long expected, long value) {
      return Direct.UNSAFE.compareAndSetLong(null, at(word), expected, value);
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
    public long get(int word) {
      return bytes.getLong(word * Long.BYTES);
    }

    @Override
    public void set(int word, long value) {
      // The compiler always inlines a handle, and often not the buffer's own putLong.
      WORDS.set(bytes, word * Long.BYTES, value);
    }

    @Override
    public void copy(int word, long[] into, int at, int count) {
      longs.get(word, into, at, count);
    }

    @Override
    public long getVolatile(int word) {
      return (long) WORDS.getVolatile(bytes, word * Long.BYTES);
    }

    @Override
    public void setRelease(int word, long value) {
      WORDS.setRelease(bytes, word * Long.BYTES, value);
    }

    @Override
    public void setVolatile(int word, long value) {
      WORDS.setVolatile(bytes, word * Long.BYTES, value);
    }

    @Override
    public boolean compareAndSet(int word, long expected, long value) {
      return WORDS.compareAndSet(bytes, word * Long.BYTES, expected, value);
    }
  }
}
