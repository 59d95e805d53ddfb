package io.causeline.engine.story;

import io.causeline.report.Gap;
import io.causeline.report.Report;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a story is made from. Each method may wait, or throw if the story is no longer wanted. */
public interface Sources {
  /** Puts a message to the {@link Respondent} of each live monitor, and returns their answers. */
  List<byte[]> askAll(byte[] message);

  /** Hears how far back the search has come. */
  default void searchedBackTo(long micros) {}

  /**
   * The stored reports, or else suspects, that were settled in a time.
   *
   * @param rule null for any
   * @param key the value of one of their variables; null for any
   */
  Stream<Report> stored(
      boolean suspects, @Nullable String rule, @Nullable String key, long from, long to);

  /** At least the gaps that overlap a time. Together they may not fit the heap. */
  Stream<Gap> gaps(long from, long to);

  /** A partition's {@code checkedThrough}. It waits a little for that to reach {@code wanted}. */
  long checkedThrough(int partition, long wanted);

  /** The latest time of a rule's reports and gaps that have been deleted, or 0. */
  long deletedThrough(String rule);

  /** The latest time of the deleted gaps that told of missing records, or 0. */
  long lossesDeletedThrough();
}
