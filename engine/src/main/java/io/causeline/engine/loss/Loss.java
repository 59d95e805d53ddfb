package io.causeline.engine.loss;

import io.causeline.engine.protocol.Announcement;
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

  /** The losses that a slice's announcement tells of. Most announcements tell of none. */
  public static List<Loss> of(Announcement announcement) {
    long from = announcement.from();
    long to = announcement.to();
    return switch (announcement.kind()) {
      case MISSING_PIECES, LOST_EVENTS -> List.of(ofNode(Hidden.EVENTS, announcement));
      case UNMONITORED_PEER ->
          List.of(new Loss(Hidden.EVENTS, PEER, "", from, to, announcement.cause()));
      case LOST_STEPS -> List.of(ofNode(Hidden.STEPS, announcement));
      case LOST_OWED ->
          announcement.number() == 0
              ? List.of(ofNode(Hidden.OWED, announcement), ofNode(Hidden.OWED_STEPS, announcement))
              : List.of(
                  ofNode(
                      announcement.number() == 1 ? Hidden.OWED : Hidden.OWED_RECEIVES,
                      announcement));
      case UNKNOWN_CAUSE -> List.of(of(Hidden.CAUSES, from, to));
      case HIDDEN_HAND_OFF ->
          List.of(of(announcement.node() == 0 ? Hidden.ENTITY_IDS : Hidden.STOPS, from, to));
      case STEPS_WITHOUT_ID ->
          List.of(ofSubject(Hidden.STEP_IDS, announcement.subject(), from, to));
      default -> List.of();
    };
  }

  static Loss of(Hidden hides, long from, long to) {
    return ofSubject(hides, "", from, to);
  }

  private static Loss ofNode(Hidden hides, Announcement announcement) {
    return new Loss(
        hides,
        announcement.node(),
        "",
        announcement.from(),
        announcement.to(),
        announcement.cause());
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
