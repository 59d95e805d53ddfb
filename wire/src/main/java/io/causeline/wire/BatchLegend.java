package io.causeline.wire;

import java.util.Arrays;
import java.util.zip.DataFormatException;
import java.util.zip.Inflater;

/**
 * The roles, shapes and {@link Form}s that a batch's records name by number. Every batch has its
 * own copy, so that it can be read alone. A node seldom changes it, so a reader seldom parses it.
 *
 * <pre>
 * varint  the length of the rest once it is inflated, or 0 if it is not deflated
 * list    roles, as blobs
 * list    shapes, as blobs. They count from 1
 * varint  how many forms there are; then all their bits, all their roles and all their shapes
 * </pre>
 */
final class BatchLegend {
  /** What a form takes in the arrays below. */
  private static final int FORM_BYTES = Long.BYTES + Integer.BYTES;

  private final byte[] bytes;

  /** Their roles and shapes have the reader's own numbers, and shapes still count from 1. */
  final long[] forms;

  /** By form: how many values such a record has, with a new actor's id. */
  final int[] valueCounts;

  BatchLegend(byte[] bytes, Definitions<Role> roles, Definitions<Shape> shapes) {
    this.bytes = bytes;
    ByteReader in = inflated(new ByteReader(bytes));
    int[] roleNumbers = new int[count(in)];
    Arrays.setAll(roleNumbers, at -> roles.read(in));
    int[] shapeNumbers = new int[1 + count(in)];
    Arrays.setAll(shapeNumbers, at -> at == 0 ? 0 : shapes.read(in) + 1);
    forms = new long[count(in)];
    valueCounts = new int[forms.length];
    for (int at = 0; at < forms.length; at++) {
      forms[at] = in.count();
    }
    for (int at = 0; at < forms.length; at++) {
      int role = oneOf(roleNumbers, in);
      forms[at] = Form.of(Form.complete((int) forms[at], roles.get(role)), role, 0);
    }
    for (int at = 0; at < forms.length; at++) {
      int shape = oneOf(shapeNumbers, in);
      forms[at] |= Form.of(0, 0, shape);
      valueCounts[at] =
          Form.bit(forms[at], Form.NEW_ACTOR)
              + (shape == 0 ? 0 : shapes.get(shape - 1).fields().size());
    }
  }

  boolean isAt(byte[] batch, int from, int to) {
    return Arrays.equals(bytes, 0, bytes.length, batch, from, to);
  }

  int heapBytes() {
    return bytes.length + FORM_BYTES * forms.length;
  }

  private static ByteReader inflated(ByteReader in) {
    int length = in.count();
    if (length == 0) {
      return in;
    } else if (length > BatchHeader.BATCH_BYTES_MAX) {
      throw new WireException("a batch's legend is too large");
    }
    Inflater inflater = new Inflater();
    try {
      inflater.setInput(in.bytes(), in.position(), in.remaining());
      byte[] whole = new byte[length];
      if (inflater.inflate(whole) != length || !inflater.finished()) {
        throw new WireException("a batch's legend has another length than it says");
      }
      return new ByteReader(whole);
    } catch (DataFormatException e) {
      throw new WireException("a batch's legend is malformed: " + e.getMessage());
    } finally {
      inflater.end();
    }
  }

  private static int count(ByteReader in) {
    int count = in.count();
    if (count > in.remaining()) {
      throw new WireException("input ends too early");
    }
    return count;
  }

  private static int oneOf(int[] numbers, ByteReader in) {
    int at = in.count();
    if (at >= numbers.length) {
      throw new WireException("a name is used that is not defined");
    }
    return numbers[at];
  }
}
