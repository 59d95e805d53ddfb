package io.causeline.engine.loss;

import io.causeline.engine.host.EngineConfig;
import io.causeline.engine.host.HeapPool;
import io.causeline.engine.protocol.Announcement;
import io.causeline.engine.protocol.Fingerprints;
import io.causeline.engine.protocol.Outline;
import io.causeline.engine.protocol.Recovered;
import io.causeline.engine.protocol.Span;
import io.causeline.wire.JournalAge;
import io.causeline.wire.Slices;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * The states that monitored actors have reached lately, for all of one monitor's partitions. If a
 * recovered state was written in that time and is not here, something unmonitored may have written
 * it. That holds near a loss too, since nothing tells a write whose record was lost from another's.
 */
public final class RecentStates {
  private static final int GENERATIONS = 4;
  private static final int BYTES_PER_STATE = 8;

  /** A recovery may lie this many slices before the write that it read, by the clocks' error. */
  private static final int SLICES_OF_SKEW = 20;

  private static final class Generation {
    final IntSet fingerprints = new IntOpenHashSet();
    long through;
  }

  /**
   * What a slice's recoveries show.
   *
   * @param unmonitored the times until which an unmonitored writer was at work
   * @param likely the same unless a timestamp is far off, which the forgotten may yet show
   * @param forgotten those that a monitored actor may have written by {@code forgottenThrough}
   */
  public record Finding(
      UnmonitoredWrites unmonitored,
      UnmonitoredWrites likely,
      List<Recovered> forgotten,
      long forgottenThrough) {}

  private final long generationMax;
  private final Deque<Generation> generations = new ArrayDeque<>();
  private final UnseenSlices unseen = new UnseenSlices();
  private final FingerprintLog log;

  /** What late passes have added to slices that it had seen, and may have lent. */
  private final List<Fingerprints> readLate = new ArrayList<>();

  private long lentThrough = -1;

  /** There was no room for some states that were reached up to this time. 0 while there is. */
  private long droppedThrough;

  public RecentStates(EngineConfig config) {
    generationMax = Math.max(1, config.sliceBytes / 32 / GENERATIONS / BYTES_PER_STATE);
    config
        .heap
        .share(HeapPool.Use.RECENT_WRITES, config.sliceBytes / 32)
        .hold(config.sliceBytes / 32);
    // What a monitor borrows must not push out what it has seen since.
    log = new FingerprintLog(generationMax * GENERATIONS / 2);
  }

  /**
   * Takes a slice, which it may have had before.
   *
   * @param firstJoin no record is earlier
   */
  public Finding take(Outline outline, long firstJoin) {
    long slice = outline.extent().slice();
    boolean isNew =
        unseen.see(
            new Span(slice, outline.extent().lastSlice()),
            outline.extent().whole(),
            Slices.of(firstJoin),
            Slices.of(outline.retentionMicros()));
    List<Recovered> recovered = new ArrayList<>();
    for (Announcement announcement : outline.announcements()) {
      if (announcement.kind() == Announcement.Kind.STATES_REACHED) {
        add(slice, announcement, isNew);
      } else if (announcement.kind() == Announcement.Kind.STATES_RECOVERED) {
        recovered.addAll(Recovered.in(announcement));
      }
    }
    return explain(slice, recovered);
  }

  /** Call it when the monitor takes a partition and has no other. */
  public void resume() {
    unseen.resume();
  }

  /** The slices whose states it could use and has not seen, the latest first. */
  public List<Span> wanted() {
    return unseen.after(Slices.of(droppedThrough));
  }

  /** The latest of what another monitor wants, or nothing if it has none of that. */
  public List<Fingerprints> lend(List<Span> wanted) {
    long first = Math.max(log.firstSlice, Slices.of(droppedThrough) + 1);
    for (Span span : wanted) {
      Span seen = unseen.lastSeenOf(Math.max(first, span.first()), span.last());
      if (seen != null) {
        lentThrough = Math.max(lentThrough, seen.last());
        return log.latestOf(seen);
      }
    }
    return List.of();
  }

