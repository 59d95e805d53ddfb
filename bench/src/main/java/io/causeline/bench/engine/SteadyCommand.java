package io.causeline.bench.engine;

import io.causeline.rules.RuleException;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Memory under an unchanging load, in simulated time. No key or truck is ever used twice. */
@Command(name = "steady", description = "The engine's memory, minute by minute, at a steady load.")
public final class SteadyCommand implements Callable<Integer> {
  private static final int PER_ROUND = 2_000;
  private static final int ROUNDS_PER_MINUTE = 60 * Releases.ROUNDS_PER_SECOND;
  private static final int QUICK_ROUNDS = 5 * Releases.ROUNDS_PER_SECOND;

  /** A fifth of the matches stay open for this long, and so outlast the slices in memory. */
  private static final int SLOW_ROUNDS = 150 * Releases.ROUNDS_PER_SECOND;

  private static final int WINDOW_SECONDS = 180;

  @Option(names = "--minutes", description = "Simulated minutes.")
  int minutes = 30;

  @Override
  public Integer call() throws IOException, RuleException {
    Releases releases = new Releases(WINDOW_SECONDS, (SLOW_ROUNDS + 1) * PER_ROUND);
    Rig rig = releases.rig;
    int rounds = minutes * ROUNDS_PER_MINUTE;
    for (int round = 0; round < rounds + SLOW_ROUNDS; round++) {
      for (int nth = 0; nth < PER_ROUND; nth++) {
        if (round < rounds) {
          releases.release((long) round * PER_ROUND + nth);
        }
        int releasedIn = round - (nth % 5 == 0 ? SLOW_ROUNDS : QUICK_ROUNDS);
        if (releasedIn >= 0 && releasedIn < rounds) {
          releases.confirm((long) releasedIn * PER_ROUND + nth);
        }
      }
      releases.endRound();
      if (round < rounds && (round + 1) % ROUNDS_PER_MINUTE == 0) {
        System.out.printf(
            "minute=%d open=%d heap_mb=%d state_mb=%d reserved_mb=%d engine_ms=%d%n",
            (round + 1) / ROUNDS_PER_MINUTE,
            rig.openMatches(),
            Rig.liveHeap() >> 20,
            rig.engine.stateBytes() >> 20,
            rig.reservedBytes >> 20,
            rig.engineNanos / 1_000_000);
        rig.engineNanos = 0;
      }
    }
    releases.idle(WINDOW_SECONDS);
    return rig.checkAnswers() ? 0 : 1;
  }
}
