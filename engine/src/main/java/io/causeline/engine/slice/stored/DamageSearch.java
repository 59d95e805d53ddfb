package io.causeline.engine.slice.stored;

import io.causeline.engine.archive.Archive;
import io.causeline.engine.archive.Proofreading;
import io.causeline.engine.host.Situation;
import io.causeline.engine.host.Timing;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the whole archive slowly, after a start and then every few hours. Most slices are never
 * asked for, so their damage would otherwise show only once the other copies are gone too.
 */
final class DamageSearch {
  private static final long EVERY_MICROS = TimeUnit.HOURS.toMicros(6);
  private static final int BYTES_PER_MICRO = 10;

  /** A small read costs a disk about as much as one of this size. */
  private static final int STEP_BYTES_MIN = 16 << 10;

  private final Archive archive;
  private final Consumer<String> warn;
  private @Nullable Proofreading reading;
  private long beganAt;

  /** The time up to which its allowance of bytes is used. */
  private long spentThrough;

  private boolean hasWarned;

  DamageSearch(Archive archive, Consumer<String> warn) {
    this.archive = archive;
    this.warn = warn;
  }

  void tick(Situation situation) {
    long now = situation.now();
    if (reading == null || (reading.isDone() && now - beganAt >= EVERY_MICROS)) {
      WholeSlices slices = new WholeSlices();
      reading =
          archive.proofread(
              slice ->
                  slices.read(archive, slice).orElse(List.of()).stream()
                      .mapToLong(batch -> batch.length)
                      .sum());
      beganAt = now;
      hasWarned = false;
    }
    if (now - Collections.min(situation.checkedThrough()) > Timing.AGENT_RESENDS) {
      return;
    }
    long before = archive.damageFound();
    spentThrough = Math.max(spentThrough, now - Timing.QUICK_RETRY);
    while (!reading.isDone() && spentThrough < now) {
      spentThrough += Math.max(STEP_BYTES_MIN, reading.step()) / BYTES_PER_MICRO;
    }
    if (archive.damageFound() > before && !hasWarned) {
      hasWarned = true;
      warn.accept("some old slices on this disk are damaged; they are fetched again");
    }
  }
}
