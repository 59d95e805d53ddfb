package io.causeline.engine.protocol;

import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.WireException;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntPredicate;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;

/**
 * Which slices some archives hold, as a bit for each. Slices go to the monitors in turn, so the
 * bits repeat, and a day of them is sent in about a kilobyte.
 */
public final class Holdings {
  /** No stretch of bits is longer. It is over a year. */
  private static final int SLICES_MAX = 1 << 29;

  /** Fewer bytes are sent as they are, since a deflater costs more than most answers do. */
  private static final int DEFLATED_BYTES_MIN = 1024;

  /** By the nodes of which the slices lack a piece. */
  private final Map<IntList, Bits> held = new LinkedHashMap<>(0);

  /** Bit 0 is the slice {@link #first}, which is a multiple of 64. */
  private static final class Bits {
    long first;
    BitSet bits = new BitSet(0);

    void add(long from, BitSet more) {
      if (more.isEmpty()) {
        return;
      }
      long start = bits.isEmpty() ? from : Math.min(first, from);
      bits = start == first || bits.isEmpty() ? bits : shifted(bits, first - start);
      first = start;
      bits.or(shifted(more, from - start));
    }

    /** What is moved past the longest stretch counts as not held. */
    private static BitSet shifted(BitSet bits, long by) {
      if (by == 0 || by > SLICES_MAX) {
        return by == 0 ? bits : new BitSet(0);
      }
      long[] words = bits.toLongArray();
      long[] moved = new long[words.length + (int) by / Long.SIZE];
      System.arraycopy(words, 0, moved, moved.length - words.length, words.length);
      return BitSet.valueOf(moved);
    }

    boolean hasAny(long from, long to) {
      int next = bits.nextSetBit((int) Math.max(0, Math.min(SLICES_MAX, from - first)));
      return next >= 0 && first + next <= to;
    }

    void addAll(Bits other, long from, long to) {
      long start = Math.max(other.first, from & -Long.SIZE);
      long end = Math.min(other.first + other.bits.length() - 1, to) + 1;
      if (start < end) {
        add(start, other.bits.get((int) (start - other.first), (int) (end - other.first)));
      }
    }
  }

  private Bits of(IntList lacking) {
    return held.computeIfAbsent(lacking, unused -> new Bits());
  }

  /** Adds the slices {@code first..last}. It is quickest if none is earlier than those before. */
  public void add(IntList lacking, long first, long last) {
    Bits own = of(lacking);
    if (own.bits.isEmpty() || first < own.first) {
      BitSet one = new BitSet();
      one.set((int) (first % Long.SIZE));
      own.add(first & -Long.SIZE, one);
    }
    if (first - own.first < SLICES_MAX) {
      own.bits.set((int) (first - own.first), (int) Math.min(SLICES_MAX, last - own.first + 1));
    }
  }

  /** Adds at least those of another's slices that are in {@code first..last}. */
  public void addAll(Holdings other, long first, long last) {
    // Each silence of a node has an entry, and few of those lie in any one question's time.
    other.held.forEach(
        (lacking, bits) -> {
          if (bits.hasAny(first, last)) {
            of(lacking).addAll(bits, first, last);
          }
        });
  }

  /** Whether each of {@code first..last} is held, with the pieces of all the nodes that count. */
  public boolean cover(long first, long last, IntPredicate counts) {
    Bits all = merged(first, last, counts);
    long from = first - all.first;
    return first > last
        || (from >= 0
            && from < all.bits.length()
            && all.first + all.bits.nextClearBit((int) from) > last);
  }

  /** The nodes of which every copy of a slice lacks a piece. Null if there is no copy. */
  public @Nullable IntSet lackingIn(long slice) {
    IntSet common = null;
    for (Map.Entry<IntList, Bits> copies : held.entrySet()) {
      long bit = slice - copies.getValue().first;
      if (bit >= 0 && bit < SLICES_MAX && copies.getValue().bits.get((int) bit)) {
        IntSet lacking = new IntOpenHashSet(copies.getKey());
        if (common != null) {
          lacking.retainAll(common);
        }
        common = lacking;
      }
    }
    return common;
  }

