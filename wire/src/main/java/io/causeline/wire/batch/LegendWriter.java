package io.causeline.wire.batch;

import io.causeline.wire.ByteWriter;
import io.causeline.wire.Role;
import io.causeline.wire.Shape;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.zip.Deflater;
import org.jspecify.annotations.Nullable;

/**
 * Numbers a node's forms, and writes its {@link BatchLegend}. The legend keeps the forms of earlier
 * batches, so that it stays the same, until they would make a batch much larger.
 */
final class LegendWriter {
  /** About what a form takes before it is deflated. */
  private static final int FORM_BYTES = 5;

  /** A legend may be so many times as large as its batch needs, and a quarter of the batch more. */
  private static final int EXCESS_MAX = 3;

  private static final int SPARE_BYTES_MAX = 64 << 10;
  private static final int DEFLATED_BYTES_MIN = 512;

  /** Rare forms go on turning up for minutes, and each would have all readers inflate again. */
  private static final int FURTHER_FORMS_MAX = 12;

  private static final int FOUND_BY_LOOKING = 8;

  /** A role or a shape. */
  private static final class Text {
    final Object of;
    final byte[] bytes;
    long usedIn = -1;

    Text(Object of, ByteWriter written) {
      this.of = of;
      bytes = written.toArray();
    }
  }

  private static final class Entry {
    final int bits;
    final Text role;
    final @Nullable Text shape;
    long usedIn = -1;

    /** How often it was used. The commonest get the lowest numbers, which take fewer bits. */
    long uses;

    int number;

    Entry(int bits, Text role, @Nullable Text shape) {
      this.bits = bits;
      this.role = role;
      this.shape = shape;
    }
  }

  /** That of every role. It is set before the first is numbered. */
  String service = "";

  private final IdentityHashMap<Object, Integer> numbers = new IdentityHashMap<>();
  private final List<Text> roles = new ArrayList<>();
  private final List<Text> shapes = new ArrayList<>();

  // The commonest get the lowest numbers, and are found with no hash.
  private final @Nullable Object[] firstRoles = new Object[FOUND_BY_LOOKING];
  private final @Nullable Object[] firstShapes = new Object[FOUND_BY_LOOKING];

  private final WordTable byForm = new WordTable();
  private Entry[] entries = new Entry[16];
  private int count;
  private long batch;
  private int usedBytes;
  private int allBytes;

  /** Null if it must be made anew, since it lacks a role or a shape. */
  private byte @Nullable [] written;

  /** How many forms that has, and how many it may get by adding to its end. */
  private int writtenForms;

  private int writtenFormsMax;

  /** What this batch needs of the legend, before it is deflated. */
  int usedBytes() {
    return usedBytes;
  }

  /** It holds until the batch is finished, as all numbers here do. */
  int numberOf(Role role) {
    int known = known(role, firstRoles);
    if (known >= 0) {
      return known;
    }
    ByteWriter out = new ByteWriter();
    role.ofService(service).write(out);
    return numberOf(new Text(role, out), roles);
  }

  int numberOf(@Nullable Shape shape) {
    if (shape == null) {
      return 0;
    }
    int known = known(shape, firstShapes);
    if (known >= 0) {
      return known + 1;
    }
    ByteWriter out = new ByteWriter();
    shape.write(out);
    return numberOf(new Text(shape, out), shapes) + 1;
  }

  /** -1 if it has no number. */
  private int known(Object roleOrShape, @Nullable Object[] first) {
    for (int number = 0; number < first.length; number++) {
      if (first[number] == roleOrShape) {
        return number;
      }
    }
    return numbers.getOrDefault(roleOrShape, -1);
  }

  private int numberOf(Text text, List<Text> ofItsSort) {
    Integer known = numbers.putIfAbsent(text.of, ofItsSort.size());
    if (known != null) {
      return known;
    }
    if (ofItsSort.size() < FOUND_BY_LOOKING) {
      (text.of instanceof Role ? firstRoles : firstShapes)[ofItsSort.size()] = text.of;
    }
    ofItsSort.add(text);
    allBytes += text.bytes.length;
    written = null;
    return ofItsSort.size() - 1;
  }

  @SuppressWarnings("ReferenceEquality") // Roles are told apart by identity.
  boolean isNumberOf(Role role, int number) {
    return (number < FOUND_BY_LOOKING ? firstRoles[number] : roles.get(number).of) == role;
  }

