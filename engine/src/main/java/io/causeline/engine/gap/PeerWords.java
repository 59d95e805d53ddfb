package io.causeline.engine.gap;

import io.causeline.report.PeerBook;
import io.causeline.report.PeerGaps;
import io.causeline.report.PeerNews;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.LossCause;
import io.causeline.wire.Notice;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Picks from one node's batches, in their order, what the {@link PeerBook} must hear. */
public final class PeerWords {
  private String least = "";
  private long toldAt;

  /** The end of the latest word. After a pause of the agent it lies far beyond the watermark. */
  private long knownThrough;

  /**
   * Null if the batch has no news.
   *
   * @param isListed whether the book has a peer of this node
   */
  public @Nullable PeerNews take(BatchHeader batch, boolean isListed, boolean isLive) {
    String before = least;
    least = "";
    long at = Math.max(batch.since(), knownThrough);
    List<PeerNews.Change> changes = new ArrayList<>(0);
    for (Notice notice : batch.notices()) {
      if (notice instanceof Notice.Peer peer) {
        var kind = PeerNews.Kind.valueOf(peer.change().name());
        changes.add(new PeerNews.Change(peer.name(), kind, peer.at()));
      } else if (notice instanceof Notice.Loss loss && loss.scope() == Notice.Scope.PEER) {
        if (loss.cause().kind() != LossCause.Kind.PEER_LEFT_BEHIND) {
          at = Math.max(loss.from(), knownThrough);
          knownThrough = loss.to();
          least = loss.cause().peer();
        } else if (!least.isEmpty()) {
          changes.add(new PeerNews.Change(least, PeerNews.Kind.LEFT_BEHIND, at));
        }
      }
    }
    long period = isLive ? PeerBook.REPEAT_MICROS : PeerGaps.MARGIN_MICROS / 2;
    boolean isDue = (isListed || !least.isEmpty()) && Math.abs(at - toldAt) >= period;
    if (!isDue && changes.isEmpty() && least.equals(before)) {
      return null;
    }
    toldAt = at;
    return new PeerNews(batch.node(), at, least, changes);
  }
}
