package io.causeline.simulator;

import io.causeline.wire.BatchHeader;
import io.causeline.wire.Notice;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Stamp;
import io.causeline.wire.batch.BatchReader;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * What a recorded run was like.
 *
 * @param hopMedianMs from a message's stamp to its step on another node
 * @param losses how many the agents declared
 */
public record TapeFigures(
    double recordsPerMessage, double hopMedianMs, double hopP99Ms, long losses) {
  public static TapeFigures of(Tape tape) throws IOException {
    var reader = new BatchReader();
    List<LongArrayList> clocks = new ArrayList<>();
    // For each step whose message came from another node: its cause, and its clock.
    var arrivals = new LongArrayList();
    long losses = 0;
    for (int node = 0; node < tape.nodes(); node++) {
      var own = new LongArrayList();
      clocks.add(own);
      for (byte[] batch : TapeCopier.batchesOf(tape, node)) {
        BatchHeader header = reader.open(batch);
        losses += header.notices().stream().filter(Notice.Loss.class::isInstance).count();
        for (int at = 0; at < header.records(); at++) {
          own.add(reader.clock(at));
          long cause = reader.cause(at);
          if (reader.kind(at) == RecordKind.STEP
              && Stamp.isRecord(cause)
              && Stamp.node(cause) != header.node()) {
            arrivals.add(cause);
            arrivals.add(reader.clock(at));
          }
        }
      }
    }
    var hops = new LongArrayList();
    for (int at = 0; at < arrivals.size(); at += 2) {
      long cause = arrivals.getLong(at);
      long sent = clocks.get(Stamp.node(cause) - 1).getLong((int) Stamp.seq(cause));
      hops.add(arrivals.getLong(at + 1) - sent);
    }
    hops.unstableSort(null);
    double records = clocks.stream().mapToLong(LongArrayList::size).sum();
    return new TapeFigures(
        records / tape.messages(), millis(hops, 0.5), millis(hops, 0.99), losses);
  }

  private static double millis(LongArrayList sorted, double quantile) {
    return sorted.isEmpty() ? 0 : sorted.getLong((int) (quantile * sorted.size())) / 1e3;
  }
}