  /** Returns whether it lacked any of them. */
  public boolean borrow(List<Fingerprints> lent) {
    boolean any = false;
    for (Fingerprints part : lent) {
      if (unseen.fill(part.slices())) {
        any = true;
        add(part.slices().first(), part.fingerprints(), Slices.lastMicro(part.slices().last()));
      }
    }
    return any;
  }

  /** What its borrowers lack, since a late pass has read it after the loan. */
  public List<Fingerprints> takeAdditions() {
    List<Fingerprints> all = List.copyOf(readLate);
    readLate.clear();
    return all;
  }

  /** Takes a lender's additions. They are not all of their slices, so those stay as seen or not. */
  public void addToLoan(List<Fingerprints> additions) {
    for (Fingerprints part : additions) {
      IntList lacked = new IntArrayList(part.fingerprints());
      lacked.removeIf(this::hasFingerprint);
      add(part.slices().first(), lacked, Slices.lastMicro(part.slices().last()));
    }
  }

  private void add(long slice, Announcement reached, boolean isNew) {
    IntList fingerprints = new IntArrayList();
    for (int at = 0; at < reached.key().size(); at++) {
      long state = reached.numberAt(at);
      // An older generation may have the same fingerprint for another state, and is dropped sooner.
      if (isNew || !has(state)) {
        fingerprints.add(fingerprintOf(state));
      }
    }
    long through = Math.max(reached.to(), Slices.firstMicro(slice));
    add(slice, fingerprints, through);
    if (reached.number() > reached.key().size()) {
      droppedThrough = Math.max(droppedThrough, through);
    }
  }

  private void add(long slice, IntList fingerprints, long through) {
    for (int at = 0; at < fingerprints.size(); at++) {
      Generation newest = withRoom();
      newest.fingerprints.add(fingerprints.getInt(at));
      newest.through = Math.max(newest.through, through);
    }
    log.add(slice, fingerprints);
    if (slice <= lentThrough && !fingerprints.isEmpty()) {
      readLate.add(
          new Fingerprints(new Span(slice, Math.max(slice, Slices.of(through))), fingerprints));
    }
  }

  private Generation withRoom() {
    if (generations.isEmpty() || generations.getLast().fingerprints.size() >= generationMax) {
      generations.addLast(new Generation());
    }
    if (generations.size() > GENERATIONS) {
      droppedThrough = Math.max(droppedThrough, generations.removeFirst().through);
    }
    return generations.getLast();
  }

  private boolean has(long state) {
    return hasFingerprint(fingerprintOf(state));
  }

  private boolean hasFingerprint(int fingerprint) {
    for (Generation generation : generations) {
      if (generation.fingerprints.contains(fingerprint)) {
        return true;
      }
    }
    return false;
  }

  /** The low bits are the fingerprint of {@link JournalUse}. */
  private static int fingerprintOf(long state) {
    return (int) (state >>> Integer.SIZE);
  }

  /** What these recoveries of a slice show, by all that it knows now. */
  public Finding explain(long slice, List<Recovered> recovered) {
    Span hole = unseen.lastBy(slice + SLICES_OF_SKEW);
    long unseenThrough = hole == null ? 0 : Slices.lastMicro(hole.last() + 1);
    long lacksThrough = Math.max(droppedThrough, unseenThrough);
    var shown = new UnmonitoredWrites();
    var likely = new UnmonitoredWrites();
    List<Recovered> forgotten = new ArrayList<>();
    for (Recovered recovery : recovered) {
      if (has(recovery.state())) {
        continue;
      }
      if (lacksThrough == 0 || lacksThrough < recovery.writtenSince()) {
        shown.add(recovery.node(), recovery.writtenBy());
      } else {
        forgotten.add(recovery);
        // Only a fault leaves slices unseen, so wrong wall clocks give a healthy run no gap.
        if (droppedThrough < recovery.writtenSince()
            && unseenThrough < JournalAge.likelyWrittenSince(recovery.writtenSince())) {
          likely.add(recovery.node(), recovery.writtenBy());
        }
      }
    }
    return new Finding(shown, likely, forgotten, lacksThrough);
  }
}
