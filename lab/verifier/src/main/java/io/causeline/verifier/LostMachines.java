package io.causeline.verifier;

import io.causeline.truth.Field;
import io.causeline.truth.WitnessedLoss;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.List;

/**
 * Tells what a run's lost machines could have touched. A flow is all messages that have one value
 * of the first field that the rules show.
 */
final class LostMachines {
  /** A record takes at most one slice, and a slow link, to reach a monitor. */
  private static final long TAIL_MICROS = 300_000;

  /** The period of a time before the first witness, or between a loss and its witness. */
  private static final int TOUCHED = 0;

  private final Run run;
  private final Fields fields;
  private final List<WitnessedLoss> losses;

  /** By message type, the place of the flow's field, or -1. */
  private final int[] flowField;

  /** By flow, the one period in which all of it lies. Threads lock one part at a time. */
  private final Long2IntOpenHashMap[] periods;

  LostMachines(Run run, Fields fields, List<String> shown) {
    this.run = run;
    this.fields = fields;
    losses = run.lostMachines;
    String name = shown.isEmpty() ? "" : shown.get(0);
    flowField =
        run.schema.messages().stream()
            .mapToInt(type -> type.fields().stream().map(Field::name).toList().indexOf(name))
            .toArray();
    periods = new Long2IntOpenHashMap[losses.isEmpty() ? 0 : 1024];
    Arrays.setAll(periods, part -> new Long2IntOpenHashMap());
    Ranges.forEach(losses.isEmpty() ? 0 : run.size, this::noteFlows);
  }

  /** Whether none of these events can be among a lost machine's last records. */
  boolean allArrived(List<Verdict.OwnEvent> events) {
    return losses.stream()
        .noneMatch(
            loss ->
                events.stream()
                    .filter(event -> event.node().equals(loss.node()))
                    .anyMatch(event -> event.micros() > loss.lostAt() - TAIL_MICROS));
  }

  /** Whether the event's flow began after a witness spoke, and met no later loss. */
  boolean isOfLaterFlow(int event) {
    int period = periodOf(event);
    if (period == TOUCHED) {
      return false;
    }
    int send = run.message(event);
    if (send == Run.NONE) {
      return run.life(event) == Run.NONE || liesIn(period, run.laneId[run.life(event)]);
    }
    int field = flowField[run.type(send)];
    return field < 0 || liesIn(period, fields.stored(send, field));
  }

  private boolean liesIn(int period, long flow) {
    return partOf(flow).getOrDefault(flow, period) == period;
  }

  private void noteFlows(int from, int to) {
    for (int event = from; event < to; event++) {
      if (run.isSend(event) && flowField[run.type(event)] >= 0) {
        long flow = fields.stored(event, flowField[run.type(event)]);
        int period = periodOf(event);
        Long2IntOpenHashMap part = partOf(flow);
        synchronized (part) {
          part.put(flow, liesIn(period, flow) ? period : TOUCHED);
        }
      }
    }
  }

  private Long2IntOpenHashMap partOf(long flow) {
    return periods[Math.floorMod(HashCommon.murmurHash3(flow), periods.length)];
  }

  /** How many witnesses have spoken by the event's time, unless one is still awaited. */
  private int periodOf(int event) {
    int spoken = 0;
    for (WitnessedLoss loss : losses) {
      if (run.time(event) > loss.witnessedAt()) {
        spoken++;
      } else if (run.time(event) >= loss.lostAt()) {
        return TOUCHED;
      }
    }
    return spoken;
  }
}