  private Bits merged(long first, long last, IntPredicate counts) {
    Bits all = new Bits();
    held.forEach(
        (lacking, bits) -> {
          if (lacking.intStream().noneMatch(counts)) {
            all.addAll(bits, first, last);
          }
        });
    return all;
  }

  /** Whether any of {@code first..last} is held, with whatever pieces. */
  public boolean hasAny(long first, long last) {
    for (Bits own : held.values()) {
      if (own.hasAny(first, last)) {
        return true;
      }
    }
    return false;
  }

  /** Whether any of {@code first..last} is held as a copy that lacks exactly these nodes. */
  public boolean hasAny(IntList lacking, long first, long last) {
    Bits own = held.get(lacking);
    return own != null && own.hasAny(first, last);
  }

  public boolean isEmpty() {
    return !hasAny(0, Long.MAX_VALUE);
  }

  /** The same slices, by the nodes of which their copies lack a piece. */
  public Map<IntList, Holdings> byLacking() {
    Map<IntList, Holdings> parts = new LinkedHashMap<>();
    held.forEach(
        (lacking, own) ->
            parts
                .computeIfAbsent(lacking, unused -> new Holdings())
                .of(lacking)
                .add(own.first, own.bits));
    return parts;
  }

  public LongStream newestFirst() {
    Bits all = merged(0, Long.MAX_VALUE, node -> false);
    return IntStream.iterate(
            all.bits.length() - 1, bit -> bit >= 0, bit -> all.bits.previousSetBit(bit - 1))
        .mapToLong(bit -> all.first + bit);
  }

  /** Exactly those of {@code first..last}. */
  public Holdings within(long first, long last) {
    Holdings result = new Holdings();
    result.addAll(this, first, last);
    for (Bits left : result.held.values()) {
      left.bits.clear(0, (int) Math.max(0, Math.min(left.bits.length(), first - left.first)));
    }
    return result;
  }

  /** The copies that have a piece which the other's copies lack, or of which it has none. */
  public Holdings without(Holdings other) {
    Holdings result = within(0, Long.MAX_VALUE);
    result.held.forEach(
        (lacking, left) -> {
          Bits theirs =
              other.merged(
                  left.first, left.first + left.bits.length(), node -> !lacking.contains(node));
          if (!theirs.bits.isEmpty()) {
            left.bits.andNot(Bits.shifted(theirs.bits, theirs.first - left.first));
          }
        });
    return result;
  }

  public void write(ByteWriter out) {
    out.varint(held.size());
    held.forEach(
        (lacking, own) -> {
          Messages.writeNodes(out.varint(own.first), lacking);
          byte[] plain = own.bits.toByteArray();
          boolean deflates = plain.length >= DEFLATED_BYTES_MIN;
          out.int8(deflates ? 1 : 0).blob(deflates ? deflated(plain) : plain);
        });
  }

  /** Adds what another's {@link #write} wrote. */
  public Holdings read(ByteReader in) {
    for (int left = in.count(); left > 0; left--) {
      long first = in.varint();
      Bits own = of(Messages.nodes(in));
      own.add(first, BitSet.valueOf(in.int8() == 0 ? in.blob() : inflated(in.blob())));
    }
    return this;
  }

  private static byte[] deflated(byte[] plain) {
    try (InputStream packed = new DeflaterInputStream(new ByteArrayInputStream(plain))) {
      return packed.readAllBytes();
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
  }

  private static byte[] inflated(byte[] packed) {
    try (InputStream plain = new InflaterInputStream(new ByteArrayInputStream(packed))) {
      return plain.readNBytes(SLICES_MAX / Byte.SIZE);
    } catch (IOException damaged) {
      throw new WireException("an archive's holdings cannot be read");
    }
  }
}
