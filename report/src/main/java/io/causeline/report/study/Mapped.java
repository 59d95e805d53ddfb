package io.causeline.report.study;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Which kinds of actor send which messages to which.
 *
 * @param shareRead below 1 if only some of the time was read, and the counts are scaled up from it
 * @param flows how often the message came from which the map starts; null if it has all messages
 * @param edges the most frequent first, or from a start, the earliest
 */
public record Mapped(
    Instant from,
    Instant to,
    double shareRead,
    @Nullable Long flows,
    List<Edge> edges,
    List<String> notes) {

  /**
   * A name in parentheses is no actor: a crossing, a stream, or the outside.
   *
   * @param medianMicros from the sender's last record to the receive; null if that was never seen
   * @param afterMicros the median time since the start's receive
   */
  public record Edge(
      String from,
      String message,
      String to,
      long count,
      @Nullable Long medianMicros,
      @Nullable Long p99Micros,
      @Nullable Long afterMicros) {}
}