  /** Returns the number of a record's form. */
  int use(int bits, int role, int shape) {
    int number = byForm.get(Form.of(bits, role, shape));
    if (number == WordTable.ABSENT) {
      number = count;
      add(new Entry(bits, roles.get(role), shape == 0 ? null : shapes.get(shape - 1)));
    }
    Entry entry = entries[number];
    entry.uses++;
    if (entry.usedIn != batch) {
      entry.usedIn = batch;
      usedBytes += FORM_BYTES + firstUse(entry.role) + firstUse(entry.shape);
    }
    return number;
  }

  private int firstUse(@Nullable Text text) {
    if (text == null || text.usedIn == batch) {
      return 0;
    }
    text.usedIn = batch;
    return text.bytes.length;
  }

  private void add(Entry entry) {
    if (count == entries.length) {
      entries = Arrays.copyOf(entries, 2 * count);
    }
    byForm.put(formOf(entry), count);
    entry.number = count;
    entries[count++] = entry;
    allBytes += FORM_BYTES;
  }

  private long formOf(Entry entry) {
    int shape = entry.shape == null ? 0 : numberOf(entry.shape, shapes) + 1;
    return Form.of(entry.bits, numberOf(entry.role, roles), shape);
  }

  /** Ends a batch of about so many bytes. It changes the forms' numbers if the legend changes. */
  byte[] finish(Column forms, int batchBytes) {
    int spareMax = Math.min(SPARE_BYTES_MAX, (EXCESS_MAX - 1) * usedBytes + batchBytes / 4);
    boolean tooLarge = allBytes - usedBytes > spareMax;
    byte[] legend = written;
    if (legend == null || tooLarge || count > writtenFormsMax) {
      Entry[] old = Arrays.copyOf(entries, count);
      renumber(old.clone(), tooLarge);
      for (int at = 0; at < forms.count; at++) {
        forms.numbers[at] = old[(int) forms.numbers[at]].number;
      }
      legend = write();
      writtenFormsMax = count + (legend[0] == 0 ? 0 : FURTHER_FORMS_MAX);
    } else if (count > writtenForms) {
      legend = withFurtherForms(legend);
    }
    written = legend;
    writtenForms = count;
    batch++;
    usedBytes = 0;
    return legend;
  }

  private byte[] withFurtherForms(byte[] legend) {
    ByteWriter out = new ByteWriter(2 * legend.length).raw(legend, 0, legend.length);
    for (int at = writtenForms; at < count; at++) {
      long form = formOf(entries[at]);
      out.varint(entries[at].bits).varint(Form.role(form)).varint(Form.shape(form));
    }
    return out.toArray();
  }

  private void renumber(Entry[] old, boolean onlyUsed) {
    Arrays.sort(old, (one, other) -> Long.compare(other.uses, one.uses));
    numbers.clear();
    Arrays.fill(firstRoles, null);
    Arrays.fill(firstShapes, null);
    roles.clear();
    shapes.clear();
    byForm.clear();
    entries = new Entry[old.length];
    count = 0;
    allBytes = 0;
    for (Entry entry : old) {
      if (!onlyUsed || entry.usedIn == batch) {
        add(entry);
      }
    }
  }

  private byte[] write() {
    ByteWriter out = new ByteWriter(2 * allBytes);
    for (List<Text> texts : List.of(roles, shapes)) {
      out.varint(texts.size());
      texts.forEach(text -> out.blob(text.bytes));
    }
    out.varint(count);
    ByteWriter itsRoles = new ByteWriter();
    ByteWriter itsShapes = new ByteWriter();
    for (int at = 0; at < count; at++) {
      long form = formOf(entries[at]);
      out.varint(entries[at].bits);
      itsRoles.varint(Form.role(form));
      itsShapes.varint(Form.shape(form));
    }
    out.raw(itsRoles).raw(itsShapes);
    return out.size() < DEFLATED_BYTES_MIN
        ? new ByteWriter().varint(0).raw(out).toArray()
        : deflated(out);
  }

  private static byte[] deflated(ByteWriter plain) {
    ByteWriter out = new ByteWriter().varint(plain.size());
    Deflater deflater = new Deflater();
    try {
      deflater.setInput(plain.bytes(), 0, plain.size());
      deflater.finish();
      byte[] part = new byte[plain.size()];
      while (!deflater.finished()) {
        out.raw(part, 0, deflater.deflate(part));
      }
      return out.toArray();
    } finally {
      deflater.end();
    }
  }
}
