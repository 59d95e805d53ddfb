package io.causeline.engine.state;

import io.causeline.engine.host.Timing;
import io.causeline.engine.protocol.Cell;
import io.causeline.engine.protocol.Extent;
import io.causeline.engine.protocol.IdRanges;
import io.causeline.engine.protocol.Outline;
import io.causeline.wire.Slices;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The sends that the last slices may have received without telling their keys. No other send is
 * worth a question about its first receive. See journal/bugs/overload/mailbox-with-a-deadline.md.
 */
public final class UntoldReceives {
  /** A first receive is sought well within this time. */
  private static final long KEPT_MICROS = 3 * Timing.PROMISE / 2;

  /** {@code latest} is the latest clock of the slice's records. */
  private record Untold(long slice, long latest, IdRanges sends) {}

  private final Deque<Untold> recent = new ArrayDeque<>();

  /** Of the receives up to this time, it knows nothing. */
  private long unknownThrough;

  private long lastSlice;
  private int rulesVersion;

  public void add(Outline outline, IdRanges untold) {
    Extent extent = outline.extent();
    if (extent.slice() != lastSlice + 1 || outline.rulesVersion() != rulesVersion) {
      long before = Math.max(extent.latestEarlier(), Slices.firstMicro(extent.slice()));
      unknownThrough = Math.max(unknownThrough, before);
    }
    lastSlice = extent.lastSlice();
    rulesVersion = outline.rulesVersion();
    // A receive that is still undecided is told to nobody.
    IdRanges sends = extent.whole() && outline.fates().isEmpty() ? untold : IdRanges.ALL;
    if (!sends.isEmpty()) {
      long latest = Math.max(extent.latest(), Slices.lastMicro(lastSlice));
      recent.add(new Untold(extent.slice(), latest, sends));
    }
    while (!recent.isEmpty()
        && recent.element().latest < Slices.lastMicro(lastSlice) - KEPT_MICROS) {
      unknownThrough = Math.max(unknownThrough, recent.remove().latest);
    }
  }

  /** For a send that is older than {@link Cell#FIRST_RECEIVE_WITHIN}. */
  public boolean mayHave(long send, long clock) {
    long last = Slices.of(clock + Cell.FIRST_RECEIVE_WITHIN);
    return clock <= unknownThrough
        || recent.stream()
            .anyMatch(it -> it.slice <= last && it.latest >= clock && it.sends.mayHave(send));
  }
}
