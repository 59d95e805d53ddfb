package io.causeline.bench.engine;

import io.causeline.rules.RuleException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** What open matches take up once the step log has moved on, and how they slow other events. */
@Command(
    name = "open-matches",
    description = "Bytes for each open match, and the cost of an event beside them.")
public final class OpenMatchesCommand implements Callable<Integer> {
  private static final int WINDOW_SECONDS = 3_600;
  private static final int UNTIL_AGED_SECONDS = 100;
  private static final int OPENED_PER_ROUND = 50_000;
  private static final int TRAFFIC_PER_ROUND = 5_000;
  private static final int TRAFFIC_ROUNDS = 300;

  /** A prime, so that stepping by it visits every shipment once, in a scattered order. */
  private static final long STRIDE = 2_147_483_647;

  @Option(names = "--open", description = "Open matches; half are step windows.")
  int open = 10_000_000;

  @Override
  public Integer call() throws RuleException {
    Releases releases = new Releases(WINDOW_SECONDS, open + 2 * TRAFFIC_ROUNDS * TRAFFIC_PER_ROUND);
    measureBytes(releases);
    traffic(releases, open);
    long before = Rig.processNanos();
    traffic(releases, open + (long) TRAFFIC_ROUNDS * TRAFFIC_PER_ROUND);
    System.out.printf(
        "ns_per_event=%d%n",
        (Rig.processNanos() - before) / (2L * TRAFFIC_ROUNDS * TRAFFIC_PER_ROUND));

    before = Rig.processNanos();
    for (long nth = 1; nth <= open; nth++) {
      releases.confirm(nth * STRIDE % open);
      if (nth % TRAFFIC_PER_ROUND == 0) {
        releases.endRound();
      }
    }
    releases.idle(2);
    System.out.printf("ns_per_old_match_closed=%d%n", (Rig.processNanos() - before) / open);
    releases.idle(WINDOW_SECONDS + UNTIL_AGED_SECONDS);
    return releases.rig.checkAnswers() ? 0 : 1;
  }

  private void measureBytes(Releases releases) {
    Rig rig = releases.rig;
    long emptyHeap = Rig.liveHeap();
    for (int shipment = 0; shipment < open; shipment++) {
      releases.release(shipment);
      if ((shipment + 1) % OPENED_PER_ROUND == 0) {
        releases.endRound();
      }
    }
    releases.idle(2);
    // Nothing has aged yet, so whatever state is added from here on is for chains.
    double matches = (double) rig.reservedBytes / open;
    long before = Rig.processNanos();
    releases.idle(UNTIL_AGED_SECONDS);
    long ageing = (Rig.processNanos() - before) / open;
    double heap = (double) (Rig.liveHeap() - emptyHeap) / open;
    double state = (double) rig.reservedBytes / open;
    System.out.printf(
        "open=%d bytes_each=%.0f heap=%.0f state=%.0f chain_bytes_each=%.0f ns_per_chain_kept=%d%n",
        rig.openMatches(), heap + matches, heap, matches, state - matches, ageing);
  }

  /** Shipments that are confirmed a second after their release. */
  private static void traffic(Releases releases, long first) {
    for (int round = 0; round < TRAFFIC_ROUNDS + Releases.ROUNDS_PER_SECOND; round++) {
      for (int nth = 0; nth < TRAFFIC_PER_ROUND; nth++) {
        long shipment = first + (long) round * TRAFFIC_PER_ROUND + nth;
        if (round < TRAFFIC_ROUNDS) {
          releases.release(shipment);
        }
        if (round >= Releases.ROUNDS_PER_SECOND) {
          releases.confirm(shipment - (long) Releases.ROUNDS_PER_SECOND * TRAFFIC_PER_ROUND);
        }
      }
      releases.endRound();
    }
  }
}
