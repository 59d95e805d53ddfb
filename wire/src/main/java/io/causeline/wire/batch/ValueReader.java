package io.causeline.wire.batch;

import io.causeline.wire.BatchHeader;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.Keys;
import io.causeline.wire.Values;
import io.causeline.wire.WireException;
import java.util.ArrayList;
import java.util.List;

/** Reads what a {@link ValueWriter} wrote. */
final class ValueReader {
  /** A few digits can stand for a long text. No writer comes near this. */
  private static final int SPELT_BYTES_MAX = 4 * BatchHeader.BATCH_BYTES_MAX;

  private final Columns columns;
  private final ByteWriter spelt = new ByteWriter();
  private final ByteReader again = new ByteReader(new byte[0]);

  private final List<Template> templates = new ArrayList<>();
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
      found |= spelling.isOrHas(at, code);
    }
    return found;
  }

  private long[] spellOthers(ByteReader in, int count) {
    long[] others = columns.templates.unpack(in, count);
    spelt.clear();
    hasUnreadable = false;
    templates.clear();
    for (int at = 0; at < columns.templates.count; at++) {
      others[at] = spell(in, others[at]);
    }
    templates.forEach(template -> template.finish(spelt.bytes()));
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
      long code = Values.readCode(again.reset(spelt.bytes(), start));
      hasUnreadable |= code == Keys.UNREADABLE;
      spelt.int64(code);
    } else if (template == ValueWriter.NEW_TEMPLATE) {
      int length = Values.enterText(in);
      if (length < 0) {
        throw new WireException("a template is no text");
      }
      in.skip(length);
      var added = new Template(in, from, length);
      templates.add(added);
      added.fill(in, spelt);
    } else if (template > 0 && template - ValueWriter.FIRST_TEMPLATE < templates.size()) {
      templates.get((int) (template - ValueWriter.FIRST_TEMPLATE)).fill(in, spelt);
    } else {
      throw new WireException("a template is used before it is defined");
    }
    int end = spelt.size() - Long.BYTES;
    if (end > SPELT_BYTES_MAX) {
      throw new WireException("a batch's values may have at most " + SPELT_BYTES_MAX + " bytes");
    }
    return BatchValues.wordOf(start, end);
  }
}
