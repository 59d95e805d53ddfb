package io.causeline.bench.engine;

import io.causeline.rules.RuleException;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** What open matches take up once their slices have left memory, and how they slow other events. */
@Command(
    name = "open-matches",
    description = "Bytes for each open match, and the cost of an event beside them.")
public final class OpenMatchesCommand implements Callable<Integer> {
  private static final int WINDOW_SECONDS = 3_600;
  private static final int UNTIL_OLD_SECONDS = 150;
  private static final int OPENED_PER_ROUND = 50_000;
  private static final int TRAFFIC_PER_ROUND = 5_000;
  private static final int TRAFFIC_ROUNDS = 300;

  /** A prime, so that stepping by it visits every shipment once, in a scattered order. */
  private static final long STRIDE = 2_147_483_647;

  @Option(names = "--open", description = "Open matches; half are step windows.")
  int open = 10_000_000;

  @Override
  public Integer call() throws IOException, RuleException {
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
    releases.idle(WINDOW_SECONDS + UNTIL_OLD_SECONDS);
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
    releases.idle(UNTIL_OLD_SECONDS);

    double heap = (double) (Rig.liveHeap() - emptyHeap) / open;
    double state = (double) rig.reservedBytes / open;
    System.out.printf(
        "open=%d bytes_each=%.0f heap=%.0f state=%.0f %n",
        rig.openMatches(), heap + state, heap, state);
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
