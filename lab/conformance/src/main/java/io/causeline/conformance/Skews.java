package io.causeline.conformance;

import io.causeline.conformance.Recording.Entry;
import io.causeline.wire.Stamp;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;

/** Makes the nodes' clocks wrong, and knows what errors their batches must state. */
final class Skews {
  private static final int ERROR_MAX = 400_000;

  final int worst;
  private final Recording recording;
  private final int[] errors;
  private final IdentityHashMap<Entry, Long> trueClocks = new IdentityHashMap<>();

  Skews(Recording recording, int common, long seed) {
    this.recording = recording;
    errors = new int[recording.nodes.size()];
    var dice = new Dice(seed, "clocks");
    Arrays.setAll(
        errors,
        node ->
            Twist.hasUnequalClocks(seed)
                ? Math.min(ERROR_MAX, common * dice.pick(0, 0, 1, 10, 40, 150) / 10)
                : common);
    worst = Arrays.stream(errors).max().orElseThrow();
  }

  /** The clock is hybrid: never behind the actor's last record or the message's stamp. */
  void apply(Dice dice) {
    record Timed(Entry entry, long trueClock, long skew) {}
    List<Timed> all = new ArrayList<>();
    for (int node = 0; node < errors.length; node++) {
      long error = errors[node];
      long skew = dice.percent(50) ? dice.pick(-1, 1) * error : dice.between(-error, error);
      recording.nodes.get(node).forEach(entry -> all.add(new Timed(entry, entry.clock, skew)));
    }

    all.sort(Comparator.comparingLong(Timed::trueClock));
    for (Timed timed : all) {
      Entry entry = timed.entry;
      trueClocks.put(entry, timed.trueClock);
      entry.clock += timed.skew;
      for (long earlier : new long[] {entry.previous, entry.cause}) {
        if (Stamp.isRecord(earlier)) {
          entry.clock = Math.max(entry.clock, recording.entry(earlier).clock);
        }
      }
    }
  }

  int errorOf(int node) {
    return errors[node - 1];
  }

  /** It is more than its node's if a stamp has pushed its clock. */
  int errorOf(Entry entry) {
    return (int) Math.abs(entry.clock - trueClocks.getOrDefault(entry, entry.clock));
  }
}
