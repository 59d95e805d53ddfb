package io.causeline.engine.order;

import io.causeline.engine.loss.Doubt;
import io.causeline.engine.plan.Answer;
import io.causeline.engine.protocol.Vertex;
import io.causeline.engine.protocol.Walk;
import io.causeline.wire.Role;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Which records are of the two events' own actors, which a {@code through} lets a path pass.
 *
 * <p>Only questions can tell that of a persistent actor: its namesake elsewhere may have another
 * journal, and its set-up has no persistence id yet. So a search takes such records on trust. If
 * the path that it finds has one that fails the proof, it begins again without that actor.
 *
 * @param refused the actors that have failed, each with a no or an unknown
 */
record OwnActors(Map<Home, Answer> refused) {
  static final OwnActors ON_TRUST = new OwnActors(Map.of());

  private static final int SEARCHES_MAX = 4;

  /** One actor in one actor system. */
  record Home(long actor, int node) {
    static Home of(Vertex record) {
      return new Home(record.actor, record.node());
    }
  }

  private record SetUp(long record, long until) {}

  /** Gives the search's answer, with no path that rests on trust. It throws while it waits. */
  static Order prove(
      Graph graph,
      Vertex from,
      Vertex to,
      @Nullable Through through,
      Function<OwnActors, Order> search) {
    OwnActors own = ON_TRUST;
    for (int left = SEARCHES_MAX; left > 0; left--) {
      Order order = search.apply(own);
      OwnActors next =
          through == null || order.answer() != Answer.YES
              ? null
              : own.withoutStranger(graph, recordsOf(graph, from, order), to, through);
      if (next == null) {
        return order;
      }
      own = next;
    }
    return Order.unknown(Doubt.HAND_OFF);
  }

  static List<Vertex> recordsOf(Graph graph, Vertex from, Order order) {
    List<Vertex> path = new ArrayList<>();
    order
        .path()
        .forEach(
            (long id) -> path.add(id == from.id ? from : Objects.requireNonNull(graph.peek(id))));
    return path;
  }

  /** Whether a search may take a record for one of that end's actor. It asks no question. */
  Answer include(Graph graph, Vertex record, Vertex end) {
    return needsProof(record, end)
        ? refused.getOrDefault(Home.of(record), Answer.YES)
        : byIdentity(graph, record, end);
  }

  private static boolean needsProof(Vertex record, Vertex end) {
    return isPersistent(record) && isPersistent(end)
        ? record.namesakes() == end.namesakes() && !record.sharesHomeWith(end)
        : mayBeSetUpOfKind(record, end) || mayBeSetUpOfKind(end, record);
  }

  /** An actor becomes persistent only before its first step. */
  private static boolean mayBeSetUpOfKind(Vertex record, Vertex persistent) {
    return record.step == 0
        && record.type.role.nature() == Role.Nature.PLAIN
        && isPersistent(persistent)
        && (record.type.role.provisional()
            || record.type.role.kind().equals(persistent.type.role.kind()));
  }

  private static boolean isPersistent(Vertex record) {
    return record.type.role.nature() == Role.Nature.PERSISTENT;
  }

  /** An entity is known by its id, whose form may have changed between the two records. */
  private static Answer byIdentity(Graph graph, Vertex record, Vertex end) {
    Role one = record.type.role;
    Role other = end.type.role;
    if (record.namesakes() == end.namesakes()) {
      boolean same =
          one.nature() != Role.Nature.ENTITY
              || graph.coverage.shareCluster(record.node(), one.home(), end.node(), other.home());
      return same ? Answer.YES : Answer.UNKNOWN;
    }
    boolean comparable =
        one.idComparable()
            && other.idComparable()
            && one.identityScheme() == other.identityScheme();
    boolean entities = one.nature() == Role.Nature.ENTITY && other.nature() == Role.Nature.ENTITY;
    return !comparable && entities && one.kind().equals(other.kind()) ? Answer.UNKNOWN : Answer.NO;
  }

  /** Null if every record of the path may be passed. */
  private @Nullable OwnActors withoutStranger(
      Graph graph, List<Vertex> path, Vertex to, Through through) {
    Vertex from = path.get(0);
    Set<Home> proven = handedOver(path);
    for (Vertex record : path) {
      if ((needsProof(record, from) || needsProof(record, to))
          && !proven.contains(Home.of(record))) {
        Answer own = through.names(record);
        for (Vertex end : List.of(from, to)) {
          own = own == Answer.YES ? own : own.or(isOf(graph, record, end, to.clock, proven));
        }
        if (own != Answer.YES) {
          Map<Home, Answer> more = new HashMap<>(refused);
          more.put(Home.of(record), own);
          return new OwnActors(more);
        }
        proven.add(Home.of(record));
      }
    }
    return null;
  }

  /** The two ends, and the namesakes that the path joins to one of them with no message. */
  private static Set<Home> handedOver(List<Vertex> path) {
    int last = path.size() - 1;
    Set<Home> own = new HashSet<>(List.of(Home.of(path.get(0)), Home.of(path.get(last))));
    for (int at = 0; at < last; at++) {
      if (goesOn(path.get(at), path.get(at + 1)) && own.contains(Home.of(path.get(at)))) {
        own.add(Home.of(path.get(at + 1)));
      }
    }
    for (int at = last; at > 0; at--) {
      if (goesOn(path.get(at - 1), path.get(at)) && own.contains(Home.of(path.get(at)))) {
        own.add(Home.of(path.get(at - 1)));
      }
    }
    return own;
  }

  private static boolean goesOn(Vertex earlier, Vertex later) {
    return later.type.repeatsStart()
        ? later.previous == earlier.id
        : later.namesakes() == earlier.namesakes() && later.cause != earlier.id;
  }

  private static Answer isOf(Graph graph, Vertex record, Vertex end, long until, Set<Home> proven) {
    if (!needsProof(record, end)) {
      return byIdentity(graph, record, end);
    }
    Vertex one = afterSetUp(graph, record, until);
    Vertex other = afterSetUp(graph, end, until);
    if (one == null || other == null) {
      return Answer.UNKNOWN;
    } else if (one.namesakes() != other.namesakes()) {
      return Answer.NO;
    }
    boolean same =
        one.sharesHomeWith(other)
            || (isPersistent(end) && proven.contains(Home.of(one)))
            || graph.handOffs.inOrder(one, other) == Answer.YES
            || graph.handOffs.inOrder(other, one) == Answer.YES;
    return same ? Answer.YES : Answer.UNKNOWN;
  }

  /** A record with the identity that this one's actor went on with, or null if that is unknown. */
  private static @Nullable Vertex afterSetUp(Graph graph, Vertex record, long until) {
    if (isPersistent(record) || record.onStrand) {
      return isPersistent(record) ? record : null;
    }
    long last = until + graph.skewSince(record.clock);
    Cone own =
        graph.resume(
            new SetUp(record.id, last),
            () -> new Cone(graph, record, Walk.OWN, last, 2, any -> true));
    own.growUntil(() -> own.reached.records().anyMatch(OwnActors::endsSetUp));
    boolean whole = !own.partial && !graph.coverage.hasLost(record.node(), record.clock, last);
    return own.reached
        .records()
        .filter(OwnActors::endsSetUp)
        .findFirst()
        .orElse(whole ? record : null);
  }

  private static boolean endsSetUp(Vertex record) {
    return isPersistent(record) || record.step > 0;
  }
}
