package io.causeline.engine.loss;

import io.causeline.engine.host.Timing;
import io.causeline.engine.protocol.Announcement;
import io.causeline.engine.protocol.Channels;
import io.causeline.engine.protocol.OpenWrite;
import io.causeline.engine.protocol.Recovered;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * When each {@linkplain Channels channel} was written and read, and which writes are still open. A
 * search looks for crossings only where this allows one, so a run with none asks nothing more.
 */
public final class CrossingUse {
  private static final int OPEN_MAX = 4_096;
  private static final int SPANS_MAX = 32;

  private final ByChannel written = new ByChannel();
  private final ByChannel read = new ByChannel();
  private final ByChannel exited = new ByChannel();

  /** By {@code Role.idScheme}: when journals' positions were recorded in that form. */
  private final Map<Long, Intervals> schemes = new TreeMap<>();

  /** A write that is settled stays until every key has been judged past that time. */
  private final Long2ObjectLinkedOpenHashMap<OpenWrite> open =
      new Long2ObjectLinkedOpenHashMap<>(0);

  private final Long2LongLinkedOpenHashMap settledAt = new Long2LongLinkedOpenHashMap(0);

  /** The times of open writes that there was no room for. */
  private final Intervals unlisted = new Intervals(SPANS_MAX);

  /** Half of the longest time that a journal took to confirm a write, as if it were an error. */
  private final ClockErrors confirmations = new ClockErrors();

  /** The oldest write to a journal that is listed as open, and still awaited. */
  private long unconfirmedSince = Long.MAX_VALUE;

  private static final class ByChannel {
    final Map<Integer, Intervals> times = new TreeMap<>();

    Intervals of(int channel) {
      return times.computeIfAbsent(channel, unused -> new Intervals(SPANS_MAX));
    }

    boolean overlaps(int channel, long from, long to) {
      for (Map.Entry<Integer, Intervals> own : times.entrySet()) {
        if (Channels.meet(own.getKey(), channel) && own.getValue().overlaps(from, to)) {
          return true;
        }
      }
      return false;
    }

    boolean overlaps(long from, long to) {
      return !times.isEmpty()
          && times.entrySet().stream()
              .anyMatch(own -> own.getKey() < Channels.COUNT && own.getValue().overlaps(from, to));
    }
  }

  void add(Announcement announcement) {
    switch (announcement.kind()) {
      case CHANNEL_WRITTEN ->
          written.of((int) announcement.number()).add(announcement.from(), announcement.to());
      case CHANNEL_READ ->
          read.of((int) announcement.number()).add(announcement.from(), announcement.to());
      case CHANNEL_EXITED ->
          exited.of((int) announcement.number()).add(announcement.from(), announcement.to());
      case STATES_RECOVERED -> addRecovered(announcement);
      case WRITES_OPENED -> addOpened(announcement);
      case WRITES_SETTLED -> addSettled(announcement);
      case POSITION_SCHEME ->
          timesOf(announcement.number()).add(announcement.from(), announcement.to());
      default ->
          throw new IllegalArgumentException(announcement.kind() + " is not about crossings");
    }
  }

  private Intervals timesOf(long scheme) {
    return schemes.computeIfAbsent(scheme, unused -> new Intervals(SPANS_MAX));
  }

  private void addRecovered(Announcement announcement) {
    List<Recovered> named = Recovered.in(announcement);
    long latest =
        announcement.number() > named.size()
            ? announcement.to()
            : named.stream().mapToLong(Recovered::writtenBy).max().orElse(0);
    written.of(Channels.RECOVERED_WRITES).add(0, latest);
  }

  /** Whether some actor may have recovered what was written at this time, or later. */
  public boolean mayHaveRecovered(long writtenSince) {
    return written.overlaps(Channels.RECOVERED_WRITES, writtenSince, Long.MAX_VALUE);
  }

  private void addOpened(Announcement announcement) {
    List<OpenWrite> listed = OpenWrite.in(announcement);
    listed.forEach(write -> open.put(write.key(), write));
    if (listed.size() < announcement.number()) {
      unlisted.add(announcement.from(), announcement.to());
    }
    while (open.size() > OPEN_MAX) {
      OpenWrite oldest = open.removeFirst();
      settledAt.remove(oldest.key());
      unlisted.add(oldest.clock(), oldest.clock());
    }
  }

  private void addSettled(Announcement announcement) {
    for (int at = 0; at < announcement.key().size(); at++) {
      long key = announcement.numberAt(at);
      if (open.containsKey(key)) {
        settledAt.put(key, announcement.to());
      } else if (open.containsKey(OpenWrite.keyOfGivingUp(key))) {
        OpenWrite write = open.remove(OpenWrite.keyOfGivingUp(key)).givenUp();
        open.put(write.key(), write);
      }
    }
    if (announcement.number() > 0) {
      confirmations.add(announcement.to(), (announcement.number() + 1) / 2);
    }
  }

