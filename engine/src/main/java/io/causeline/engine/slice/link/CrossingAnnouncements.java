package io.causeline.engine.slice.link;

import io.causeline.engine.protocol.Announcement;
import io.causeline.engine.protocol.Channels;
import io.causeline.engine.protocol.CrossingRecord;
import io.causeline.engine.protocol.OpenWrite;
import io.causeline.engine.protocol.Vertex;
import io.causeline.wire.Keys;
import io.causeline.wire.Mark;
import io.causeline.wire.Role;
import io.causeline.wire.Transport;
import io.causeline.wire.WriteOutcome;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.jspecify.annotations.Nullable;

/** Gathers what one slice tells every partition's {@code CrossingUse}. */
final class CrossingAnnouncements {
  private static final int OPENED_MAX = 2_048;

  final WriteSources writes = new WriteSources();

  private final Announcements announcements;
  private final List<OpenWrite> opened = new ArrayList<>();
  private final LongSet settled = new LongLinkedOpenHashSet(0);
  private long lastSettledAt;
  private long longestConfirmation;

  CrossingAnnouncements(Announcements announcements) {
    this.announcements = announcements;
  }

  void add(CrossingRecord crossing) {
    Vertex record = crossing.record;
    if (crossing.transport == Transport.JOURNAL && crossing.mark != Mark.ANSWERED) {
      notePosition(record.type.role, record.clock);
    }
    switch (crossing.mark) {
      case WRITE -> {
        use(Announcement.Kind.CHANNEL_WRITTEN, crossing.channel(), record.clock);
        if (crossing.transport == Transport.KAFKA) {
          opened.add(new OpenWrite(record.id, record.id, record.clock, crossing.channel()));
        } else {
          use(Announcement.Kind.CHANNEL_EXITED, crossing.channel(), record.clock);
        }
      }
      case AWAITED_WRITING ->
          opened.add(
              new OpenWrite(journalKey(crossing), record.id, record.clock, Channels.JOURNAL));
      case PLACED -> {
        settle(record.cause, record.clock);
        if (crossing.leavesExit()) {
          use(Announcement.Kind.CHANNEL_EXITED, Channels.ANY_TOPIC, crossing.writeClock());
        }
      }
      case ANSWERED -> {}
      case CONFIRMED -> {
        long key = journalKey(crossing);
        boolean givenUp = crossing.outcome() == WriteOutcome.UNKNOWN;
        settle(givenUp ? OpenWrite.keyOfGivingUp(key) : key, record.clock);
        longestConfirmation = Math.max(longestConfirmation, record.clock - crossing.writeClock());
      }
      default -> {
        use(Announcement.Kind.CHANNEL_READ, crossing.channel(), record.clock);
        if (CrossingRecord.isRepeatedRead(record.type)) {
          use(Announcement.Kind.CHANNEL_READ, Channels.REPEATED_READS, record.clock);
        }
        if (crossing.transport == Transport.JOURNAL && crossing.position == 0) {
          announcements.widen(Announcement.Kind.HIDDEN_HAND_OFF, "id", "", 0, record.clock);
        } else if (crossing.isUnplacedRead()) {
          int channel = Channels.ofUnplacedReads(crossing.channel());
          use(Announcement.Kind.CHANNEL_READ, channel, record.clock);
        }
      }
    }
  }

  /** Notes in what form a record has given a position in a journal. */
  void notePosition(Role role, long clock) {
    announcements.widen(Announcement.Kind.POSITION_SCHEME, "", "", role.idScheme(), clock);
  }

  private static long journalKey(CrossingRecord write) {
    return Keys.combine(Keys.combine(write.position, write.proof), write.record.node());
  }

  private void use(Announcement.Kind kind, int channel, long clock) {
    announcements.widen(kind, "", "", channel, clock);
  }

  private void settle(long key, long clock) {
    settled.add(key);
    lastSettledAt = Math.max(lastSettledAt, clock);
  }

  /** Most writes are settled within their slice, and need no mention. Call it once. */
  void addTo(List<Announcement> all) {
    opened.removeIf(write -> settled.remove(write.key()));
    if (!opened.isEmpty()) {
      LongSummaryStatistics clocks =
          opened.stream().mapToLong(OpenWrite::clock).summaryStatistics();
      List<@Nullable Object> values = new ArrayList<>();
      opened.stream().limit(OPENED_MAX).forEach(write -> write.addTo(values));
      all.add(
          new Announcement(
              Announcement.Kind.WRITES_OPENED,
              0,
              clocks.getMin(),
              clocks.getMax(),
              "",
              "",
              opened.size(),
              values));
    }
    if (lastSettledAt != 0) {
      all.add(
          new Announcement(
              Announcement.Kind.WRITES_SETTLED,
              0,
              lastSettledAt,
              lastSettledAt,
              "",
              "",
              longestConfirmation,
              new ArrayList<>(settled)));
    }
  }
}
