package io.causeline.monitor.runaway;

import static java.util.stream.Collectors.toUnmodifiableSet;

import io.causeline.engine.host.Timing;
import io.causeline.monitor.peer.Counters;
import io.causeline.monitor.peer.Surroundings;
import io.causeline.monitor.peer.Topic;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.Slices;
import io.causeline.wire.WireException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * All monitors' {@link Warnings}, and what follows from them. Each monitor stores all that it has
 * heard and repeats it, so a warning outlives the process that gave it. Any thread may call it.
 */
public final class Runaways {
  /** A story reads other records as time passes, so it is refused only for this long. */
  public static final long STORY_REFUSED_MINUTES = 60;

  /** So many of five monitors may fail. */
  static final int STOPS_MAX = 2;

  private static final int PROCESSES_MAX = 128;
  private static final int FAILURES_MAX = 64;
  private static final Comparator<Warnings> NEWEST_FIRST =
      Comparator.comparingLong(Warnings::changedAt).thenComparingLong(Warnings::process).reversed();

  private final Surroundings around;
  private final WarningStore store;
  private final long process = ThreadLocalRandom.current().nextLong();

  /** What a monitor's process last said of itself, and when. Nobody stores or repeats it. */
  private record Word(long process, List<Work> slow, long at) {}

  private final Map<String, Word> words = new ConcurrentHashMap<>();
  private final List<Work> ownSlow = new ArrayList<>();

  private Warnings own;
  private long toldAt;
  private boolean isLeaving;
  private volatile List<Warnings> all = List.of();
  private volatile Set<Long> subjects = Set.of();

  public Runaways(Surroundings around, WarningStore store) {
    this.around = around;
    this.store = store;
    own = new Warnings(process, around.peers().self(), 0, List.of(), List.of());

    toldAt = around.monotonic().getAsLong();
    byte[] stored = store.load();
    try {
      merge(stored.length == 0 ? List.of() : new ByteReader(stored).list(Warnings::read));
    } catch (WireException damaged) {
      around.counters().warn(Counters.Count.DISK_ERRORS, "the stored warnings are damaged");
    }
  }

  /** Takes a message of {@link Topic#WARNINGS}. */
  public synchronized void received(String peer, byte[] body) {
    ByteReader in = new ByteReader(body);
    words.put(peer, new Word(in.int64(), in.list(Work::read), around.monotonic().getAsLong()));
    if (merge(in.list(Warnings::read))) {
      store.save(withAll(new ByteWriter()));
    }
  }

  /** Call it often. It repeats the warnings for monitors that have missed or lost them. */
  public synchronized void tick() {
    if (!(all.isEmpty() && ownSlow.isEmpty())
        && around.monotonic().getAsLong() - toldAt >= Timing.RETRY) {
      tell();
    }
  }

  /** How many more monitors a story may put at risk. At 0 it is refused. */
  public long monitorsToRisk(long subject) {
    return Math.max(0, STOPS_MAX - ofStory(subject).filter(this::isGone).count());
  }

  /** Whether another monitor warns of a story, and may turn out to have just died. */
  public boolean isStoryInDoubt(long subject) {
    return ofStory(subject).anyMatch(it -> it.process() != process && !isGone(it));
  }

  boolean suspects(long subject) {
    Set<Long> known = subjects;
    return !known.isEmpty() && known.contains(subject);
  }

  /** How often such work has failed, or fills the heap of another process, or holds one up. */
  long stops(Predicate<Work> such) {
    Set<Long> others = new HashSet<>();
    all.stream()
        .filter(it -> it.process() != process && it.running().stream().anyMatch(such))
        .forEach(it -> others.add(it.process()));
    slowOfLivePeers()
        .map(Map.Entry::getValue)
        .filter(it -> it.slow.stream().anyMatch(such))
        .forEach(it -> others.add(it.process));
    return others.size() + all.stream().flatMap(it -> it.failed().stream()).filter(such).count();
  }

