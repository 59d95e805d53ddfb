package io.causeline.monitor.check;

import io.causeline.engine.host.HeapPool;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;

/**
 * Holds messages for one half of the engine until its next turn, within a limit. The engine asks
 * again for whatever is dropped. Any thread may add, and one takes.
 */
final class Mailbox {
  private final HeapPool.Share share;
  private final Queue<Letter> letters = new ConcurrentLinkedQueue<>();
  private final AtomicLong bytes = new AtomicLong();

  private record Letter(String from, byte[] message) {}

  Mailbox(HeapPool.Share share) {
    this.share = share;
  }

  void add(String from, byte[] message) {
    if (bytes.get() < share.roomWith(bytes.get())) {
      bytes.addAndGet(message.length);
      letters.add(new Letter(from, message));
    }
  }

  void drainTo(BiConsumer<String, byte[]> receiver) {
    for (Letter letter = letters.poll(); letter != null; letter = letters.poll()) {
      bytes.addAndGet(-letter.message.length);
      receiver.accept(letter.from, letter.message);
    }
    share.hold(bytes.get());
  }
}
