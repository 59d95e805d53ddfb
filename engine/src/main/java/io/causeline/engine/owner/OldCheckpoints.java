package io.causeline.engine.owner;

import io.causeline.engine.host.Timing;
import io.causeline.engine.loss.OldLosses;
import io.causeline.engine.protocol.Messages;
import io.causeline.engine.state.HeldBack;
import io.causeline.engine.state.KeptSuspects;
import io.causeline.engine.state.WordPacker;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.Pages;
import io.causeline.wire.Slices;
import io.causeline.wire.WireException;

/**
 * Rewrites a checkpoint of releases 0.2.0 to 0.5.0 as release 0.6.0 would write it, so that an
 * upgrade keeps the losses and counts, and knows which keys had events.
 *
 * <p>What was owed to late checking is left out, so its gaps stay unchecked.
 */
final class OldCheckpoints {
  private static final int OF_0_2_0 = 5;
  private static final int OF_0_3_0_TO_0_5_0 = 6;
  private static final int KINDS_COUNTED = 6;

  private final ByteReader in;
  private final ByteWriter out = ByteWriter.paged();
  private final boolean isOldest;

  private OldCheckpoints(ByteReader in, int format) {
    this.in = in;
    isOldest = format == OF_0_2_0;
  }

  /**
   * A checkpoint of any other format is returned as it is.
   *
   * @param checkedThrough the ledger has the partition's counts up to this time
   * @throws WireException if it is damaged
   */
  static Pages convert(Pages checkpoint, long checkedThrough) {
    ByteReader in = new ByteReader(checkpoint);
    try {
      int format = in.count();
      return format == OF_0_2_0 || format == OF_0_3_0_TO_0_5_0
          ? new OldCheckpoints(in, format).convert(checkedThrough)
          : checkpoint;
    } catch (IndexOutOfBoundsException damaged) {
      throw new WireException(String.valueOf(damaged.getMessage()));
    }
  }

  private Pages convert(long checkedThrough) {
    // The partition, the mark that it follows, its own mark, and the rules' version.
    out.varint(Snapshots.FORMAT_OF_0_6_0).varint(in.count());
    out.int64(in.int64()).int64(in.int64()).varint(in.count());
    long nextSlice = in.varint();
    out.varint(nextSlice).varint(in.varint()).int8(in.int8());
    long latest = Slices.firstMicro(nextSlice) + 2 * Timing.CLOCK_ERROR_MAX;
    OldLosses.convert(in, out, !isOldest, latest);
    copyRenumbering();
    convertCounts(checkedThrough);
    out.blob(packRows());
    convertResidences();
    convertEndedHistories();
    writeWords(out.varint(latest), isOldest ? new long[0] : Messages.words(in)); // Shown suspects.
    new HeldBack().write(out);
    new KeptSuspects().write(out);
    out.int8(0).int8(0); // No snapshots for late checking.
    return out.varint(0).toPages(); // The gaps' position.
  }

  private void copyRenumbering() {
    for (int types = copyCount(); types > 0; types--) {
      out.varint(in.count()).blob(in.blob());
    }
    for (int slots = copyCount(); slots > 0; slots--) {
      out.text(in.text()).text(in.text());
    }
  }

  private Pages packRows() {
    ByteWriter rows = ByteWriter.paged().varint(in.count());
    writeWords(rows, Messages.words(in)); // The removed ones.
    var packer = new WordPacker();
    for (int length = in.count(); length > 0; length = in.count()) {
      long key = in.int64();
      long[] words = new long[Math.min(length, in.remaining())];
      in.words(words, 0, length);
      packer.write(rows.varint(length).int64(key), words, length);
    }
    return rows.varint(0).toPages();
  }

  /** The oldest format has no totals, only the counts that the ledger had yet to get. */
  private void convertCounts(long checkedThrough) {
    if (isOldest) {
      out.varint(checkedThrough).int8(0).varint(0);
    } else {
      out.varint(in.varint()).int8(0);
      for (int rules = copyCount(); rules > 0; rules--) {
        out.text(in.text()).varint(in.varint());
        for (int kind = 0; kind < KINDS_COUNTED; kind++) {
          out.signed(in.signed());
        }
      }
    }
    for (String slot = in.text(); !slot.isEmpty(); slot = in.text()) {
      out.text(slot);
      for (long amount = readAmount(); amount != 0; amount = readAmount()) {
        out.signed(amount).int8(in.int8()).varint(in.varint());
      }
      out.signed(0);
    }
    out.text("");
  }

  private long readAmount() {
    return isOldest ? in.varint() : in.signed();
  }

  /** Those of the oldest format are of entities that have other identities now. */
  private void convertResidences() {
    long[] entities = Messages.words(in);
    writeWords(out, isOldest ? new long[0] : entities);
    for (int left = entities.length; left > 0; left--) {
      long home = in.int64();
      if (!isOldest) {
        out.varint(home);
      }
    }
  }

  /** The oldest format kept none, which counts as having forgotten them. */
  private void convertEndedHistories() {
    if (isOldest) {
      out.int8(1).varint(0).varint(0).varint(0);
      return;
    }
    out.int8(in.int8()).varint(in.varint()).varint(in.varint());
    for (int groups = copyCount(); groups > 0; groups--) {
      writeWords(out.varint(in.varint()), Messages.words(in));
    }
  }

  private int copyCount() {
    int count = in.count();
    out.varint(count);
    return count;
  }

  private static void writeWords(ByteWriter to, long[] words) {
    to.varint(words.length).words(words, 0, words.length);
  }
}
