package io.causeline.engine.judge;

import io.causeline.engine.host.Situation;
import io.causeline.engine.host.Timing;
import io.causeline.engine.plan.Check;
import io.causeline.engine.plan.Plan;
import io.causeline.engine.plan.Slot;
import io.causeline.engine.protocol.Letters;
import io.causeline.engine.protocol.Messages;
import io.causeline.engine.protocol.WitnessHints;
import io.causeline.engine.protocol.WitnessHints.Carrier;
import io.causeline.wire.Slices;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Counts the orders that only a question showed, and turns frequent ones into {@link WitnessHints}.
 * A key owner's threads share it. See journal/decisions/witnesses-on-demand.md.
 */
public final class WitnessMisses {
  /** One question costs about as much as further witnesses add to so many visits. */
  private static final int VISITS_PER_MISS = 200;

  /** One stall gives many misses at once, so they are set against this much of the work. */
  private static final int SECONDS_COMPARED = 3;

  /** A cold start or an overload causes misses too, so a hint lasts longer only if it is missed. */
  private static final long HINT_MICROS_MIN = Timing.PROMISE;

  private static final long HINT_MICROS_MAX = 64 * HINT_MICROS_MIN;

  private final class Misses {
    private long count;
    private long sinceVisit;
    private long hintMicros = HINT_MICROS_MIN;

    /** When they were last frequent, or 0. */
    long frequentAt;

    void add(long now) {
      long most = Math.max(tolerated, SECONDS_COMPARED * visitsInLastSecond / VISITS_PER_MISS);
      if (visits - sinceVisit > most * VISITS_PER_MISS) {
        sinceVisit = visits;
        count = 0;
      }
      if (++count <= most) {
        return;
      }
      if (frequentAt != 0 && !wereLatelyFrequent(now)) {
        boolean isMissed = now - frequentAt < hintMicros + HINT_MICROS_MIN;
        hintMicros = isMissed ? Math.min(HINT_MICROS_MAX, 8 * hintMicros) : HINT_MICROS_MIN;
      }
      frequentAt = Math.max(frequentAt, now);
    }

    boolean wereLatelyFrequent(long now) {
      return frequentAt != 0 && now - frequentAt < hintMicros;
    }
  }

  private final int tolerated;

  /** By the check's index. */
  private final Map<Integer, Misses> paths = new HashMap<>();

  /** These stay in force, since a lack of them shows only when the later events come. */
  private final Map<Carrier, Misses> carriers = new LinkedHashMap<>();

  private long visits;
  private long visitsBeforeThisSecond;
  private long visitsInLastSecond;
  private WitnessHints sent = WitnessHints.NONE;
  private long sentAt;
  private long reviewedIn;

  WitnessMisses(int tolerated) {
    this.tolerated = tolerated;
  }

  synchronized void addVisits(int more) {
    visits += more;
  }

  synchronized void missedPath(Check check, long now) {
    paths.computeIfAbsent(check.index, unused -> new Misses()).add(now);
  }

  synchronized void missedCarrier(Slot slot, String kind, long now) {
    carriers.computeIfAbsent(new Carrier(slot.name, kind), unused -> new Misses()).add(now);
  }

  synchronized boolean needsLongPaths(Check check, long now) {
    Misses misses = paths.get(check.index);
    return misses != null && misses.wereLatelyFrequent(now);
  }

  /** Tells every slice owner its hints, if there is a new one or they are due to be repeated. */
  public synchronized void send(Plan plan, Situation situation, Letters toSlices) {
    long now = situation.now();
    if (Slices.of(now) == reviewedIn) {
      return;
    }
    if (now / Timing.RETRY != Slices.firstMicro(reviewedIn) / Timing.RETRY) {
      visitsInLastSecond = visits - visitsBeforeThisSecond;
      visitsBeforeThisSecond = visits;
    }
    reviewedIn = Slices.of(now);
    carriers.keySet().removeIf(carrier -> isRetired(plan, carrier.slot()));
    List<Carrier> frequent =
        carriers.entrySet().stream()
            .filter(entry -> entry.getValue().frequentAt != 0)
            .map(Map.Entry::getKey)
            .toList();
    var hints =
        new WitnessHints(
            paths.values().stream().anyMatch(it -> it.wereLatelyFrequent(now)), frequent);
    if (!hints.equals(sent) || (!hints.equals(WitnessHints.NONE) && now - sentAt >= Timing.RETRY)) {
      sent = hints;
      sentAt = now;
      for (String monitor : situation.owners().live()) {
        hints.write(toSlices.begin(monitor, Messages.Part.WITNESS_HINTS));
      }
    }
  }

  private static boolean isRetired(Plan plan, String name) {
    Slot slot = plan.named(name);
    return slot == null || slot.retired;
  }
}
