package io.causeline.engine.state;

import io.causeline.engine.protocol.Cell;
import io.causeline.engine.protocol.Messages;
import io.causeline.engine.protocol.Use;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.Pages;
import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** Converts the rows in a checkpoint of releases 0.2.0 to 0.5.0, whose words were not packed. */
public final class OldCheckpointRows {
  private OldCheckpointRows() {}

  /**
   * Returns them as {@link Rows#read} takes them.
   *
   * @param keepsOrders false to keep only the events, with no witness and no noted answer
   */
  public static Pages convert(ByteReader in, boolean keepsOrders) {
    ByteWriter out = ByteWriter.paged().varint(in.count());
    long[] removed = Messages.words(in);
    out.varint(removed.length).words(removed, 0, removed.length);
    var packer = new WordPacker();
    for (int length = in.count(); length > 0; length = in.count()) {
      long key = in.int64();
      long[] words = new long[Math.min(length, in.remaining())];
      in.words(words, 0, length);
      LongArrayList row = convert(words, keepsOrders);
      packer.write(out.varint(row.size()).int64(key), row.elements(), row.size());
    }
    return out.varint(0).toPages();
  }

  private static LongArrayList convert(long[] words, boolean keepsOrders) {
    var row = new LongArrayList(words.length);
    for (int at = 0; at < words.length; ) {
      long head = words[at];
      boolean isNote = Notes.isNote(head);
      int length = isNote ? Notes.length(head) : Cell.length(head);
      for (int use = 0; use < Cell.uses(head); use++) {
        // It spoke of the parent then, and now of the nearest ancestor that is another actor's.
        words[at + Cell.USES + use] &= ~Use.OLDER_STEPS_NOT_AFTER_PARENT;
      }
      if (keepsOrders) {
        row.addElements(row.size(), words, at, length);
      } else if (!isNote) {
        addWithoutWitnesses(words, at, row);
      }
      at += length;
    }
    return row;
  }

  private static void addWithoutWitnesses(long[] words, int cell, LongArrayList row) {
    long head = words[cell];
    long flags = head & (Cell.ON_STRAND | Cell.NEW);
    row.add(Cell.head(Cell.type(head), Cell.uses(head), Cell.valueWords(head), 0, flags));
    row.addElements(row.size(), words, cell + Cell.ID, Cell.PARENT - Cell.ID);
    row.add(Stamp.NONE);
    row.addElements(row.size(), words, cell + Cell.USES, Cell.uses(head));
    row.addElements(row.size(), words, cell + Cell.valuesAt(head), Cell.valueWords(head));
  }
}
