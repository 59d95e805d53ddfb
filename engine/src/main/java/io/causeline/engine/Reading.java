package io.causeline.engine;

import io.causeline.engine.log.ActorIndex;
import io.causeline.engine.log.Appender;
import io.causeline.engine.log.Graph;
import io.causeline.engine.log.NodeLog;
import io.causeline.engine.log.StepLog;
import io.causeline.engine.log.Vertex;
import io.causeline.engine.loss.IdChanges;
import io.causeline.engine.match.Router;
import io.causeline.wire.Keys;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Role;
import io.causeline.wire.Stamp;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;

/**
 * One thread's share of reading batches. It writes only its own nodes' logs. Whatever concerns
 * another node or a shared index is put aside, by stripe, for the next phase.
 */
final class Reading implements Appender.Trouble {
  record Hole(NodeLog node, long from, long to, String reason) {}

  final Appender appender;
  final LongArrayList[] children;
  final LongArrayList[] lifecycles;
  final LongArrayList[] steps;
  final List<Hole> holes = new ArrayList<>();
  final LongArrayList brokenLinks = new LongArrayList();
  final LongArrayList abandoned = new LongArrayList();
  IdChanges idChanges = new IdChanges();
  final Map<String, LongSummaryStatistics> stepsWithoutId = new HashMap<>();
  long messages;

  private final Graph graph;
  private final ActorIndex index;
  private final Router router;
  private Set<String> steppedKinds = Set.of();

  /** By role: those of its kinds whose steps some window counts. */
  private String[][] steppedByRole = new String[0][];

  Reading(StepLog log, ActorIndex index, Router router, int stripes) {
    this.graph = new Graph(log);
    this.index = index;
    this.router = router;
    children = lists(stripes);
    lifecycles = lists(stripes);
    steps = lists(stripes);
    appender = new Appender(log, this::read, this);
  }

  void countStepsOf(Set<String> kinds) {
    steppedKinds = kinds;
    steppedByRole = new String[0][];
  }

  private void read(Vertex record) {
    if (record.receivesMessage()) {
      addPair(children[Stamp.node(record.cause) % children.length], record.cause, record.id);
    }
    if (record.kind == RecordKind.STEP) {
      messages++;
      for (String kind : steppedKinds(record)) {
        Role role = graph.role(record);
        if (!role.idComparable()) {
          stepsWithoutId
              .computeIfAbsent(kind, unused -> new LongSummaryStatistics())
              .accept(record.clock);
          continue;
        }
        boolean entity = role.nature() == Role.Nature.ENTITY && kind.equals(role.kind());
        long address =
            entity ? record.actor : Appender.address(kind, Keys.code(graph.actorId(record.id)));
        addPair(steps[index.stripe(address)], address, entity ? record.id : -record.id);
      }
    } else if ((record.kind == RecordKind.START || record.kind == RecordKind.STOP)
        && graph.isEntity(record)) {
      idChanges.noteStartOrStop(graph.role(record), record.clock);
      addPair(
          lifecycles[index.stripe(record.actor)],
          record.actor,
          record.kind == RecordKind.START ? record.id : -record.id);
    }
    router.route(record);
  }

  private String[] steppedKinds(Vertex record) {
    if (record.role >= steppedByRole.length) {
      steppedByRole = Arrays.copyOf(steppedByRole, record.role + 1);
    }
    String[] kinds = steppedByRole[record.role];
    if (kinds == null) {
      kinds =
          graph.role(record).kinds().stream().filter(steppedKinds::contains).toArray(String[]::new);
      steppedByRole[record.role] = kinds;
    }
    return kinds;
  }

  @Override
  public void hole(NodeLog node, long from, long to, String reason) {
    holes.add(new Hole(node, from, to, reason));
  }

  @Override
  public void brokenLink(long clock) {
    brokenLinks.add(clock);
  }

  @Override
  public void abandonedEntities(long clock) {
    abandoned.add(clock);
  }

  private static void addPair(LongArrayList list, long first, long second) {
    list.add(first);
    list.add(second);
  }

  private static LongArrayList[] lists(int count) {
    LongArrayList[] lists = new LongArrayList[count];
    Arrays.setAll(lists, unused -> new LongArrayList());
    return lists;
  }
}
