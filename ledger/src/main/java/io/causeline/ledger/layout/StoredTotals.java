package io.causeline.ledger.layout;

import io.causeline.ledger.disk.Database;
import io.causeline.report.Totals;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import java.util.Objects;

/** A partition's totals in the database. They are rewritten often, so they are not JSON. */
public final class StoredTotals {
  private StoredTotals() {}

  public static void write(int partition, Totals totals, Database.Writing writing) {
    ByteWriter out = new ByteWriter().signed(totals.through()).varint(totals.shares().size());
    for (Totals.Share share : totals.shares()) {
      out.text(share.rule()).signed(share.installedAt()).signed(share.since());
      out.signed(share.triggers()).signed(share.held()).signed(share.violated());
      out.signed(share.unchecked()).signed(share.assumed()).signed(share.suspected());
    }
    writing.putBytes(Layout.TOTALS + partition, out.toArray());
  }

  /** It deletes what an earlier format has stored, so {@link #write} must follow. */
  public static Totals readToReplace(int partition, Database.Writing writing) {
    byte[] bytes = writing.get(Layout.TOTALS + partition);
    if (bytes == null) {
      Totals old = writing.get(Layout.JSON_TOTALS + partition, Totals.class);
      writing.delete(Layout.JSON_TOTALS + partition);
      return Objects.requireNonNullElse(old, Totals.NONE);
    }
    ByteReader in = new ByteReader(bytes);
    return new Totals(in.signed(), in.list(StoredTotals::readShare));
  }

  private static Totals.Share readShare(ByteReader in) {
    return new Totals.Share(
        in.text(),
        in.signed(),
        in.signed(),
        in.signed(),
        in.signed(),
        in.signed(),
        in.signed(),
        in.signed(),
        in.signed());
  }
}
