package io.causeline.monitor.peer;

import io.causeline.report.RuleCost;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a monitor tells every other several times a second.
 *
 * @param lineage the id of the history that the sender works in; 0 until it knows one
 * @param rosterTime how far its view of the ledger reaches
 * @param checkedThrough the earliest of all partitions, in that view
 * @param marks those of its own agents, and with {@code details} those of all running nodes
 * @param details sent about once a second
 */
public record Heartbeat(
    Times times,
    long lineage,
    long rosterTime,
    long checkedThrough,
    LogState log,
    Listening listening,
    MonitorState standing,
    List<NodeMarks.Mark> marks,
    @Nullable Details details) {

  /**
   * Shows that a link works both ways, and measures the sender's clock.
   *
   * @param sentAt on the sender's monotonic clock
   * @param echo the latest {@code sentAt} that the sender had from the receiver, plus the time for
   *     which it has had it; {@link #NO_ECHO} if there is none
   * @param heldFor that time
   * @param time cluster time, or 0 if the sender does not know it
   * @param wallClock the sender's, for a cluster in which no monitor knows the time
   */
  public record Times(long sentAt, long echo, long heldFor, long time, long error, long wallClock) {
    public static final long NO_ECHO = Long.MIN_VALUE;

    /** On the receiver's clock, even if a slewed clock has measured {@code heldFor}. */
    public long surelySentSince() {
      return echo - heldFor / ClusterClock.SLEW_DIVISOR;
    }

    /** The same if both clocks keep pace, unless an echo from the future shows that they do not. */
    public long sentSince(long now) {
      return echo <= now ? echo : surelySentSince();
    }
  }

  /**
   * What only status pages need.
   *
   * @param agents the nodes that are connected to the sender, each with what it has lately failed
   *     to record, or an empty text
   * @param costs what each rule costs the sender
   */
  public record Details(
      Map<Integer, String> agents, Map<String, Long> figures, Map<String, RuleCost> costs) {
    public static final Details NONE = new Details(Map.of(), Map.of(), Map.of());
  }

  /** Encodes the part that is the same for every peer. */
  public static ByteWriter common(
      long lineage,
      long rosterTime,
      long checkedThrough,
      LogState log,
      Listening listening,
      MonitorState standing,
      List<NodeMarks.Mark> marks,
      @Nullable Details details) {
    ByteWriter out = new ByteWriter(2048).int64(lineage).int64(rosterTime).int64(checkedThrough);
    log.write(out);
    out.int64(listening.since()).int64(listening.through());
    standing.write(out);
    out.varint(marks.size());
    marks.forEach(mark -> mark.write(out));
    if (details != null) {
      out.varint(details.agents.size());
      details.agents.forEach((node, problem) -> out.varint(node).text(problem));
      out.varint(details.figures.size());
      details.figures.forEach((name, value) -> out.text(name).signed(value));
      out.varint(details.costs.size());
      details.costs.forEach(
          (rule, cost) ->
              out.text(rule)
                  .varint(cost.cpuMicros())
                  .varint(cost.stateBytes())
                  .varint(cost.questions()));
    }
    return out;
  }

  public static byte[] encode(Times times, ByteWriter common) {
    ByteWriter out = new ByteWriter(common.size() + 6 * Long.BYTES);
    out.int64(times.sentAt).int64(times.echo).int64(times.heldFor);
    return out.int64(times.time).int64(times.error).int64(times.wallClock).raw(common).toArray();
  }

  public static long lineageOf(byte[] body) {
    ByteReader in = new ByteReader(body);
    readTimes(in);
    return in.int64();
  }

  private static Times readTimes(ByteReader in) {
    return new Times(in.int64(), in.int64(), in.int64(), in.int64(), in.int64(), in.int64());
  }

  public static Heartbeat decode(byte[] body) {
    ByteReader in = new ByteReader(body);
    return new Heartbeat(
        readTimes(in),
        in.int64(),
        in.int64(),
        in.int64(),
        LogState.read(in),
        new Listening(in.int64(), in.int64()),
        MonitorState.read(in),
        in.list(NodeMarks.Mark::read),
        in.remaining() == 0 ? null : readDetails(in));
  }

  private static Details readDetails(ByteReader in) {
    Details details = new Details(new HashMap<>(), new HashMap<>(), new HashMap<>());
    for (int left = in.count(); left > 0; left--) {
      details.agents.put(in.count(), in.text());
    }
    for (int left = in.count(); left > 0; left--) {
      details.figures.put(in.text(), in.signed());
    }
    for (int left = in.count(); left > 0; left--) {
      details.costs.put(in.text(), new RuleCost(in.varint(), in.varint(), in.varint()));
    }
    return details;
  }
}
