package io.causeline.wire.batch;

import io.causeline.wire.BatchHeader;
import io.causeline.wire.ByteReader;
import io.causeline.wire.Role;
import io.causeline.wire.Shape;
import io.causeline.wire.WireException;
import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.zip.DataFormatException;
import java.util.zip.Inflater;
import org.jspecify.annotations.Nullable;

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
 *
 * A few further forms may follow a deflated legend, each as its bits, role and shape. A reader that
 * knows the rest then need not inflate it again.
 */
final class BatchLegend {
  /** What a form takes in the arrays below. */
  private static final int FORM_BYTES = 4 * Long.BYTES + Integer.BYTES + 1;

  private static final int WORDS_OF_LINE = 8;

  private final byte[] bytes;
  private final Base base;

  /** Their roles and shapes have the reader's own numbers, and shapes still count from 1. */
  final long[] forms;

  /** By form: how many values such a record has, and how many of them come before its fields. */
  final int[] valueCounts;

  final byte[] actorValueCounts;

  /** See {@link BatchReader#formNotes}. */
  long[] notes = new long[0];

  /** All but the further forms, with the reader's numbers for its roles and shapes. */
  private static final class Base {
    int length;
    final int[] roleNumbers;
    final int[] shapeNumbers;
    final long[] forms;

    Base(byte[] bytes, Definitions<Role> roles, Definitions<Shape> shapes) {
      length = bytes.length;
      ByteReader in = inflated(new ByteReader(bytes), unread -> length -= unread);
      roleNumbers = new int[count(in)];
      Arrays.setAll(roleNumbers, at -> roles.read(in));
      shapeNumbers = new int[1 + count(in)];
      Arrays.setAll(shapeNumbers, at -> at == 0 ? 0 : shapes.read(in) + 1);
      forms = new long[count(in)];
      Arrays.setAll(forms, at -> in.count());
      Arrays.setAll(forms, at -> withRole((int) forms[at], in, roles));
      Arrays.setAll(forms, at -> withShape(forms[at], in));
    }

    long withRole(int bits, ByteReader in, Definitions<Role> roles) {
      int role = oneOf(roleNumbers, in);
      return Form.of(Form.complete(bits, roles.get(role)), role, 0);
    }

    long withShape(long form, ByteReader in) {
      return form | Form.of(0, 0, oneOf(shapeNumbers, in));
    }
  }

  /** {@code old} is one that the same reader has read, and that this may add to. */
  BatchLegend(
      byte[] bytes, @Nullable BatchLegend old, Definitions<Role> roles, Definitions<Shape> shapes) {
    this.bytes = bytes;
    base = old != null && old.isBaseOf(bytes) ? old.base : new Base(bytes, roles, shapes);
    Column all = new Column();
    all.numbers = Arrays.copyOf(base.forms, base.forms.length + 16);
    all.count = base.forms.length;
    for (var in = new ByteReader(bytes).reset(bytes, base.length); in.remaining() > 0; ) {
      all.add(base.withShape(base.withRole(in.count(), in, roles), in));
    }
    forms = Arrays.copyOf(all.numbers, all.count);
    valueCounts = new int[forms.length];
    actorValueCounts = new byte[forms.length];
    for (int at = 0; at < forms.length; at++) {
      int shape = Form.shape(forms[at]);
      int ofActor = roles.get(Form.role(forms[at])).hasAncestry() ? 2 : 1;
      actorValueCounts[at] = (byte) (Form.bit(forms[at], Form.NEW_ACTOR) * ofActor);
      valueCounts[at] =
          actorValueCounts[at] + (shape == 0 ? 0 : shapes.get(shape - 1).fields().size());
    }
  }

  private boolean isBaseOf(byte[] other) {
    return new ByteReader(bytes).count() > 0
        && Arrays.equals(bytes, 0, base.length, other, 0, Math.min(base.length, other.length));
  }

  boolean isAt(byte[] batch, int from, int to) {
    return Arrays.equals(bytes, 0, bytes.length, batch, from, to);
  }

  /** Reads each line of its arrays. A batch would otherwise wait for them one after the other. */
  long warm() {
    long sum = 0;
    for (int at = 0; at < forms.length; at += WORDS_OF_LINE) {
      sum += forms[at] + valueCounts[at] + actorValueCounts[at];
    }
    for (int at = 0; at < notes.length; at += WORDS_OF_LINE) {
      sum += notes[at];
    }
    return sum;
  }

  int heapBytes() {
    return bytes.length + FORM_BYTES * forms.length;
  }

  private static ByteReader inflated(ByteReader in, IntConsumer unread) {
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
      unread.accept(inflater.getRemaining());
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
