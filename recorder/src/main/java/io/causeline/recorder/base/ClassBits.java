package io.causeline.recorder.base;

import io.causeline.recorder.jit.DontInline;
import io.causeline.recorder.jit.ForceInline;
import io.causeline.recorder.jit.Stable;
import java.lang.invoke.VarHandle;
import java.lang.ref.Reference;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A number that is worked out once for each class, and found by an object's {@linkplain
 * Direct#classWord class word}. That touches one cache line, where a {@link ClassTable} touches
 * six.
 */
@SuppressWarnings("ReachabilityFenceUsage") // Nothing before a fence can throw.
public final class ClassBits implements LastingClasses.Holder {
  private static final int PROBES = 8;

  /** Each has a class word, and then that class's number. */
  @Stable private final long[] entries;

  /** Keeps each entry's class loaded, so that no other class can get its word. */
  private final AtomicReferenceArray<@Nullable Class<?>> owners;

  private final ClassTable<Integer> all = new ClassTable<>();
  private final ToIntFunction<Class<?>> workOut;

  /** The size is a power of two. Classes beyond it are found more slowly. */
  public ClassBits(int size, ToIntFunction<Class<?>> workOut) {
    entries = new long[size];
    owners = new AtomicReferenceArray<>(size);
    this.workOut = workOut;
  }

  @ForceInline
  public int of(Object instance) {
    int word = Direct.classWord(instance);
    long entry = entries[spread(word) & (entries.length - 1)];
    return (int) (entry >>> Integer.SIZE) == word ? (int) entry : find(instance, word);
  }

  /** A hash of a class word, whose own low bits are mostly alike. */
  @ForceInline
  public static int spread(int word) {
    return word * 0x9E3779B9 >>> 16;
  }

  @DontInline
  private int find(Object instance, int word) {
    for (int probe = 1; probe < PROBES && word != Direct.NO_WORD; probe++) {
      long entry = entries[(spread(word) + probe) & (entries.length - 1)];
      if ((int) (entry >>> Integer.SIZE) == word) {
        return (int) entry;
      }
    }
    Class<?> type = instance.getClass();
    Integer known = all.get(type);
    int bits = known != null ? known : all.put(type, workOut.applyAsInt(type));
    if (word != Direct.NO_WORD && LastingClasses.includes(type)) {
      add(type, word, bits);
    }
    return bits;
  }

  private void add(Class<?> type, int word, int bits) {
    for (int probe = 0; probe < PROBES; probe++) {
      int at = (spread(word) + probe) & (entries.length - 1);
      if (owners.get(at) == type
          || (owners.get(at) == null
              && LastingClasses.mayBeHeld(type, this)
              && owners.compareAndSet(at, null, type))) {
        entries[at] = (long) word << Integer.SIZE | Integer.toUnsignedLong(bits);
        VarHandle.fullFence();
        // It may have been cleared meanwhile.
        if (owners.get(at) != type) {
          entries[at] = 0;
        }
        Reference.reachabilityFence(type);
        return;
      }
    }
  }

  @Override
  public void releaseClasses() {
    all.clear();
    for (int at = 0; at < entries.length; at++) {
      Class<?> owner = owners.getAndSet(at, null);
      entries[at] = 0;
      Reference.reachabilityFence(owner);
    }
  }
}
