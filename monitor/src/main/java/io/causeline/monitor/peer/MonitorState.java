package io.causeline.monitor.peer;

import io.causeline.engine.host.Timing;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.Keys;
import java.util.ArrayList;
import java.util.List;

/**
 * How one monitor stands. Times are microseconds of cluster time, and a set of partitions has one
 * bit for each.
 *
 * @param storing whether it takes pieces
 * @param able whether it is in touch with the ledger and its peers, and its findings get stored
 * @param diskFails whether it has lately failed to write a checkpoint
 * @param hasItsShare whether it has fetched its copies of the records, recent and archived
 * @param share how much of the checking it takes as a worker
 * @param unheard the members that it has not heard for a while
 * @param chains its checkpoints, by partition
 */
public record MonitorState(
    boolean storing,
    boolean able,
    boolean diskFails,
    boolean hasItsShare,
    Load load,
    Share share,
    List<String> unheard,
    Judging judging,
    List<ChainTip> chains) {

  /** How many monitors hold each piece and each checkpoint. */
  public static final int COPIES = 3;

  public static final MonitorState STARTING =
      new MonitorState(
          false,
          false,
          false,
          false,
          Load.NONE,
          Share.FULL,
          List.of(),
          Judging.NONE,
          ChainTip.NONE_OF_ANY);

  /**
   * How far a monitor has come with its partitions.
   *
   * @param held those that it judges, or whose last checkpoint it has yet to write
   * @param awaited those that are its own, and that it has yet to restore
   * @param frontier the earliest time that they have reached; 0 if it has none
   * @param needsFrom the earliest time of a slice that it may still ask for; 0 if it has none
   * @param waitsFrom the same, if the silent nodes return
   * @param backlog how far they are behind, without waiting for nodes or replaying
   */
  public record Judging(
      long held, long awaited, long frontier, long needsFrom, long waitsFrom, long backlog) {
    public static final Judging NONE = new Judging(0, 0, 0, 0, 0, 0);

    public boolean isFarBehind() {
      return backlog > Timing.OVERLOADED;
    }

    public boolean holds(int partition) {
      return (held & 1L << partition) != 0;
    }

    /** What it awaited when it last spoke, it may have taken since. */
    public boolean mayHold(int partition) {
      return ((held | awaited) & 1L << partition) != 0;
    }
  }

  void write(ByteWriter out) {
    out.int8((storing ? 1 : 0) | (able ? 2 : 0) | (diskFails ? 4 : 0) | (hasItsShare ? 8 : 0));
    load.write(out);
    out.texts(unheard);
    share.write(out);
    out.int64(judging.held).int64(judging.awaited);
    out.int64(judging.frontier)
        .int64(judging.needsFrom)
        .int64(judging.waitsFrom)
        .int64(judging.backlog);
    chains.forEach(chain -> chain.write(out));
  }

  static MonitorState read(ByteReader in) {
    int flags = in.int8();
    Load load = Load.read(in);
    List<String> unheard = in.texts();
    Share share = Share.read(in);
    var judging =
        new Judging(in.int64(), in.int64(), in.int64(), in.int64(), in.int64(), in.int64());
    List<ChainTip> chains = new ArrayList<>(Keys.PARTITIONS);
    for (int partition = 0; partition < Keys.PARTITIONS; partition++) {
      chains.add(ChainTip.read(in));
    }
    return new MonitorState(
        (flags & 1) != 0,
        (flags & 2) != 0,
        (flags & 4) != 0,
        (flags & 8) != 0,
        load,
        share,
        unheard,
        judging,
        chains);
  }
}
