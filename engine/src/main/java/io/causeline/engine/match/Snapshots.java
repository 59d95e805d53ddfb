package io.causeline.engine.match;

import io.causeline.engine.InstalledRule;
import io.causeline.engine.log.Excerpt;
import io.causeline.engine.log.Fact;
import io.causeline.engine.log.NodeLog;
import io.causeline.engine.log.StepLog;
import io.causeline.engine.loss.Coverage;
import io.causeline.engine.loss.Intervals;
import io.causeline.engine.state.Arena;
import io.causeline.engine.state.Cells;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.Role;
import io.causeline.wire.Shape;
import io.causeline.wire.WireException;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/**
 * A partition's state as bytes, for another monitor or for this one after a restart. It names the
 * record that each node had reached, so the taker can carry on from its own step log.
 */
final class Snapshots {
  private static final int FORMAT_VERSION = 2;

  private final Plan plan;
  private final StepLog log;
  private final Coverage coverage;

  Snapshots(Plan plan, StepLog log, Coverage coverage) {
    this.plan = plan;
    this.log = log;
    this.coverage = coverage;
  }

  byte[] write(Partition partition) {
    ByteWriter out = new ByteWriter();
    out.varint(FORMAT_VERSION)
        .varint(partition.number)
        .varint(partition.judgedThrough)
        .varint(partition.retiredThrough);
    out.varint(plan.rules().stream().mapToLong(InstalledRule::installedAt).max().orElse(0));
    out.varint(log.latestClock()).varint(log.nodes().size());
    for (NodeLog node : log.nodes()) {
      out.varint(node.id)
          .varint(Math.max(node.endSeq(), partition.takenBefore.get(node.id)))
          .varint(node.watermark);
    }
    Intervals losses = new Intervals();
    losses.addAll(partition.losses);
    losses.addAll(coverage.lostEvents());
    losses.write(out);
    List<Blanket> blankets = new ArrayList<>(partition.blankets);
    blankets.addAll(partition.recentGaps.asBlankets(coverage.frontier()));
    out.varint(blankets.size());
    for (Blanket blanket : blankets) {
      out.varint(blanket.from()).varint(blanket.to()).texts(blanket.rules()).text(blanket.node());
      out.text(blanket.reason()).varint(blanket.mattersUntil());
    }
    writeNames(partition, out);
    writeKeys(partition, out);
    return out.toArray();
  }

  private void writeNames(Partition partition, ByteWriter out) {
    out.varint(log.roles.all().size());
    log.roles.all().forEach(role -> role.write(out));
    out.varint(log.shapes.all().size());
    log.shapes.all().forEach(shape -> shape.write(out));
    out.varint(plan.slots().size());
    for (Slot slot : plan.slots()) {
      Intervals losses = new Intervals();
      losses.addAll(slot.unreadable.times);
      losses.addAll(partition.lossesBySlot.getOrDefault(slot.name, new Intervals()));
      if (slot.check != null && slot.check.blindThrough != 0) {
        losses.add(0, slot.check.blindThrough);
      }
      losses.write(out.text(slot.name).int8(slot.retired ? 1 : 0));
    }
  }

  private void writeKeys(Partition partition, ByteWriter out) {
    long[] keys = partition.cells.keys();
    Cells cells = new Cells();
    out.varint(keys.length);
    for (long key : keys) {
      partition.cells.load(key, cells);
      out.int64(key).varint(cells.size());
      for (int cell = 0; cell < cells.size(); cell++) {
        out.varint(cells.slot(cell)).varint(cells.flags(cell)).varint(cells.record(cell));
        out.varint(cells.clock(cell)).varint(cells.state(cell));
        int excerpt = cells.excerpt(cell);
        out.blob(excerpt == Arena.NONE ? new byte[0] : partition.cells.arena().getBytes(excerpt));
      }
    }
  }

