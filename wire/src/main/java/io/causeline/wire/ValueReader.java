package io.causeline.wire;

import java.nio.charset.StandardCharsets;

/** Reads what a {@link ValueWriter} wrote. */
final class ValueReader {
  /** A few digits can stand for a long text. No writer comes near this. */
  private static final int SPELT_BYTES_MAX = 4 * BatchHeader.BATCH_BYTES_MAX;

  private static final byte[] ALPHABET = ValueWriter.ALPHABET.getBytes(StandardCharsets.US_ASCII);

  private final Columns columns;
  private final ByteWriter spelt = new ByteWriter();
  private final ByteReader again = new ByteReader(new byte[0]);

  /** Three places in the batch for each template: of its start, its first letter and its end. */
  private final Column templates = new Column();

  private boolean hasUnreadable;

  ValueReader(Columns columns) {
    this.columns = columns;
  }

  BatchValues read(ByteReader in, int count) {
    long[] sources = columns.sources.unpack(in, count);
    long[] wholes = columns.wholes.unpack(in, count);
    columns.sources.requireUsed(count);
    long[] others = spellOthers(in, count);
    return new BatchValues(resolve(sources, wholes, others, count), spelt.toArray(), hasUnreadable);
  }

  /** Whether any value has this code. Each distinct one is stored once, so no source is read. */
  boolean holds(ByteReader in, int count, long code) {
    Column.skip(in);
    long[] wholes = columns.wholes.unpack(in, count);
    boolean found = false;
    for (int at = 0; at < columns.wholes.count; at++) {
      found |= Keys.code(wholes[at]) == code;
    }
    long[] others = spellOthers(in, count);
    var spelling = new BatchValues(others, spelt.bytes(), hasUnreadable);
    for (int at = 0; at < columns.templates.count; at++) {
      found |= spelling.code(at) == code;
    }
    return found;
  }

  private long[] spellOthers(ByteReader in, int count) {
    long[] others = columns.templates.unpack(in, count);
    spelt.clear();
    hasUnreadable = false;
    templates.count = 0;
    for (int at = 0; at < columns.templates.count; at++) {
      others[at] = spell(in, others[at]);
    }
    return others;
  }

  /** Sources follow no pattern, so it chooses by masks and not by branches. */
  private long[] resolve(long[] sources, long[] wholes, long[] others, int count) {
    long[] words = new long[count];
    int whole = 0;
    int other = 0;
    long wrong = 0;
    for (int at = 0; at < count; at++) {
      long source = sources[at];
      if (source < 0 || source > at + 1) {
        throw new WireException("a value repeats one that does not precede it");
      }
      long isWhole = source - 1 >> 63;
      long isOther = source - 2 >> 63 & ~isWhole;
      long fresh = wholes[whole] & isWhole;
      wrong |= fresh;
      // A new value reads its own place, which is still 0.
      words[at] = words[at - (int) (source - 1 - isWhole)] | fresh | others[other] & isOther;
      whole -= (int) isWhole;
      other -= (int) isOther;
    }
    columns.wholes.requireUsed(whole);
    columns.templates.requireUsed(other);
    if (wrong < 0) {
      throw new WireException("a value is out of range");
    }
    return words;
  }

  /** Spells the next value out, with its code after it, and returns its word. */
  private long spell(ByteReader in, long template) {
    int start = spelt.size();
    int from = in.position();
    if (template == ValueWriter.NO_TEMPLATE) {
      Values.skip(in);
      spelt.raw(in.bytes(), from, in.position() - from);
    } else if (template == ValueWriter.NEW_TEMPLATE) {
      int length = Values.enterText(in);
      if (length < 0) {
        throw new WireException("a template is no text");
      }
      in.skip(length);
      templates.add(from);
      templates.add((long) in.position() - length);
      templates.add(in.position());
      fill(in, templates.count - 3);
    } else if (template > 0 && template - ValueWriter.FIRST_TEMPLATE < templates.count / 3) {
      fill(in, 3 * (int) (template - ValueWriter.FIRST_TEMPLATE));
    } else {
      throw new WireException("a template is used before it is defined");
    }
    int end = spelt.size();
    if (end > SPELT_BYTES_MAX) {
      throw new WireException("a batch's values may have at most " + SPELT_BYTES_MAX + " bytes");
    }
    long code = Values.readCode(again.reset(spelt.bytes(), start));
    hasUnreadable |= code == Keys.UNREADABLE;
    spelt.int64(code);
    return BatchValues.wordOf(start, end);
  }

  private void fill(ByteReader in, int template) {
    int from = (int) templates.numbers[template];
    int end = (int) templates.numbers[template + 2];
    int length = end - (int) templates.numbers[template + 1];
    byte[] text = spelt.raw(in.bytes(), from, end - from).bytes();
    // A bit above the digits marks how many of them are left.
    int digits = 1;
    for (int at = spelt.size() - length; at < spelt.size(); at++) {
      if (text[at] == ValueWriter.HOLE) {
        digits = digits == 1 ? in.int8() | 1 << Byte.SIZE : digits;
        text[at] = ALPHABET[digits & 15];
        digits >>>= 4;
      }
    }
  }
}
