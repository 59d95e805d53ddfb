package io.causeline.simulator;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;

/**
 * The envelopes that wait for a worker's next round. They are delivered node by node, so that one
 * node's recorder and log stay in the processor's cache.
 */
final class Inbox {
  private final List<Node> nodes;
  private final List<Queue<Envelope>> queues;
  private final int[] due;

  Inbox(List<Node> nodes) {
    this.nodes = nodes;
    queues = Stream.<Queue<Envelope>>generate(ArrayDeque::new).limit(nodes.size()).toList();
    due = new int[nodes.size()];
  }

  /** {@code place} is that of the envelope's node in this worker's list. */
  void add(int place, Envelope envelope) {
    queues.get(place).add(envelope);
  }

  /** Delivers what has come, but not what that sends in turn. Returns whether anything had. */
  boolean deliverRound() {
    boolean any = false;
    for (int place = 0; place < due.length; place++) {
      due[place] = queues.get(place).size();
      any |= due[place] > 0;
    }
    for (int place = 0; place < due.length; place++) {
      Node node = nodes.get(place);
      Queue<Envelope> queue = queues.get(place);
      for (int left = due[place]; left > 0; left--) {
        node.deliver(queue.remove());
      }
    }
    return any;
  }
}