  /** Fills an empty partition, and returns each node's watermark at the time of the snapshot. */
  Int2LongMap read(byte[] snapshot, Partition partition) {
    ByteReader in = new ByteReader(snapshot);
    if (in.count() != FORMAT_VERSION || in.count() != partition.number) {
      throw new WireException(
          "this is no snapshot of partition " + partition.number + " in format " + FORMAT_VERSION);
    }
    partition.judgedThrough = in.varint();
    partition.retiredThrough = in.varint();
    long newestRuleAt = in.varint();
    long latest = in.varint();
    Int2LongMap watermarks = new Int2LongOpenHashMap();
    for (int left = in.count(); left > 0; left--) {
      int node = in.count();
      partition.takenBefore.put(node, in.varint());
      watermarks.put(node, in.varint());
    }
    partition.losses.read(in);
    partition.blankets.addAll(
        in.list(
            at ->
                new Blanket(
                    at.varint(), at.varint(), at.texts(), at.text(), at.text(), at.varint())));
    // Its maker dropped the triggers that it had judged, and may have died before it could tell.
    partition.cover(
        new Blanket(
            0,
            partition.judgedThrough,
            List.of(),
            "",
            "a monitor stopped before its findings were stored",
            partition.judgedThrough));
    List<Integer> roles = in.list(at -> log.roles.numberOf(Role.read(at)));
    List<Integer> shapes = in.list(at -> log.shapes.numberOf(Shape.read(at)));
    List<Integer> slots = in.list(at -> readSlot(at, partition, newestRuleAt, latest));
    partition.lossesBySlot.values().removeIf(losses -> !losses.overlaps(0, Long.MAX_VALUE));
    readKeys(in, partition, slots, roles, shapes);
    return watermarks;
  }

  private int readSlot(ByteReader in, Partition partition, long newestRuleAt, long latest) {
    String name = in.text();
    boolean retired = in.int8() != 0;
    partition.lossesOf(name).read(in);
    Slot slot = plan.named(name);
    if (slot == null && !retired) {
      // Of a rule that has gone since, or that this monitor will hear of in a moment.
      partition.lossesOf(name).add(0, latest);
      boolean newer = plan.rules().stream().allMatch(rule -> rule.installedAt() < newestRuleAt);
      if (newer) {
        partition.cover(
            new Blanket(
                newestRuleAt,
                latest,
                List.of(),
                "",
                "the rules changed while a monitor took over"));
      }
    }
    return slot == null ? 0 : slot.id;
  }

  private void readKeys(
      ByteReader in,
      Partition partition,
      List<Integer> slots,
      List<Integer> roles,
      List<Integer> shapes) {
    Cells cells = new Cells();
    Arena arena = partition.cells.arena();
    for (int keys = in.count(); keys > 0; keys--) {
      long key = in.int64();
      cells.clear();
      for (int left = in.count(); left > 0; left--) {
        int slot = slots.get(in.count() - 1);
        int flags = in.count() & ~Cells.WATCHING | Cells.UNSURE;
        long record = in.varint();
        long clock = in.varint();
        long state = in.varint();
        byte[] excerpt = in.blob();
        if (slot != 0) {
          cells.add(
              slot,
              flags,
              excerpt.length == 0 ? Arena.NONE : arena.putBytes(renumbered(excerpt, roles, shapes)),
              record,
              clock,
              state);
        }
      }
      if (cells.size() > 0 && !partition.cells.restore(key, cells)) {
        long latest = Math.max(log.latestClock(), partition.judgedThrough);
        partition.lose(0, latest);
        partition.cover(
            new Blanket(0, latest, List.of(), "", "there was no room for more open matches"));
        return;
      }
    }
  }

  private static byte[] renumbered(byte[] excerpt, List<Integer> roles, List<Integer> shapes) {
    List<Fact> facts = Excerpt.decode(excerpt);
    for (Fact fact : facts) {
      fact.vertex().role = roles.get(fact.vertex().role);
      fact.vertex().shape = shapes.get(fact.vertex().shape);
    }
    return Excerpt.encode(facts);
  }
}
