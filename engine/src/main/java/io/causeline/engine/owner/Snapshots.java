package io.causeline.engine.owner;

import io.causeline.engine.loss.Coverage;
import io.causeline.engine.plan.Plan;
import io.causeline.engine.plan.RecordTypes;
import io.causeline.engine.plan.Slot;
import io.causeline.engine.protocol.Renumbering;
import io.causeline.engine.protocol.Use;
import io.causeline.engine.state.Row;
import io.causeline.engine.state.RowSurvey;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.Keys;
import io.causeline.wire.Pages;
import io.causeline.wire.Slices;
import io.causeline.wire.WireException;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;

/** A pass as bytes, for another monitor, for this one after a restart, or for late checking. */
final class Snapshots {
  /** Each earlier format must still be read, here or by {@link OldCheckpoints}. */
  static final int FORMAT_VERSION = 20;

  private static final int FORMAT_WITHOUT_BACKLOGS = 19;

  private static final int FORMAT_WITHOUT_SCOPES = 18;

  /** No release wrote it. */
  private static final int FORMAT_UNREAD = 17;

  private static final int FORMAT_WITHOUT_DEBTS = 16;

  private static final int FORMAT_WITHOUT_STANDSTILLS = 15;

  /** It lacks the times of the unchecked triggers. */
  static final int FORMAT_OF_0_6_0 = 14;

  private final Plan plan;
  private final RecordTypes types;

  /** Makes an empty pass. */
  interface PassMaker {
    Pass make(Coverage coverage, long nextSlice, long judgedThrough);
  }

  /**
   * The part of a snapshot that the next one replaces.
   *
   * @param follows the mark of the snapshot whose changes it holds, or 0 if it is whole
   */
  private record Head(
      int format,
      long follows,
      long mark,
      int rulesVersion,
      long nextSlice,
      long judgedThrough,
      boolean afterHole,
      Coverage coverage) {}

  Snapshots(Plan plan, RecordTypes types) {
    this.plan = plan;
    this.types = types;
  }

  /**
   * Threads may write different passes at once. {@code saves} is false for a copy that later
   * changes will not be added to. {@code surveyed} is told of the rows of a whole one.
   */
  ByteWriter write(Pass pass, boolean whole, boolean saves, BiConsumer<RowSurvey, Plan> surveyed) {
    ByteWriter out = ByteWriter.paged();
    out.varint(FORMAT_VERSION).varint(pass.scope.partition);
    long follows = whole ? 0 : pass.savedMark;
    long mark =
        Keys.combine(follows, Keys.combine(pass.nextSlice, pass.rows.arena().bytesHeld())) | 1;
    pass.savedMark = saves ? mark : pass.savedMark;
    out.int64(follows).int64(mark).varint(plan.edition().version());
    pass.writePosition(out);
    pass.scope.coverage.write(out);
    pass.scope.coverage.standstills.write(out);
    pass.scope.coverage.writeForScopes(out);
    // Each version of the rules brings types of its own, so only those in use are named.
    var used = new RowSurvey(plan.slots().size());
    ByteWriter rows = ByteWriter.paged();
    pass.rows.write(rows, whole, saves, used::add);
    if (whole) {
      surveyed.accept(used, plan);
    }
    Renumbering.write(out, used.types().mapToObj(types::get).toList(), plan, used::hasSlot);
    pass.scope.output.counts.write(out, plan);
    out.blob(rows.toPages());
    pass.residences.write(out, whole, saves);
    pass.scope.ended.write(out, whole, saves);
    pass.scope.suspects.write(out);
    pass.scope.heldBack.write(out);
    pass.scope.keptSuspects.write(out);
    pass.scope.output.left.forgetEndedRules(plan);
    pass.scope.output.broken.forgetEndedRules(plan);
    pass.scope.output.left.write(out);
    pass.scope.recentSteps.write(out);
    return out;
  }

