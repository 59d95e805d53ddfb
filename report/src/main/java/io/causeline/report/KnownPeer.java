package io.causeline.report;

import java.util.List;
import java.util.stream.Stream;

/**
 * One run of a peer with no agent, as the ledger stores it. Times are microseconds of cluster time.
 *
 * @param knowers the nodes that know it and have not ended, in rising order
 * @param knownAt a time at which it was still there
 * @param goneAt when it went, or 0
 * @param unwatchedSince since when it may run with no live node that knows it, or 0
 */
public record KnownPeer(
    String name,
    List<Integer> knowers,
    long metAt,
    long knownAt,
    long goneAt,
    long unwatchedSince) {
  public KnownPeer {
    knowers = List.copyOf(knowers);
  }

  KnownPeer with(int node, long at) {
    List<Integer> more =
        Stream.concat(knowers.stream(), Stream.of(node)).distinct().sorted().toList();
    return new KnownPeer(
        name, more, Math.min(metAt, at), Math.max(knownAt, at), goneAt, unwatchedSince);
  }

  KnownPeer without(int node, long at) {
    List<Integer> rest = knowers.stream().filter(it -> it != node).toList();
    return new KnownPeer(name, rest, metAt, Math.max(knownAt, at), goneAt, unwatchedSince);
  }

  KnownPeer withGoneAt(long time) {
    return new KnownPeer(name, knowers, metAt, knownAt, time, unwatchedSince);
  }

  KnownPeer withUnwatchedSince(long time) {
    return new KnownPeer(name, knowers, metAt, knownAt, goneAt, time);
  }
}
