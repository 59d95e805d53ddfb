package io.causeline.recorder.base;

import io.causeline.recorder.fields.StoredField;
import io.causeline.recorder.jit.ForceInline;
import io.causeline.recorder.misc.Unsafe;
import java.nio.Buffer;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes memory by its address, which takes a fraction of the code that a handle does. It
 * is on only where the JVM exports {@code jdk.internal.misc} to this class, as the agent has it do,
 * and stores texts as expected. Every caller has another way. See
 * journal/decisions/short-path-in-the-agent.md.
 */
@SuppressWarnings("NullAway") // UNSAFE is null unless ON.
public final class Direct {
  public static final boolean ON;

  /** No class has this {@link #classWord}. Nor has any 0. */
  public static final int NO_WORD = -1;

  public static final Unsafe UNSAFE;

  private static final long TEXT_BYTES;
  private static final long BUFFER_ADDRESS;
  private static final long BUFFER_BYTES;
  private static final long THREAD_ID;
  private static final boolean HAS_CLASS_WORDS;

  /** Were it a constant, the compiler would call into the JVM for each read. */
  @SuppressWarnings("FieldCanBeFinal")
  private static long classWordAt = Long.BYTES;

  static {
    Unsafe unsafe = null;
    long textBytes = 0;
    long bufferAddress = 0;
    long bufferBytes = 0;
    long threadId = 0;
    boolean classWords = false;
    boolean works;
    try {
      unsafe = Unsafe.getUnsafe();
      textBytes = unsafe.objectFieldOffset(String.class.getDeclaredField("value"));
      bufferAddress = unsafe.objectFieldOffset(Buffer.class.getDeclaredField("address"));
      bufferBytes = unsafe.objectFieldOffset(ByteBuffer.class.getDeclaredField("hb"));
      threadId = unsafe.objectFieldOffset(Thread.class.getDeclaredField("tid"));
      // HotSpot's usual header has a mark of eight bytes, and then four that name the class.
      classWords =
          System.getProperty("java.vm.name", "").endsWith("64-Bit Server VM")
              && unsafe.objectFieldOffset(Integer.class.getDeclaredField("value"))
                  == classWordAt + Integer.BYTES;
      works =
          ByteOrder.nativeOrder() == ByteOrder.LITTLE_ENDIAN
              && unsafe.getReference("ab", textBytes) instanceof byte[] bytes
              && Arrays.equals(bytes, new byte[] {'a', 'b'});
    } catch (ReflectiveOperationException | RuntimeException | LinkageError unavailable) {
      works = false;
    }
    ON = works;
    UNSAFE = unsafe;
    TEXT_BYTES = textBytes;
    BUFFER_ADDRESS = bufferAddress;
    BUFFER_BYTES = bufferBytes;
    THREAD_ID = threadId;
    HAS_CLASS_WORDS = works && classWords;
  }

  private Direct() {}

  /**
   * The word by which an object's header names its class, or {@link #NO_WORD} if this JVM has other
   * headers. It tells classes apart only while they stay loaded.
   */
  @ForceInline
  public static int classWord(Object instance) {
    Objects.requireNonNull(instance);
    return HAS_CLASS_WORDS ? UNSAFE.getInt(instance, classWordAt) : NO_WORD;
  }

  /** What to keep for comparing with {@link #classWord}. With no words, nothing equals it. */
  public static int classWordToKeep(Object instance) {
    return HAS_CLASS_WORDS ? classWord(instance) : 0;
  }

  /** The running thread's id, whatever its class overrides; or 0 if this is off. */
  @ForceInline
  public static long threadId() {
    return ON ? UNSAFE.getLong(Thread.currentThread(), THREAD_ID) : 0;
  }

  /** The offset must be the {@link StoredField#referenceOffset} of a field that the owner has. */
  @ForceInline
  public static @Nullable Object referenceAt(Object owner, int offset) {
    return UNSAFE.getReference(owner, offset);
  }

  /** The text's own array, if that has one byte for each character. It must not be changed. */
  public static byte @Nullable [] latinBytesOf(String text) {
    byte[] bytes = ON ? (byte[]) UNSAFE.getReference(text, TEXT_BYTES) : null;
    return bytes != null && bytes.length == text.length() ? bytes : null;
  }

  // For the ring and the clock, whose indexes are constants or masked, and so need no check. The
  // address is what Memory.address gave.

  @ForceInline
  public static long getVolatile(Memory memory, long address, int word) {
    return address == 0
        ? memory.getVolatile(word)
        : UNSAFE.getLongVolatile(null, at(address, word));
  }

  @ForceInline
  public static void set(Memory memory, long address, long word, long value) {
    if (address == 0) {
      memory.set((int) word, value);
    } else {
      UNSAFE.putLong(null, at(address, word), value);
    }
  }

  @ForceInline
  public static void setRelease(Memory memory, long address, long word, long value) {
    if (address == 0) {
      memory.setRelease((int) word, value);
    } else {
      UNSAFE.putLongRelease(null, at(address, word), value);
    }
  }

  @ForceInline
  public static boolean compareAndSet(
      Memory memory, long address, int word, long expected, long value) {
    return address == 0
        ? memory.compareAndSet(word, expected, value)
        : UNSAFE.compareAndSetLong(null, at(address, word), expected, value);
  }

  @ForceInline
  private static long at(long address, long word) {
    return address + word * Long.BYTES;
  }

  /** Of the buffer's first byte. For one on the heap it is an offset in {@link #arrayOf}. */
  @ForceInline
  public static long addressOf(ByteBuffer buffer) {
    return UNSAFE.getLong(buffer, BUFFER_ADDRESS);
  }

  /** Null for a direct buffer. */
  @ForceInline
  public static @Nullable Object arrayOf(ByteBuffer buffer) {
    return UNSAFE.getReference(buffer, BUFFER_BYTES);
  }
}
