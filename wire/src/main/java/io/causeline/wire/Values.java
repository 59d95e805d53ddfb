package io.causeline.wire;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Field values and actor ids in their normal form, in which equal values are {@code equals}: Long,
 * BigDecimal (never a long), String (never a whole number's digits), Boolean, null, {@link
 * #UNREADABLE}, or {@link Elements} of those.
 */
public final class Values {
  /** A field that is absent, threw, or holds something that is no plain value. */
  public static final Object UNREADABLE = Marker.UNREADABLE;

  /** Longer text is abridged; see {@link Texts}. */
  public static final int TEXT_MAX = 256;

  private static final int DIGITS_MAX = 400;
  private static final int DIGITS_OF_ANY_LONG = 18;
  private static final int NULL = 1;
  private static final int FALSE = 3;
  private static final int TRUE = 5;
  private static final int NOT_READ = 7;
  private static final int WIDE = 9;
  private static final int DECIMAL = 11;
  private static final int TEXT = 13;
  private static final int ELEMENTS = 15;

  private enum Marker {
    UNREADABLE
  }

  /** A value that can be written without being made into an object first. */
  public interface Packed {
    void writeTo(ByteWriter out);
  }

  /** Values in words, of which a batch's writer reads the usual ones where they lie. */
  public abstract static class InWords implements Packed {
    /** A Latin text's characters begin after so many bytes of its first word. */
    public static final int TEXT_START_BYTES = 2;

    public long[] words = new long[16];

    /** Where the next word is put or taken. */
    public int at;

    public abstract boolean nextIsWhole();

    public abstract long takeWhole();

    /** -1 unless the next is a Latin text. Equal texts have equal words, filled up with zeros. */
    public abstract int lengthOfNextLatin();
  }

  private Values() {}

  /** Runs no application code. */
  public static @Nullable Object normalize(@Nullable Object raw) {
    if (raw == null || raw instanceof Long || raw instanceof Boolean) {
      return raw;
    } else if (raw instanceof String text) {
      return ofText(text);
    } else if (raw instanceof Integer || raw instanceof Short || raw instanceof Byte) {
      return ((Number) raw).longValue();
    } else if (raw instanceof Enum<?> constant && !(raw instanceof Marker)) {
      return constant.name();
    } else if (raw instanceof Double || raw instanceof Float) {
      boolean finite = Double.isFinite(((Number) raw).doubleValue());
      return finite ? ofDecimal(new BigDecimal(raw.toString())) : raw.toString();
    } else if (raw.getClass() == BigDecimal.class) {
      return ofDecimal((BigDecimal) raw);
    } else if (raw.getClass() == BigInteger.class) {
      return ofDecimal(new BigDecimal((BigInteger) raw));
    } else if (raw instanceof Character || raw instanceof UUID || raw instanceof LocalDate) {
      return ofText(raw.toString());
    } else if (raw instanceof Instant time) {
      return ofMillis(time.getEpochSecond(), time.getNano());
    } else if (raw instanceof Duration length) {
      return ofMillis(length.getSeconds(), length.getNano());
    } else if (raw instanceof Elements elements) {
      return elements.map(each -> each instanceof Elements ? UNREADABLE : normalize(each));
    }
    return UNREADABLE;
  }

  /** Times are milliseconds, as most numeric timestamps are, so that the two join and compare. */
  private static Object ofMillis(long seconds, int nanos) {
    return ofDecimal(BigDecimal.valueOf(seconds, -3).add(BigDecimal.valueOf(nanos, 6)));
  }

  private static Object ofDecimal(BigDecimal raw) {
    if (raw.precision() > DIGITS_MAX || Math.abs((long) raw.scale()) > DIGITS_MAX) {
      return UNREADABLE;
    }
    BigDecimal number = raw.stripTrailingZeros();
    if (number.scale() > 0 || number.precision() - number.scale() > TEXT_MAX) {
      return number;
    }
    BigInteger whole = number.toBigInteger();
    return whole.bitLength() < Long.SIZE ? (Object) whole.longValue() : new BigDecimal(whole);
  }

  /**
   * Whether this is a whole number beyond 64 bits that is spelt out in full. Such a number is sent
   * and hashed as its digits, because it is most often an id that the application keeps as text.
   */
  static boolean isDigits(@Nullable Object value) {
    return value instanceof BigDecimal number && number.scale() == 0;
  }

  private static Object ofText(String text) {
    Object value = numberOrText(text);
    return value instanceof String ? Texts.normalize(text) : value;
  }

  private static Object numberOrText(String text) {
    if (!looksWhole(text)) {
      return text;
    } else if (text.length() <= DIGITS_OF_ANY_LONG) {
      return Long.parseLong(text);
    }
    Object number = ofDecimal(new BigDecimal(text).stripTrailingZeros());
    return number == UNREADABLE ? text : number;
  }

  /** "007" and "+7" stay text: they are not the way that the number is written. */
  private static boolean looksWhole(String text) {
    int first = text.startsWith("-") ? 1 : 0;
    if (text.length() == first || text.length() - first > 2 * DIGITS_MAX) {
      return false;
    }
    for (int i = first; i < text.length(); i++) {
      if (text.charAt(i) < '0' || text.charAt(i) > '9') {
        return false;
      }
    }
    return text.charAt(first) != '0' || text.length() == 1;
  }

  /** A whole number is an even varint; anything else is an odd tag and what follows it. */
  public static void write(ByteWriter out, long value) {
    long zigzag = value << 1 ^ value >> 63;
    if (zigzag >= 0) {
      out.varint(zigzag << 1);
    } else {
      out.varint(WIDE).int64(value);
    }
  }

  /** Writes a text of Latin-1 characters. Most need no string to be made of them. */
  public static void write(ByteWriter out, byte[] latin, int length) {
    if (isPlainAscii(latin, 0, length) && length <= TEXT_MAX) {
      out.varint(TEXT).varint(length).raw(latin, 0, length);
    } else {
      write(out, new String(latin, 0, length, StandardCharsets.ISO_8859_1));
    }
  }

  public static void write(ByteWriter out, @Nullable Object raw) {
    if (raw instanceof Packed packed) {
      packed.writeTo(out);
      return;
    }
    Object value = normalize(raw);
    if (value == null) {
      out.varint(NULL);
    } else if (value instanceof Long whole) {
      write(out, whole.longValue());
    } else if (value instanceof String || isDigits(value)) {
      out.varint(TEXT).text(value.toString());
    } else if (value instanceof Boolean truth) {
      out.varint(truth ? TRUE : FALSE);
    } else if (value instanceof BigDecimal number) {
      out.varint(DECIMAL).text(number.toString());
    } else if (value instanceof Elements elements
        && elements.values().size() <= Elements.COUNT_MAX) {
      ByteWriter all = new ByteWriter();
      elements.values().forEach(each -> write(all, each));
      out.varint(ELEMENTS).varint(all.size()).raw(all);
    } else {
      out.varint(NOT_READ);
    }
  }

  public static @Nullable Object read(ByteReader in) {
    long tag = in.varint();
    if ((tag & 1) == 0) {
      return whole(tag);
    }
    return switch (checked(tag)) {
      case NULL -> null;
      case FALSE -> false;
      case TRUE -> true;
      case WIDE -> in.int64();
      case DECIMAL -> decimal(in.text());
      case TEXT -> numberOrText(in.text());
      case ELEMENTS -> readElements(in);
      default -> UNREADABLE;
    };
  }

  /**
   * Reads a value as {@link Elements#shown} gives it, if it is a collection, and decodes only the
   * elements that are shown. Otherwise it skips the value, and returns null.
   */
  public static @Nullable Object readShownCollection(ByteReader in) {
    int start = in.position();
    if (in.varint() != ELEMENTS) {
      in.seek(start);
      skip(in);
      return null;
    }
    long end = (long) in.count() + in.position();
    List<@Nullable Object> first = new ArrayList<>();
    boolean isReadable = true;
    int count = 0;
    for (; in.position() < end; count++) {
      int element = in.position();
      if (count < Elements.SHOWN_MAX) {
        first.add(read(in));
      } else {
        skip(in);
      }
      isReadable &= in.bytes()[element] != NOT_READ;
    }
    return isReadable ? Elements.text(first, count) : UNREADABLE;
  }

  private static Elements readElements(ByteReader in) {
    long end = (long) in.count() + in.position();
    List<@Nullable Object> values = new ArrayList<>();
    while (in.position() < end && values.size() < Elements.COUNT_MAX) {
      int start = in.position();
      if (in.varint() == ELEMENTS) {
        throw new WireException("an element is itself a collection");
      }
      in.seek(start);
      values.add(read(in));
    }
    if (in.position() != end) {
      throw new WireException("a collection does not end where it should");
    }
    return new Elements(values);
  }

  /** Reads a value as its {@link Keys#code}, with no allocation for the usual ones. */
  public static long readCode(ByteReader in) {
    int start = in.position();
    long tag = in.varint();
    if ((tag & 1) == 0) {
      return Keys.code(whole(tag));
    }
    if (tag == TEXT) {
      int length = in.count();
      in.skip(length);
      if (isPlainAscii(in.bytes(), in.position() - length, length)) {
        return Keys.codeOfAscii(in.bytes(), in.position() - length, length);
      }
    }
    in.seek(start);
    return Keys.code(read(in));
  }

  /** Reads the start of a value, and returns it if it is a whole number of up to 63 bits. */
  public static long readWhole(ByteReader in, long otherwise) {
    long tag = in.varint();
    return (tag & 1) == 0 ? whole(tag) : otherwise;
  }

  /** Reads the start of a value. If it is a text, returns how many bytes follow; otherwise -1. */
  public static int enterText(ByteReader in) {
    return in.varint() == TEXT ? in.count() : -1;
  }

  /** Whether these bytes are the characters of a text that cannot be a number. */
  private static boolean isPlainAscii(byte[] bytes, int from, int length) {
    int at = from;
    while (at < from + length && (bytes[at] == '-' || (bytes[at] >= '0' && bytes[at] <= '9'))) {
      at++;
    }
    boolean mayBeNumber = at == from + length;
    int all = 0;
    for (; at < from + length; at++) {
      all |= bytes[at];
    }
    return all >= 0 && !mayBeNumber;
  }

  /** The value of a whole number that takes one byte. */
  public static int wholeOfByte(byte only) {
    return (int) whole(only);
  }

  public static boolean beginsText(byte first) {
    return first == TEXT;
  }

  public static boolean beginsElements(byte first) {
    return first == ELEMENTS;
  }

  /** The length of a usual value, from its first eight bytes with the first one lowest; else -1. */
  public static int lengthFrom(long bytes) {
    if ((bytes & 1) == 0) {
      long ends = ~bytes & 0x8080_8080_8080_8080L;
      return ends == 0 ? -1 : (Long.numberOfTrailingZeros(ends) + 1) >>> 3;
    }
    return (bytes & 0x80FF) == TEXT ? 2 + (int) (bytes >>> Byte.SIZE & 0xFF) : -1;
  }

  public static void skip(ByteReader in) {
    long tag = in.varint();
    if ((tag & 1) != 0) {
      switch (checked(tag)) {
        case WIDE -> in.skip(Long.BYTES);
        case DECIMAL, TEXT, ELEMENTS -> in.skip(in.count());
        default -> {}
      }
    }
  }

  private static long whole(long tag) {
    return tag >>> 2 ^ -(tag >>> 1 & 1);
  }

  private static int checked(long tag) {
    if (tag < 0 || tag > ELEMENTS) {
      throw new WireException("unknown value tag " + tag);
    }
    return (int) tag;
  }

  private static Object decimal(String digits) {
    try {
      return digits.length() > 2 * DIGITS_MAX ? UNREADABLE : ofDecimal(new BigDecimal(digits));
    } catch (NumberFormatException notANumber) {
      return UNREADABLE;
    }
  }
}
