package io.causeline.report.coverage;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.util.HashMap;
import java.util.Map;

/**
 * How far the ledger's gaps have been held against each partition's coverage. An owner reads here
 * whether to state its coverage again. So a run with no gap states none, and no failure can make an
 * owner forget to.
 *
 * @param statements rises whenever a closed gap is stated
 * @param pressing the last of those that may come to say that it was checked late
 * @param places by partition
 */
public record Reviews(long statements, long pressing, Map<Integer, Place> places) {
  public static final Reviews NONE = new Reviews(0, 0, Map.of());

  /**
   * How far one partition has come.
   *
   * @param pass that of the coverage that is stored
   * @param position the gaps up to here in the feed have been reviewed
   * @param seen so have all these {@code statements}
   * @param replacing whether gaps may still say what only an earlier pass had found
   */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  public record Place(long pass, long position, long seen, boolean replacing) {}

  public Place of(int partition) {
    Place place = places.get(partition);
    return place != null ? place : new Place(0, Long.MAX_VALUE, 0, false);
  }

  /** Whether a gap has been stated since the partition's coverage was. */
  public boolean wants(int partition, long pass) {
    return of(partition).seen < statements || presses(partition, pass);
  }

  /** Whether the partition's next statement may change what a gap says. */
  public boolean presses(int partition, long pass) {
    return of(partition).seen < pressing || (statements > 0 && !restOn(partition, pass));
  }

  /** Whether all that the gaps say of a partition follows from this pass's coverage. */
  public boolean restOn(int partition, long pass) {
    Place place = of(partition);
    return place.pass == pass && !place.replacing;
  }

  /** After one more statement of a closed gap. */
  public Reviews plusOne(boolean presses) {
    return new Reviews(statements + 1, presses ? statements + 1 : pressing, places);
  }

  Reviews with(Map<Integer, Place> moved) {
    Map<Integer, Place> all = new HashMap<>(places);
    all.putAll(moved);
    return new Reviews(statements, pressing, Map.copyOf(all));
  }
}
