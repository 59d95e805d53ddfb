package io.causeline.engine.loss;

import io.causeline.engine.protocol.Remark;
import io.causeline.wire.LossCause;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A time in which something may be missing.
 *
 * @param node the one whose events or steps are hidden; other losses are any node's
 * @param subject as {@link Hidden} says; otherwise empty
 * @param cause null unless it is a loss of records. Of several that have run together, the latest
 */
public record Loss(
    Hidden hides, int node, String subject, long from, long to, @Nullable LossCause cause) {
  /** In place of a node: some peer that has no agent. */
  public static final int PEER = 0;

  /** The losses that a slice's remark tells of. Most remarks tell of none. */
  public static List<Loss> of(Remark remark) {
    long from = remark.from();
    long to = remark.to();
    return switch (remark.kind()) {
      case MISSING_PIECES, LOST_EVENTS -> List.of(ofNode(Hidden.EVENTS, remark));
      case UNMONITORED_PEER -> List.of(new Loss(Hidden.EVENTS, PEER, "", from, to, remark.cause()));
      case LOST_STEPS -> List.of(ofNode(Hidden.STEPS, remark));
      case LOST_OWED ->
          remark.number() == 0
              ? List.of(ofNode(Hidden.OWED, remark), ofNode(Hidden.OWED_STEPS, remark))
              : List.of(ofNode(remark.number() == 1 ? Hidden.OWED : Hidden.OWED_RECEIVES, remark));
      case UNKNOWN_CAUSE -> List.of(of(Hidden.CAUSES, from, to));
      case HIDDEN_HAND_OFF ->
          List.of(of(remark.node() == 0 ? Hidden.ENTITY_IDS : Hidden.STOPS, from, to));
      case STEPS_WITHOUT_ID -> List.of(ofSubject(Hidden.STEP_IDS, remark.subject(), from, to));
      default -> List.of();
    };
  }

  static Loss of(Hidden hides, long from, long to) {
    return ofSubject(hides, "", from, to);
  }

  private static Loss ofNode(Hidden hides, Remark remark) {
    return new Loss(hides, remark.node(), "", remark.from(), remark.to(), remark.cause());
  }

  static Loss ofSubject(Hidden hides, String subject, long from, long to) {
    return new Loss(hides, NodeLosses.ANY, subject, from, to, null);
  }

  public boolean isOfKnownNode() {
    return node != PEER && node != NodeLosses.ANY;
  }

  Loss widenedBy(long skew) {
    long end = Math.min(to, Long.MAX_VALUE - skew) + skew;
    return new Loss(hides, node, subject, Math.max(0, from - skew), end, cause);
  }
}
