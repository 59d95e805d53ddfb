package io.causeline.ledger.raft;

import io.causeline.ledger.group.Position;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;

/**
 * The entries of a dead instance's Raft log that continue the store. Some may have been
 * acknowledged without this monitor hearing of it. Reading stops at the first hole or damaged
 * entry.
 */
final class LogTail {
  private static final Pattern CLOSED_SEGMENT = Pattern.compile("log_[0-9]+-([0-9]+)");

  private final Consumer<LogEntryProto> consumer;
  private Position end;
  private boolean broken;

  private LogTail(Position applied, Consumer<LogEntryProto> consumer) {
    this.end = applied;
    this.consumer = consumer;
  }

  /** Feeds the entries after {@code applied} to the consumer, and gives the last one's position. */
  static Position read(Path segments, Position applied, Consumer<LogEntryProto> consumer)
      throws IOException {
    List<LogSegmentPath> inOrder;
    try (Stream<Path> files = Files.list(segments)) {
      inOrder =
          files
              .map(LogSegmentPath::matchLogSegment)
              .filter(Objects::nonNull)
              .filter(segment -> !endsBefore(segment, applied.index()))
              .sorted(Comparator.comparing(LogSegmentPath::getStartEnd))
              .toList();
    }
    LogTail tail = new LogTail(applied, consumer);
    for (LogSegmentPath segment : inOrder) {
      try {
        LogSegment.readSegmentFile(
            segment.getPath().toFile(),
            segment.getStartEnd(),
            RaftSettings.ENTRY_MAX,
            CorruptionPolicy.WARN_AND_RETURN,
            null,
            tail::next);
      } catch (IllegalStateException outOfOrder) {
        break;
      }
    }
    return tail.end;
  }

  private static boolean endsBefore(LogSegmentPath segment, long index) {
    Matcher closed = CLOSED_SEGMENT.matcher(segment.getPath().getFileName().toString());
    return closed.matches() && Long.parseLong(closed.group(1)) < index;
  }

  private void next(LogEntryProto entry) {
    long ahead = entry.getIndex() - end.index();
    // Another term at the store's own index marks a branch that was never committed.
    broken |= ahead > 1 || (ahead == 0 && entry.getTerm() != end.term());
    if (ahead == 1 && !broken) {
      consumer.accept(entry);
      end = new Position(end.generation(), entry.getTerm(), entry.getIndex());
    }
  }
}
