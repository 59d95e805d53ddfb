package io.causeline.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The workers of one process. They hand each other a round's envelopes at once, in memory. */
final class Siblings {
  private final List<Queue<List<Envelope>>> mailboxes;
  private final AtomicInteger lowest = new AtomicInteger(Integer.MAX_VALUE);

  /**
   * By the number of each node's place, the id that the monitors gave to the node that is there.
   */
  final Map<Integer, Integer> monitorIds = new ConcurrentHashMap<>();

  /** The ids of the nodes that have left their cluster, in that order. */
  final List<Integer> removed = new CopyOnWriteArrayList<>();

  /** The same for those that have joined since the start. */
  final List<Integer> joined = new CopyOnWriteArrayList<>();

  private final CountDownLatch unready;
  private final CountDownLatch withoutIds;
  private final CountDownLatch unfinished;

  Siblings(int count) {
    mailboxes =
        Stream.<Queue<List<Envelope>>>generate(ConcurrentLinkedQueue::new).limit(count).toList();
    unready = new CountDownLatch(count);
    withoutIds = new CountDownLatch(count);
    unfinished = new CountDownLatch(count);
  }

  /** One worker's end. Workers are numbered by their place in the process. */
  final class Port {
    private final int place;
    private final List<List<Envelope>> outgoing = new ArrayList<>();
    private boolean finished;

    Port(int place) {
      this.place = place;
      mailboxes.forEach(mailbox -> outgoing.add(new ArrayList<>()));
    }

    /** Returns when every worker has called it, with the lowest of the numbers that they gave. */
    int awaitAll(int number) throws InterruptedException {
      lowest.accumulateAndGet(number, Math::min);
      unready.countDown();
      unready.await();
      return lowest.get();
    }

    /** Returns when every worker has added the ids of other processes' nodes. */
    void awaitIds() throws InterruptedException {
      withoutIds.countDown();
      withoutIds.await();
    }

    void send(int sibling, Envelope envelope) {
      outgoing.get(sibling).add(envelope);
    }

    void flush() {
      for (int sibling = 0; sibling < outgoing.size(); sibling++) {
        int size = outgoing.get(sibling).size();
        if (size > 0) {
          mailboxes.get(sibling).add(outgoing.set(sibling, new ArrayList<>(size)));
        }
      }
    }

    void receive(Consumer<Envelope> onEnvelope) {
      Queue<List<Envelope>> mailbox = mailboxes.get(place);
      for (List<Envelope> batch = mailbox.poll(); batch != null; batch = mailbox.poll()) {
        batch.forEach(onEnvelope);
      }
    }

    /** Says that this worker expects nothing more, and returns whether all have said so. */
    boolean finish() {
      if (!finished) {
        finished = true;
        unfinished.countDown();
      }
      return unfinished.getCount() == 0;
    }
  }
}
