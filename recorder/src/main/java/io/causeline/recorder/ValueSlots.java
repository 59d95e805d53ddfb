package io.causeline.recorder;

import org.jspecify.annotations.Nullable;

/** Field values as they were read, with primitives left unboxed. */
final class ValueSlots {
  static final byte OBJECT = 0;
  static final byte WHOLE = 1;
  static final byte DOUBLE = 2;
  static final byte FLOAT = 3;
  static final byte CHAR = 4;
  static final byte BOOLEAN = 5;

  /** Where the ring packs these values, with the rest of their record. */
  final Payload payload = new Payload();

  private final byte[] tags;
  private final long[] numbers;
  private final @Nullable Object[] objects;

  ValueSlots(int size) {
    tags = new byte[size];
    numbers = new long[size];
    objects = new Object[size];
  }

  int size() {
    return tags.length;
  }

  /** A float or a double is given as the bits of a double. */
  void putPrimitive(int slot, byte tag, long bits) {
    tags[slot] = tag;
    numbers[slot] = bits;
  }

  void putObject(int slot, @Nullable Object value) {
    tags[slot] = OBJECT;
    objects[slot] = value;
  }

  byte tag(int slot) {
    return tags[slot];
  }

  long bits(int slot) {
    return numbers[slot];
  }

  /** Returns the value, boxed if need be, and lets go of the application's object. */
  @Nullable Object take(int slot) {
    Object object = objects[slot];
    objects[slot] = null;
    return switch (tags[slot]) {
      case WHOLE -> Long.valueOf(numbers[slot]);
      case DOUBLE -> Double.valueOf(Double.longBitsToDouble(numbers[slot]));
      case FLOAT -> Float.valueOf((float) Double.longBitsToDouble(numbers[slot]));
      case CHAR -> Character.valueOf((char) numbers[slot]);
      case BOOLEAN -> Boolean.valueOf(numbers[slot] != 0);
      default -> object;
    };
  }
}
