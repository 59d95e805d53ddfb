package io.causeline.engine;

import io.causeline.engine.log.ActorIndex;
import io.causeline.engine.log.ChildLinker;
import io.causeline.engine.log.NodeLog;
import io.causeline.engine.log.StepLog;
import io.causeline.engine.loss.Coverage;
import io.causeline.engine.loss.FleetGaps;
import io.causeline.engine.loss.IdChanges;
import io.causeline.engine.match.Matcher;
import io.causeline.wire.BatchHeader;
import io.causeline.wire.Notice;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Takes batches in, in phases that need no locks: read by node, link by stripe, file by key. */
final class Ingestion {
  /** More broken links than this in one round count as one span. */
  private static final int BROKEN_LINKS_APART = 64;

  private final StepLog log;
  private final ActorIndex index;
  private final Coverage coverage;
  private final FleetGaps gaps;
  private final Matcher matcher;
  private final Team team;
  private final ChildLinker[] linkers;
  private final Reading[] readings;
  private boolean joinsMidRun = true;

  private record Arrival(BatchHeader header, byte[] batch) {}

  Ingestion(
      StepLog log,
      ActorIndex index,
      Coverage coverage,
      FleetGaps gaps,
      Matcher matcher,
      Team team) {
    this.log = log;
    this.index = index;
    this.coverage = coverage;
    this.gaps = gaps;
    this.matcher = matcher;
    this.team = team;
    linkers = new ChildLinker[team.size()];
    Arrays.setAll(linkers, stripe -> new ChildLinker(log));
    readings = new Reading[team.size()];
    Arrays.setAll(readings, thread -> new Reading(log, index, matcher.router(thread), team.size()));
  }

  void planChanged() {
    Stream.of(readings).forEach(reading -> reading.countStepsOf(matcher.steppedKinds()));
  }

  /** From now on, a stream that begins late is a loss and not just where the step log starts. */
  void hasJoined() {
    joinsMidRun = false;
  }

  long messages() {
    return Stream.of(readings).mapToLong(reading -> reading.messages).sum();
  }

  void ingest(List<byte[]> batches) {
    Map<NodeLog, List<Arrival>> byNode = new LinkedHashMap<>();
    for (byte[] batch : batches) {
      BatchHeader header = BatchHeader.read(batch);
      NodeLog node = log.node(header.node());
      List<Arrival> arrivals = byNode.computeIfAbsent(node, unused -> new ArrayList<>());
      if (joinsMidRun && !node.everRead() && arrivals.isEmpty() && header.number() > 0) {
        log.startsAfter(header.latestEarlier());
      }
      arrivals.add(new Arrival(header, batch));
      if (header.clockErrorMicros() <= Engine.CLOCK_ERROR_MICROS_MAX) {
        coverage.clocks.add(header.watermark(), header.clockErrorMicros());
      }
      for (Notice notice : header.notices()) {
        if (notice instanceof Notice.Loss loss) {
          gaps.loss(node, loss);
        }
      }
    }
    List<Map.Entry<NodeLog, List<Arrival>>> nodes = List.copyOf(byNode.entrySet());
    team.forEach(
        nodes.size(),
        (thread, item) -> {
          for (Arrival arrival : nodes.get(item).getValue()) {
            readings[thread].appender.append(
                nodes.get(item).getKey(), arrival.header(), arrival.batch());
          }
        });
    team.forEach(team.size(), (thread, stripe) -> link(stripe, byNode.keySet()));
    matcher.insertRouted();
    noteTrouble();
  }

  private void link(int stripe, Iterable<NodeLog> senders) {
    for (NodeLog sender : senders) {
      if (sender.id % team.size() == stripe) {
        linkers[stripe].retry(sender);
      }
    }
    for (Reading reading : readings) {
      linkers[stripe].link(reading.children[stripe]);
      index
          .incarnations(stripe)
          .add(reading.lifecycles[stripe], coverage.clocks.skewSince(coverage.complete()));
      index.latestSteps(stripe).add(reading.steps[stripe]);
      reading.children[stripe].clear();
      reading.lifecycles[stripe].clear();
    }
  }

  private void noteTrouble() {
    for (int stripe = 0; stripe < team.size(); stripe++) {
      index.incarnations(stripe).closeCalls.forEach(coverage::noteCloseHandOff);
      index.incarnations(stripe).closeCalls.clear();
    }
    List<Reading.Hole> holes = new ArrayList<>();
    for (Reading reading : readings) {
      for (LongArrayList steps : reading.steps) {
        matcher.stepped(steps);
        steps.clear();
      }
      holes.addAll(reading.holes);
      reading.holes.clear();
      reading.abandoned.forEach(coverage::abandonEntities);
      reading.abandoned.clear();
      coverage.idChanges.addAll(reading.idChanges);
      reading.idChanges = new IdChanges();
      reading.stepsWithoutId.forEach(
          (kind, clocks) -> coverage.noteStepsWithoutId(kind, clocks.getMin(), clocks.getMax()));
      reading.stepsWithoutId.clear();
      LongArrayList broken = reading.brokenLinks;
      if (broken.size() > BROKEN_LINKS_APART) {
        broken.unstableSort(null);
        coverage.loseLinks(broken.getLong(0), broken.topLong());
      } else {
        broken.forEach((long clock) -> coverage.loseLinks(clock, clock));
      }
      broken.clear();
    }
    noteHoles(holes);
  }

  /** Holes on a few nodes are told apart. A skip over the whole fleet is one hole. */
  private void noteHoles(List<Reading.Hole> holes) {
    if (holes.size() > 8 && holes.stream().map(Reading.Hole::node).distinct().count() > 2) {
      matcher.hole(
          holes.stream().mapToLong(Reading.Hole::from).min().orElseThrow(),
          holes.stream().mapToLong(Reading.Hole::to).max().orElseThrow(),
          "",
          "records of many nodes are missing: " + holes.get(0).reason());
      return;
    }
    for (Reading.Hole hole : holes) {
      matcher.hole(
          hole.from(),
          hole.to(),
          hole.node().name,
          "records of " + hole.node().name + " are missing: " + hole.reason());
    }
  }

  /** Forgets the expired records that indexes and silent nodes' receives still name. */
  void purge() {
    team.forEach(
        team.size(),
        (thread, stripe) -> {
          index.purge(stripe);
          log.nodes().stream()
              .filter(node -> node.id % team.size() == stripe)
              .forEach(linkers[stripe]::retry);
        });
  }
}
