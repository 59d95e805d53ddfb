package io.causeline.engine.past;

import io.causeline.engine.host.Situation;
import io.causeline.engine.protocol.CopiesGiven;
import io.causeline.engine.protocol.CopiesWanted;
import io.causeline.engine.protocol.Holdings;
import io.causeline.engine.protocol.Span;
import io.causeline.report.NodeState;
import io.causeline.wire.Slices;
import java.util.Iterator;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Fetches slices from whichever monitors keep them. Any thread may use it. */
public final class PastRecords {
  private static final long STRETCH_BYTES_MOST = 24 << 20;
  private static final int STRETCH_SLICES_MOST = 300;

  private final Keepers keepers;
  private final long stretchBytes;
  private volatile int stretchSlices = 4;

  /** {@code heapBytes} is what the whole study may take. */
  public PastRecords(Keepers keepers, long heapBytes) {
    this.keepers = keepers;
    stretchBytes = Math.min(STRETCH_BYTES_MOST, heapBytes / 32);
  }

  /**
   * The time of the earliest slice that any monitor has; {@code Long.MAX_VALUE} if none has any.
   */
  public long keptFrom() {
    long slice =
        keepers.askAll(new CopiesWanted(new Span(0, 0), new Holdings(), true, 0)).stream()
            .mapToLong(CopiesGiven::firstKept)
            .reduce(Long.MAX_VALUE, Math::min);
    return slice == Long.MAX_VALUE ? slice : Slices.firstMicro(slice);
  }

  public static long firstJoin(Situation situation) {
    return situation.roster().stream().mapToLong(NodeState::joinedAt).min().orElse(situation.now());
  }

  /** No record that is kept is earlier. Live traffic may come to a cluster that has had none. */
  public long earliest(long keptFrom) {
    Situation situation = keepers.situation();
    return Math.min(Math.max(keptFrom, firstJoin(situation)), situation.now());
  }

  /** These slices in order. Each stretch is fetched while the one before is in use. */
  public Iterable<Stretch> inTurn(long first, long last, Executor fetching) {
    return () ->
        new Iterator<>() {
          @Nullable CompletableFuture<Stretch> ahead = fetch(first);

          private @Nullable CompletableFuture<Stretch> fetch(long slice) {
            return slice > last
                ? null
                : CompletableFuture.supplyAsync(() -> stretchFrom(slice, last), fetching);
          }

          @Override
          public boolean hasNext() {
            return ahead != null;
          }

          @Override
          public Stretch next() {
            Stretch stretch = Objects.requireNonNull(ahead).join();
            ahead = fetch(stretch.last() + 1);
            return stretch;
          }
        };
  }

  /** The next few megabytes of these slices. It waits for a first one that is yet to come. */
  private Stretch stretchFrom(long first, long last) {
    long whole = keepers.situation().lastWholeSlice();
    for (; whole < first; whole = keepers.situation().lastWholeSlice()) {
      keepers.pause();
    }
    Stretch stretch =
        read(new Span(first, Math.min(first + stretchSlices - 1, Math.min(last, whole))));
    long fitting = (stretch.last() - first + 1) * stretchBytes / Math.max(1, stretch.bytes());
    stretchSlices =
        (int) Math.max(1, Math.min(fitting, Math.min(STRETCH_SLICES_MOST, 4L * stretchSlices)));
    return stretch;
  }

  /** This monitor's own copies cost no network, and an owner's are the quickest to read. */
  public Stretch read(Span slices) {
    keepers.awaitTurn();
    var stretch = new Stretch(slices);
    stretch.add(keepers.askSelf(lacking(stretch, false, stretchBytes)));
    for (boolean onlyOwn : new boolean[] {true, false}) {
      if (!stretch.isWhole()) {
        keepers.askAll(lacking(stretch, onlyOwn, stretchBytes / 3)).forEach(stretch::add);
      }
    }
    return stretch;
  }

  private static CopiesWanted lacking(Stretch stretch, boolean onlyOwn, long bytesMost) {
    Holdings had = stretch.had.within(stretch.first, stretch.last());
    return new CopiesWanted(new Span(stretch.first, stretch.last()), had, onlyOwn, bytesMost);
  }
}
