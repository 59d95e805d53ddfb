package io.causeline.ledger;

import java.nio.file.Path;
import java.util.function.ToLongFunction;

/**
 * Sizes that tests change, so as to reach them.
 *
 * @param entriesKept log entries kept for followers that lag; one further behind gets a copy
 * @param freeBytes gives the free space of the disk that holds a folder
 * @param spareMegabytes the size of the file that is given up when the disk fills
 */
public record LedgerSizes(int entriesKept, ToLongFunction<Path> freeBytes, int spareMegabytes) {
  public static final LedgerSizes DEFAULT =
      new LedgerSizes(2048, dir -> dir.toFile().getUsableSpace(), 32);
}
