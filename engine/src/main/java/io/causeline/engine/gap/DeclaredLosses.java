package io.causeline.engine.gap;

import io.causeline.report.Gap;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Joins the losses that nodes declare, batch after batch, into incidents. An incident's gap is open
 * until a second has been read in which no node declared it.
 *
 * <p>The engine that opened a gap may be gone by then. So the gap's id holds its reason's hash and
 * its first second, and any engine can go on with it or close it.
 */
final class DeclaredLosses {
  private static final long SECOND = 1_000_000;

  /** The ledger shows a new gap within this time, or something is wrong. */
  private static final long STORED_WITHIN_MICROS = 3 * SECOND;

  /** A returning node's backlog may still add to an incident that ended this long ago. */
  private static final long REMEMBERED_MICROS = 600 * SECOND;

  private final LongSupplier reached;
  private final Map<Reason, Incident> byReason = new LinkedHashMap<>();
  private final List<Incident> replaced = new ArrayList<>();
  private final Set<String> closedForOthers = new HashSet<>();

  /** Null for an engine that has no ledger. */
  private @Nullable Set<String> storedOpen;

  /** Takes a gap. {@code to} is {@code Long.MAX_VALUE} while it is open. */
  interface Statement {
    void of(int node, String id, long from, long to, Reason reason, @Nullable List<String> nodes);
  }

  private final class Incident {
    final int node;
    final String id;
    final Reason reason;
    final @Nullable List<String> nodes;
    long openedAt;
    long from;
    long to;
    boolean ended;
    boolean changed;

    /** The ledger does not have it as open, so it is stated as a closed gap that grows. */
    boolean closedEarly;

    Incident(int node, Reason reason, @Nullable List<String> nodes, long from) {
      this.node = node;
      this.id = idOf(reason, from);
      this.reason = reason;
      this.nodes = nodes;
      this.from = from;
      openedAt = Math.max(from, reached.getAsLong());
    }
  }

  DeclaredLosses(LongSupplier reached) {
    this.reached = reached;
  }

  void stored(Set<String> openLosses) {
    storedOpen = openLosses;
    closedForOthers.retainAll(openLosses);
  }

  void add(int node, Reason reason, @Nullable List<String> nodes, long from, long to) {
    Incident incident = byReason.get(reason);
    if (incident == null
        || from > incident.to + SECOND
        || (incident.ended && (!isPast(to) || to < incident.from - SECOND))) {
      Incident before = incident;
      incident = new Incident(node, reason, nodes, from);
      byReason.put(reason, incident);
      if (before != null) {
        replaced.add(before);
        // A gap that has been closed cannot open again.
        incident.closedEarly = before.id.equals(incident.id);
      }
    }
    incident.from = Math.min(incident.from, from);
    incident.to = Math.max(incident.to, to);
    incident.changed = true;
  }

  /** When the loss with this reason was last declared, or null if that is not remembered. */
  @Nullable Long lastDeclared(Reason reason) {
    Incident incident = byReason.get(reason);
    return incident == null ? null : incident.to;
  }

  boolean covers(Reason reason, long from, long to) {
    Incident incident = byReason.get(reason);
    return incident != null && incident.from <= from && to <= incident.to;
  }

  /** With no rule for a node's service there is no gap, and so none for the ledger to have. */
  void state(Statement gap, BiPredicate<Integer, @Nullable List<String>> concernsRule) {
    replaced.stream()
        .filter(old -> old.changed || !old.ended)
        .forEach(old -> gap.of(old.node, old.id, old.from, old.to, old.reason, old.nodes));
    replaced.clear();
    for (Incident incident : byReason.values()) {
      if (incident.changed || !incident.ended) {
        incident.changed = false;
        incident.openedAt =
            concernsRule.test(incident.node, incident.nodes)
                ? incident.openedAt
                : reached.getAsLong();
        incident.ended = isPast(incident.to);
        incident.closedEarly |=
            storedOpen != null
                && !storedOpen.contains(incident.id)
                && reached.getAsLong() > incident.openedAt + STORED_WITHIN_MICROS;
        long to =
            incident.ended
                ? incident.to
                : incident.closedEarly ? NodeGaps.roundUp(incident.to) : Long.MAX_VALUE;
        gap.of(incident.node, incident.id, incident.from, to, incident.reason, incident.nodes);
      }
    }
    byReason.values().removeIf(incident -> isPast(incident.to + REMEMBERED_MICROS));
  }

  /** The ledger's open gaps whose loss no node declares any more, each once. */
  List<String> takeAbandoned() {
    List<String> abandoned = new ArrayList<>();
    for (String id : storedOpen == null ? Set.<String>of() : storedOpen) {
      boolean known =
          byReason.values().stream()
              .anyMatch(
                  incident ->
                      incident.id.equals(id) || (!incident.ended && sameReason(incident.id, id)));
      if (!known && isPast((secondOf(id) + 1) * SECOND) && closedForOthers.add(id)) {
        abandoned.add(id);
      }
    }
    return abandoned;
  }

  private boolean isPast(long time) {
    return reached.getAsLong() > time + SECOND;
  }

  /** The id of an incident that begins at this time. */
  static String firstId(Reason reason, long from) {
    return Gap.DECLARED_LOSS + Ids.of(reason.text()) + "-" + from / SECOND;
  }

  private String idOf(Reason reason, long from) {
    String own = firstId(reason, from);
    Incident before = byReason.get(reason);
    // Only an engine that has not seen this loss end can be in the middle of the ledger's.
    return storedOpen == null || before != null
        ? own
        : storedOpen.stream()
            .filter(
                id ->
                    sameReason(id, own)
                        && secondOf(id) <= secondOf(own)
                        && !closedForOthers.contains(id))
            .sorted()
            .findFirst()
            .orElse(own);
  }

  private static boolean sameReason(String id, String other) {
    return id.regionMatches(0, other, 0, id.lastIndexOf('-'));
  }

  private static long secondOf(String id) {
    return Long.parseLong(id.substring(id.lastIndexOf('-') + 1));
  }
}
