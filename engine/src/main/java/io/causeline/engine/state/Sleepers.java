package io.causeline.engine.state;

import io.causeline.engine.protocol.Outline;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongCollection;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.LongUnaryOperator;

/**
 * The keys whose triggers wait in a busy actor's mailbox. Its steps for older messages wake none of
 * them, so a mailbox costs the same however long it is. See journal/decisions/sleeping-triggers.md.
 */
public final class Sleepers {
  private record Sleeper(long from, long key) {}

  /** Those of one fingerprint, the earliest first. */
  private static final class Mailbox {
    final PriorityQueue<Sleeper> sleepers =
        new PriorityQueue<>(1, Comparator.comparingLong(Sleeper::from));

    /** By then each has been visited anyway. */
    long dueBy;
  }

  private final Int2ObjectMap<Mailbox> byFingerprint = new Int2ObjectOpenHashMap<>();

  /** Until {@code due}, any step wakes the key that may have heard of the time {@code from}. */
  public void add(long address, long from, long key, long due) {
    Mailbox mailbox =
        byFingerprint.computeIfAbsent(Outline.fingerprint(address), unused -> new Mailbox());
    mailbox.sleepers.add(new Sleeper(from, key));
    mailbox.dueBy = Math.max(mailbox.dueBy, due);
  }

  public boolean isEmpty() {
    return byFingerprint.isEmpty();
  }

  /** Moves the keys that one slice's steps wake to a list. A clock may fall by the skew. */
  public void wake(SteppedActors actors, LongUnaryOperator skewSince, LongCollection woken) {
    for (Int2ObjectMap.Entry<Mailbox> entry : byFingerprint.int2ObjectEntrySet()) {
      int fingerprint = entry.getIntKey();
      PriorityQueue<Sleeper> sleepers = entry.getValue().sleepers;
      if (!sleepers.isEmpty() && actors.mayHave(fingerprint) && actors.stepsOf(fingerprint) > 0) {
        long news = actors.newsOf(fingerprint);
        long skew = skewSince.applyAsLong(sleepers.element().from);
        while (!sleepers.isEmpty() && sleepers.element().from - skew <= news) {
          woken.add(sleepers.remove().key);
        }
      }
    }
  }

  public void wakeAll(LongCollection woken) {
    byFingerprint.values().forEach(it -> it.sleepers.forEach(sleeper -> woken.add(sleeper.key)));
    byFingerprint.clear();
  }

  /** Forgets the actors for which nobody sleeps after this time. */
  public void tidy(long time) {
    byFingerprint.values().removeIf(it -> it.sleepers.isEmpty() || it.dueBy < time);
  }
}
