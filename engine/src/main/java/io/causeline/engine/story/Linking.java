package io.causeline.engine.story;

import io.causeline.engine.chain.ChainBuilder;
import io.causeline.engine.chain.Flow;
import io.causeline.engine.host.Moment;
import io.causeline.engine.host.NodesById;
import io.causeline.engine.loss.Coverage;
import io.causeline.engine.order.Directory;
import io.causeline.engine.order.Effects;
import io.causeline.engine.order.Followers;
import io.causeline.engine.order.Graph;
import io.causeline.engine.order.NotYet;
import io.causeline.engine.protocol.Vertex;
import io.causeline.engine.protocol.Walk;
import io.causeline.wire.RecordKind;
import io.causeline.wire.Slices;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Joins a story's records to their causes and effects, with the code that makes reports' chains.
 */
final class Linking {
  /** A message that does not carry the key is shown if it was received so soon. */
  private static final long RECEIVED_WITHIN = 2_000_000;

  /** After so many rounds of questions, what has not come counts as lost. */
  private static final int ROUNDS_MAX = 400;

  /** Nor is anything more asked once the records take so much heap. */
  private static final long FETCHED_BYTES_MAX = 16 << 20;

  private static final int RECEIVES_MAX = 2 * ChainBuilder.EVENTS_MAX;

  private final Asker asker;
  private final Graph graph;
  private final Flow flow;
  private int rounds;
  private boolean lacksEffects;
  private boolean isCutShort;

  /**
   * All slices up to {@code lastSlice} are taken for old, so that no directory of them is needed.
   */
  Linking(Asker asker, NodesById roster, long lastSlice, Flow flow) {
    this.asker = asker;
    this.flow = flow;
    long end = Slices.lastMicro(lastSlice);
    // No outline has been read, so nothing may be concluded from what none has said.
    Coverage unknown = new Coverage();
    unknown.forget(1, end);
    graph =
        new Graph(
            new Directory(),
            roster,
            unknown,
            new Moment(lastSlice, end, end, end),
            ChainBuilder.EVENTS_MAX,
            never -> false);
  }

  /** The same records by clock, less the tentative steps that turned out to be none. */
  List<Vertex> withOutcomes(Collection<Vertex> records) {
    List<Vertex> settled = graph.offer(records);
    return whenAnswered(() -> settled.stream().sorted(Vertex.BY_CLOCK).toList());
  }

  /** The matches, so many of each one's nearest causes, and the receives of what they sent. */
  ChainBuilder around(List<Vertex> matches, int causes) {
    Followers followers = new Followers(graph, matches, RECEIVED_WITHIN);
    return whenAnswered(
        () -> {
          ChainBuilder chain = newChain(matches);
          NotYet.afterAll(matches, match -> chain.addCauses(match.id, causes));
          NotYet.afterAll(receives(followers.await()), it -> chain.addCauses(it.id, 1));
          matches.stream()
              .filter(Linking::isOwnStep)
              .collect(Collectors.groupingBy(it -> List.of(it.actor, (long) it.node())))
              .values()
              .forEach(steps -> chain.addSteps(steps, false));
          return chain;
        });
  }

  private static boolean isOwnStep(Vertex record) {
    RecordKind kind = record.kind();
    return kind == RecordKind.STEP || kind == RecordKind.START || kind == RecordKind.STOP;
  }

  ChainBuilder causesOf(long record) {
    return whenAnswered(
        () -> {
          ChainBuilder chain = newChain(find(List.of(record)));
          chain.addCauses(record);
          return chain;
        });
  }

  ChainBuilder effectsOf(List<Long> records, long until) {
    return whenAnswered(
        () -> {
          List<Vertex> first = find(records);
          ChainBuilder chain = newChain(first);
          List<Vertex> all = new ArrayList<>(first);
          NotYet.afterAll(
              first,
              it -> {
                Effects.Found found = Effects.nearest(graph, it, until, ChainBuilder.EVENTS_MAX);
                lacksEffects |= found.cutShort();
                all.addAll(found.records());
              });
          all.removeIf(it -> !isOnAWay(it));
          all.sort(Vertex.BY_CLOCK);
          NotYet.afterAll(all, it -> chain.addCauses(it.id, 1));
          return chain;
        });
  }

  /** An aside, or a record that gathers completions, is shown where a message comes through it. */
  private static boolean isOnAWay(Vertex record) {
    boolean passesOn = record.kind() == RecordKind.ASIDE || record.type.gathersCompletions();
    return passesOn
        ? record.receivesMessage()
        : record.type.isShown() && !record.type.isTentative();
  }

  /** Whether {@link #effectsOf} may have left some out. */
  boolean lacksEffects() {
    return lacksEffects;
  }

  /** Whether some records that exist were left out, for want of room. */
  boolean isCutShort() {
    return isCutShort;
  }

  private List<Vertex> receives(List<Vertex> records) {
    List<Vertex> all =
        records.stream()
            .filter(it -> it.receivesMessage() && it.type.isShown() && !it.type.isTentative())
            .sorted(Vertex.BY_CLOCK)
            .toList();
    isCutShort |= all.size() > RECEIVES_MAX;
    return all.subList(0, Math.min(all.size(), RECEIVES_MAX));
  }

  private List<Vertex> find(List<Long> records) {
    return records.stream()
        .map(id -> graph.find(id, Walk.CAUSES, 0))
        .filter(Objects::nonNull)
        .toList();
  }

  private ChainBuilder newChain(List<Vertex> byClock) {
    return new ChainBuilder(graph, byClock.isEmpty() ? 0 : byClock.get(0).clock, flow);
  }

  private <T> T whenAnswered(Supplier<T> work) {
    while (true) {
      try {
        if (graph.findOutcomes()) {
          return work.get();
        }
      } catch (NotYet question) {
        // It is done again from the top, once the graph has the answers.
      }
      if (rounds > 2 * ROUNDS_MAX) {
        throw new IllegalStateException("a story waits, and has no question");
      }
      boolean hasRoom = graph.fetchedBytes() < FETCHED_BYTES_MAX;
      boolean asks = rounds++ < ROUNDS_MAX && hasRoom;
      if (asks) {
        asker.answer(graph.open());
      }
      isCutShort |=
          !hasRoom || graph.open().stream().anyMatch(it -> it.reply.cutAt != Long.MAX_VALUE);
      graph.answered(asks);
    }
  }
}