  /**
   * Makes a pass from a whole snapshot and the changes after it. Each reader is left at the end of
   * its snapshot. Threads may read different partitions at once.
   *
   * @param removed is told the rule and clock of each open trigger whose rule has gone since
   * @throws WireException if they are of another format, or damaged
   */
  Pass read(
      List<ByteReader> readers, int partition, PassMaker maker, BiConsumer<String, Long> removed) {
    List<Head> heads = readers.stream().map(in -> readHead(in, partition)).toList();
    for (int at = 0; at < heads.size(); at++) {
      if (heads.get(at).follows != (at == 0 ? 0 : heads.get(at - 1).mark)) {
        throw new WireException("a checkpoint lacks the one before it");
      } else if (heads.get(at).rulesVersion > plan.edition().version()) {
        throw new WireException("a checkpoint is of rules that this monitor does not know yet");
      }
    }
    Head last = heads.get(heads.size() - 1);
    Pass pass = maker.make(last.coverage, last.nextSlice, last.judgedThrough);
    long latestMet =
        Slices.firstMicro(last.nextSlice) + last.coverage.clocks.skewSince(last.judgedThrough);
    pass.scope.output.broken.beginAfter(latestMet);
    Row scratch = new Row();
    Long2ObjectMap<long[]> lost = new Long2ObjectOpenHashMap<>();
    for (int at = 0; at < readers.size(); at++) {
      ByteReader in = readers.get(at);
      Renumbering renumbering = Renumbering.read(in, types.newReader(), plan);
      pass.scope.output.counts.read(in, plan, heads.get(at).format != FORMAT_OF_0_6_0);
      in.count(); // The length of the rows, which say themselves where they end.
      pass.rows.read(in, scratch, row -> row.translate(renumbering, removed), lost);
      pass.residences.read(in);
      pass.scope.ended.read(in);
      pass.scope.suspects.read(in);
      pass.scope.heldBack.read(in);
      pass.scope.keptSuspects.read(in);
      if (heads.get(at).format == FORMAT_OF_0_6_0) {
        pass.scope.output.left.beginAfter(latestMet);
      } else {
        pass.scope.output.left.read(in, heads.get(at).format > FORMAT_WITHOUT_DEBTS);
      }
      if (heads.get(at).format > FORMAT_WITHOUT_BACKLOGS) {
        pass.scope.recentSteps.read(in);
      }
    }
    if (!lost.isEmpty()) {
      lost.values().stream().flatMapToLong(Arrays::stream).forEach(use -> countLost(pass, use));
      pass.forget(0, Slices.lastMicro(last.nextSlice), "there was no room for more open matches");
    }
    if (last.format <= FORMAT_WITHOUT_DEBTS) {
      UnguardedRows.forget(pass, plan);
    }
    pass.restorePosition(last.afterHole);
    return pass;
  }

  static boolean hasDebts(Pages checkpoint) {
    return new ByteReader(checkpoint).count() > FORMAT_WITHOUT_DEBTS;
  }

  private void countLost(Pass pass, long use) {
    Slot slot = Use.slot(use) == 0 ? null : plan.slot(Use.slot(use));
    if (slot != null && slot.part == Slot.Part.TRIGGER && slot.check != null) {
      pass.scope.output.counts.addForgotten(Slices.firstMicro(pass.nextSlice), slot.check, use);
    }
  }

  private static Head readHead(ByteReader in, int partition) {
    int format = in.count();
    if (format < FORMAT_OF_0_6_0
        || format > FORMAT_VERSION
        || format == FORMAT_UNREAD
        || in.count() != partition) {
      throw new WireException(
          "this is no checkpoint of partition " + partition + " in format " + FORMAT_VERSION);
    }
    var head =
        new Head(
            format,
            in.int64(),
            in.int64(),
            in.count(),
            in.varint(),
            in.varint(),
            in.int8() != 0,
            readCoverage(in, format));
    if (format <= FORMAT_WITHOUT_DEBTS) {
      head.coverage.noteIdsInUseUntil(Slices.firstMicro(head.nextSlice));
    }
    return head;
  }

  private static Coverage readCoverage(ByteReader in, int format) {
    Coverage coverage = Coverage.read(in);
    if (format > FORMAT_WITHOUT_STANDSTILLS) {
      coverage.standstills.read(in);
    }
    coverage.readForScopes(format > FORMAT_WITHOUT_SCOPES ? in : null);
    return coverage;
  }
}