  /** Forgets the writes whose outcome every key can now find in the slices. */
  public void tidy(long judgedThrough) {
    while (!settledAt.isEmpty() && settledAt.get(settledAt.firstLongKey()) <= judgedThrough) {
      open.remove(settledAt.firstLongKey());
      settledAt.removeFirstLong();
    }
    unconfirmedSince =
        openWrites(Channels.JOURNAL, judgedThrough - Timing.WRITE_AWAITED, Long.MAX_VALUE, 0)
            .stream()
            .filter(write -> !write.isGivenUp())
            .mapToLong(OpenWrite::clock)
            .min()
            .orElse(Long.MAX_VALUE);
  }

  public boolean hasOpenWrites() {
    return !open.isEmpty();
  }

  /** Whether something may have been both written and read within a time. */
  public boolean mayJoin(long from, long to) {
    for (Map.Entry<Integer, Intervals> own : read.times.entrySet()) {
      if (own.getValue().overlaps(from, to) && wasWritten(own.getKey(), from, to)) {
        return true;
      }
    }
    return false;
  }

  /** The writes to journals are not listed here, and so count as possible at any time. */
  public boolean wasWritten(int channel, long from, long to) {
    return channel == Channels.JOURNAL || written.overlaps(channel, from, to);
  }

  /** Any use of a journal's position counts as a write. */
  public boolean wasAnyWritten(long from, long to) {
    return written.overlaps(from, to)
        || schemes.values().stream().anyMatch(times -> times.overlaps(from, to));
  }

  public boolean wasRead(int channel, long from, long to) {
    return read.overlaps(channel, from, to);
  }

  /** Whether anybody has looked into a Kafka record that another had read. */
  public boolean hasRepeatedRead(long from, long to) {
    return wasRead(Channels.REPEATED_READS, from, to);
  }

  /** Whether a record of this channel was read with no position. */
  public boolean hasUnplacedRead(int channel, long from, long to) {
    return wasRead(Channels.ofUnplacedReads(channel), from, to);
  }

  public boolean wasAnyRead(long from, long to) {
    return read.overlaps(from, to);
  }

  /** Whether one event of a journal may have two positions in this time, as the hashing changed. */
  public boolean mayBeHashedTwoWays(long from, long to) {
    return schemes.size() > 1
        && schemes.values().stream().filter(times -> times.overlaps(from, to)).count() > 1;
  }

  /** Whether a write of this time may have no known position, as far as the frontier shows. */
  public boolean mayHaveExit(int channel, long from, long to, long frontier) {
    return exited.overlaps(channel, from, to)
        || lacksOpenWrites(from, to)
        || !openWrites(channel, from, to, frontier).isEmpty();
  }

  /** The writes of a time that may still have been open at the frontier. */
  public List<OpenWrite> openWrites(int channel, long from, long to, long frontier) {
    if (open.isEmpty()) {
      return List.of();
    }
    return open.values().stream()
        .filter(
            it -> it.clock() >= from && it.clock() <= to && Channels.meet(it.channel(), channel))
        .filter(it -> settledAt.getOrDefault(it.key(), Long.MAX_VALUE) > frontier)
        .toList();
  }

  public boolean lacksOpenWrites(long from, long to) {
    return unlisted.overlaps(from, to);
  }

  /** How long before a {@code persists} of this time, or later, its write may have begun. */
  public long writtenEarlierBy(long time) {
    return Math.max(confirmedWithin(time), time - unconfirmedSince);
  }

  /** The same for one whose confirmation has been taken, so that it is none of the open writes. */
  public long confirmedWithin(long time) {
    return confirmations.skewSince(time);
  }

  void write(ByteWriter out) {
    for (ByChannel use : List.of(written, read, exited)) {
      out.varint(use.times.size());
      use.times.forEach((channel, times) -> times.write(out.varint(channel)));
    }
    out.varint(open.size());
    for (OpenWrite write : open.values()) {
      out.int64(write.key()).varint(write.record()).varint(write.clock()).varint(write.channel());
    }
    out.varint(settledAt.size());
    settledAt.forEach((key, time) -> out.int64(key).varint(time));
    unlisted.write(out);
    confirmations.write(out);
    out.varint(schemes.size());
    schemes.forEach((scheme, times) -> times.write(out.int64(scheme)));
  }

  void read(ByteReader in) {
    for (ByChannel use : List.of(written, read, exited)) {
      for (int left = in.count(); left > 0; left--) {
        use.of(in.count()).read(in);
      }
    }
    for (int left = in.count(); left > 0; left--) {
      OpenWrite write = new OpenWrite(in.int64(), in.varint(), in.varint(), in.count());
      open.put(write.key(), write);
    }
    for (int left = in.count(); left > 0; left--) {
      settledAt.put(in.int64(), in.varint());
    }
    unlisted.read(in);
    confirmations.read(in);
    for (int left = in.count(); left > 0; left--) {
      timesOf(in.int64()).read(in);
    }
  }
}
