package io.causeline.engine.owner;

import io.causeline.engine.plan.Plan;
import io.causeline.engine.plan.RecordType;
import io.causeline.engine.plan.RecordTypes;
import io.causeline.engine.state.RowSurvey;
import io.causeline.wire.batch.Definitions;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Frees the types of record that past versions of the rules have left. From one edit on it marks
 * those that are read or that a row has. It frees the rest at a later edit, when all that is cached
 * by a type's number is dropped anyway.
 */
final class TypeSweep {
  private final RecordTypes types;
  private final Plan plan;
  private final Map<Integer, Partition> partitions;
  private final Queue<Integer> unsurveyed = new ArrayDeque<>();
  private Definitions<RecordType> reader;
  private boolean marking;
  private int keptLast;

  TypeSweep(RecordTypes types, Plan plan, Map<Integer, Partition> partitions) {
    this.types = types;
    this.plan = plan;
    this.partitions = partitions;
    reader = types.newReader();
  }

  /** A reader marks a type only when it first meets it, so each marking has a new one. */
  Definitions<RecordType> reader() {
    return reader;
  }

  /** Call it just before the plan takes another version of the rules. */
  void beforeEdit() {
    if (marking && unsurveyed.isEmpty()) {
      types.freeUnmarked();
      keptLast = types.size();
      marking = false;
    }
    if (!marking && types.size() > 2 * keptLast) {
      marking = true;
      types.unmarkAll();
      reader = types.newReader();
      unsurveyed.addAll(partitions.keySet());
    }
  }

  /** Reads one partition's rows at most. Call it while no pass is at work. */
  void takeTurn() {
    Partition partition = unsurveyed.isEmpty() ? null : partitions.get(unsurveyed.remove());
    if (partition != null) {
      mark(partition.pass);
      mark(partition.latePass);
    }
  }

  private void mark(@Nullable Pass pass) {
    if (pass != null) {
      RowSurvey.of(pass.rows, pass.rows.keys(), plan.slots().size()).types().forEach(types::mark);
    }
  }
}
