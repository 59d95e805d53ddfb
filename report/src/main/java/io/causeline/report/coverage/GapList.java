package io.causeline.report.coverage;

import io.causeline.report.Gap;
import java.util.List;
import java.util.Map;

/** The stored gaps, in the order of their latest changes, as {@link LateChecks} needs them. */
public interface GapList {
  /**
   * A gap without its keys and suspects.
   *
   * @param statement which of the {@link Reviews#statements} was the last of it
   * @param lookedAgain whether any partition has ever said that it was checked late
   */
  record Item(long position, Gap gap, long statement, boolean lookedAgain) {}

  /** The position after which all gaps have changed at this time or later. */
  long positionBefore(long time);

  /** That of the latest change. */
  long end();

  List<Item> after(long position, int limit);

  /** Changes what a gap says of late checking, which moves it to the end. */
  void mark(Item item, Map<Integer, Long> checkedLate);

  List<Integer> idsOfNode(String name);
}
