package io.causeline.engine.archive;

import org.jspecify.annotations.Nullable;

/** Reads an archive's slices and keys once, in small steps. The archive notes what fails. */
public final class Proofreading {
  private static final int PAGES_PER_STEP = 128;

  /** Reads every byte that a slice needs, and returns how many those were. */
  public interface SliceReader {
    long read(Stored slice);
  }

  private final Archive archive;
  private final SliceReader reader;

  /** The catalogs from this serial on have been read. */
  private long readFrom;

  private @Nullable Catalog catalog;
  private int slicesLeft;
  private long nextPage;

  Proofreading(Archive archive, SliceReader reader, long nextSerial) {
    this.archive = archive;
    this.reader = reader;
    readFrom = nextSerial;
  }

  public boolean isDone() {
    return readFrom == 0;
  }

  /** Reads one slice or a few pages of keys, and returns how many bytes those were. */
  public long step() {
    Catalog due = archive.catalogBefore(readFrom).orElse(null);
    if (due == null) {
      readFrom = 0;
      return 0;
    }
    if (!due.equals(catalog)) {
      // A catalog that was merged while it was read is read again, as part of the new one.
      catalog = due;
      slicesLeft = due.slices.size();
      nextPage = 0;
    }
    if (slicesLeft > 0) {
      slicesLeft--;
      boolean isDue = due.holds(slicesLeft) && due.isReadable(slicesLeft);
      return isDue ? reader.read(due.slices.get(slicesLeft)) : 0;
    }
    long pages = Math.min(PAGES_PER_STEP, due.postings.pageCount() - nextPage);
    if (pages > 0) {
      archive.proofreadKeys(due, nextPage, (int) pages);
      nextPage += pages;
    }
    if (nextPage == due.postings.pageCount()) {
      readFrom = due.firstSerial;
    }
    return pages * ChecksummedPages.CONTENT_BYTES;
  }
}
