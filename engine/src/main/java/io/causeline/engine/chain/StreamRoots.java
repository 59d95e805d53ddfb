package io.causeline.engine.chain;

import io.causeline.engine.host.Timing;
import io.causeline.engine.order.Graph;
import io.causeline.engine.protocol.CrossingRecord;
import io.causeline.engine.protocol.Vertex;
import io.causeline.engine.protocol.Walk;
import io.causeline.wire.Mark;
import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/**
 * Finds how late an element of a stream may have come from outside. Any message that the stream has
 * taken may have brought it, so this goes back through the latest ones and their causes.
 */
final class StreamRoots {
  /** Beyond so many messages, the next is taken for a root. */
  private static final int MESSAGES_MAX = 8;

  private static final int RECORDS_MAX = 256;

  /**
   * A record of a stream's interpreter.
   *
   * @param until the time by which that step had passed the element on
   * @param read whether the rest of the step has read a crossing, which has brought the element
   */
  record Place(long record, long until, boolean read) {}

  private final Graph graph;
  private final ChainBuilder causes;
  private final LongOpenHashSet seen = new LongOpenHashSet();
  private final PriorityQueue<Place> open =
      new PriorityQueue<>(Comparator.comparingLong(Place::until).reversed());
  private int messages;
  private long latest;

  /** {@code clock} is that of the event whose causes pass through the streams. */
  StreamRoots(Graph graph, long clock, Flow flow) {
    this.graph = graph;
    causes = new ChainBuilder(graph, clock, flow);
  }

  /** The time of the latest root behind these places, or {@code known} if that is later. */
  long latestBehind(List<Place> places, long known) {
    latest = known;
    open.addAll(places);
    while (!open.isEmpty() && open.element().until > latest) {
      Place place = open.remove();
      if (messages == MESSAGES_MAX || seen.size() == RECORDS_MAX) {
        return place.until;
      } else if (seen.add(place.record)) {
        visit(place);
      }
    }
    return latest;
  }

  private void visit(Place place) {
    long since = place.until - Timing.PROMISE;
    Vertex at = graph.find(place.record, Walk.OWN_FOR_SHOW, since);
    if (at == null) {
      latest = Math.max(latest, graph.isLost(place.record, since) ? place.until : since);
      return;
    } else if (at.type.mark() == Mark.OUTSIDE) {
      latest = place.until;
      return;
    }
    if (!place.read && (at.receivesMessage() || CrossingRecord.isRead(at.type))) {
      messages++;
      causes.addCauses(at.id);
      open.addAll(causes.takeStreams());
      latest = Math.max(latest, causes.latestRoot());
    }
    boolean read = place.read || CrossingRecord.isRead(at.type);
    if (!Stamp.isRecord(at.previous)) {
      return;
    } else if (!at.type.hidesCauses()) {
      open.add(new Place(at.previous, place.until, read));
    } else if (!read) {
      open.add(new Place(at.previous, at.clock, false));
    }
  }
}
