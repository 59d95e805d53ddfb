package io.causeline.engine.slice.stored;

import io.causeline.engine.archive.Stored;
import io.causeline.engine.host.PastSlice;
import io.causeline.engine.pieces.Sealed;
import io.causeline.engine.protocol.CopiesGiven;
import io.causeline.engine.protocol.CopiesGiven.Copy;
import io.causeline.engine.protocol.CopiesWanted;
import io.causeline.engine.protocol.Extent;
import io.causeline.engine.protocol.Span;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** Answers one {@link CopiesWanted} from one monitor's copies, the earliest slice first. */
final class CopyReader {
  private final Copies copies;
  private final CopiesWanted wanted;
  private final List<Copy> given = new ArrayList<>();
  private long through;
  private long bytes;

  private record Listing(long firstKept, List<Stored> slices) {}

  CopyReader(Copies copies, CopiesWanted wanted) {
    this.copies = copies;
    this.wanted = wanted;
    through = wanted.slices().last();
  }

  CopiesGiven answer() {
    long first = wanted.slices().first();
    copies.inLog(wanted.slices(), wanted.onlyOwn() ? null : wanted.had()).forEach(this::readLog);
    long firstKept = copies.index.firstSlice();
    Listing old =
        copies.ofArchive(it -> new Listing(it.firstSlice(), it.overlapping(first, through)));
    if (old != null) {
      firstKept = old.firstKept == 0 ? firstKept : Math.min(firstKept, old.firstKept);
      bytes = 0;
      readArchive(
          old.slices.stream()
              .filter(it -> !(wanted.onlyOwn() && it.head().spare()) && isNews(it.head()))
              .sorted(Comparator.comparingLong(it -> it.head().slice()))
              .toList());
    }
    given.removeIf(copy -> copy.slices().first() > through);
    return new CopiesGiven(firstKept, through, given);
  }

  private void readLog(Sealed slice) {
    Extent extent = slice.extent();
    var head =
        new Stored.Head(
            extent.slice(), extent.lastSlice(), extent.latestEarlier(), extent.lacking(), false);
    if (isNews(head)) {
      copies.spare.awaitTurn();
      List<byte[]> batches =
          copies.log.bytesOf(slice.pieces()).stream().filter(Objects::nonNull).toList();
      if (batches.size() == slice.pieces().size()) {
        give(head, batches);
      }
    }
  }

  private void readArchive(List<Stored> slices) {
    for (int at = 0; at < slices.size() && slices.get(at).head().slice() <= through; ) {
      for (Optional<List<byte[]>> batches : copies.readSome(slices.subList(at, slices.size()))) {
        Stored.Head head = slices.get(at++).head();
        batches.filter(unused -> isNews(head)).ifPresent(it -> give(head, it));
      }
    }
  }

  private boolean isNews(Stored.Head head) {
    return head.slice() <= through
        && Copies.addsTo(wanted.had(), head.slice(), head.lastSlice(), lacking(head));
  }

  private static IntList lacking(Stored.Head head) {
    IntList nodes = new IntArrayList(head.lacking());
    if (!head.keepsNotices()) {
      nodes.add(0, PastSlice.IDLE_NODES);
    }
    return nodes;
  }

  private void give(Stored.Head head, List<byte[]> batches) {
    var slices = new Span(head.slice(), Math.max(head.slice(), head.lastSlice()));
    var copy = new Copy(slices, head.latestEarlier(), lacking(head), batches);
    given.add(copy);
    wanted.had().add(lacking(head), slices.first(), slices.last());
    bytes += copy.bytes();
    if (bytes > wanted.bytesMost()) {
      through = Math.min(through, slices.last());
    }
  }
}