  /** Whether another monitor may be about to halt for a stall, and has the first turn. */
  boolean anotherMayHaltFirst() {
    return slowOfLivePeers().anyMatch(it -> it.getKey().compareTo(around.peers().self()) < 0);
  }

  synchronized void setSlow(Work work, boolean isSlow) {
    if (isSlow) {
      ownSlow.add(work);
    } else {
      ownSlow.remove(work);
    }
    tell();
  }

  /** Says that this process ends of its own accord, so that its work is not to blame. */
  public synchronized void leave() {
    isLeaving = true;
    if (!own.running().isEmpty()) {
      change(List.of(), own.failed());
    }
  }

  /** Slow work ends no process, so one that has gone was stopped by something else. */
  private Stream<Map.Entry<String, Word>> slowOfLivePeers() {
    long since = around.monotonic().getAsLong() - 3 * Timing.RETRY;
    return words.entrySet().stream()
        .filter(it -> !it.getValue().slow.isEmpty() && it.getValue().at > since)
        .filter(it -> around.peers().live(it.getKey()) != null);
  }

  synchronized void warnOf(Work work) {
    change(Stream.concat(own.running().stream(), Stream.of(work)).toList(), own.failed());
  }

  synchronized void takeBack(Work work) {
    List<Work> running = new ArrayList<>(own.running());
    running.remove(work);
    change(running, own.failed());
  }

  synchronized void failed(Work work, int times) {
    List<Work> failed = new ArrayList<>(Collections.nCopies(times, work));
    own.failed().stream().limit(FAILURES_MAX).forEach(failed::add);
    change(own.running(), failed);
  }

  private void change(List<Work> running, List<Work> failed) {
    long at = Math.max(own.changedAt() + 1, around.clock().now());
    own = new Warnings(process, own.monitor(), at, isLeaving ? List.of() : running, failed);
    merge(List.of(own));
    tell();
    store.save(withAll(new ByteWriter()));
  }

  /** Returns whether anything was new. */
  private boolean merge(List<Warnings> heard) {
    Map<Long, Warnings> byProcess = new HashMap<>();
    Stream.concat(all.stream(), heard.stream())
        .sorted(NEWEST_FIRST)
        .forEachOrdered(warnings -> byProcess.putIfAbsent(warnings.process(), warnings));
    List<Warnings> before = all;
    all = byProcess.values().stream().sorted(NEWEST_FIRST).limit(PROCESSES_MAX).toList();
    subjects =
        Stream.concat(
                all.stream().flatMap(Warnings::all),
                words.values().stream().flatMap(it -> it.slow.stream()))
            .map(Work::subject)
            .collect(toUnmodifiableSet());
    return !all.equals(before);
  }

  private void tell() {
    toldAt = around.monotonic().getAsLong();
    ByteWriter out = new ByteWriter().int64(process).varint(ownSlow.size());
    ownSlow.forEach(work -> work.write(out));
    byte[] message = withAll(out);
    for (String member : around.peers().members()) {
      if (!member.equals(own.monitor())) {
        around.links().send(member, Topic.WARNINGS, message);
      }
    }
  }

  private byte[] withAll(ByteWriter out) {
    out.varint(all.size());
    all.forEach(warnings -> warnings.write(out));
    return out.toArray();
  }

  private Stream<Warnings> ofStory(long subject) {
    long since = Slices.of(around.clock().now() - TimeUnit.MINUTES.toMicros(STORY_REFUSED_MINUTES));
    Predicate<Work> fits =
        work -> work.isForStory() && work.subject() == subject && work.slice() >= since;
    return all.stream().filter(it -> it.running().stream().anyMatch(fits));
  }

  private boolean isGone(Warnings warnings) {
    Word word = words.get(warnings.monitor());
    return warnings.process() != process
        && (around.peers().live(warnings.monitor()) == null
            || (word != null && word.process != warnings.process()));
  }
}
