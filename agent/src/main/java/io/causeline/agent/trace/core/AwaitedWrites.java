package io.causeline.agent.trace.core;

import io.causeline.agent.trace.Node;
import io.causeline.recorder.JournalState;
import io.causeline.wire.Stamp;
import io.causeline.wire.WriteOutcome;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * An actor's unconfirmed events, from the first whose {@code persists} a rule names. That is
 * recorded only when the journal answers, and yet comes before any query that reads the event.
 */
final class AwaitedWrites {
  private record Write(long number, JournalState event, long clock, long last) {}

  private final Queue<Write> writes = new ArrayDeque<>(1);

  boolean isEmpty() {
    return writes.isEmpty();
  }

  /**
   * Records that the actor is about to write the event with this sequence number.
   *
   * @param last the state after its atomic write, or 0 if it is alone in that
   */
  void add(Frame frame, long number, JournalState event, long last) {
    frame.open();
    Node.recorder().crossings().awaitedWriting(frame.context, event, last);
    OpenWrites.begin(this);
    writes.add(new Write(number, event, Stamp.clock(frame.context.stampBits()), last));
  }

  /** How many events follow this one in its atomic write. */
  int countAfter(long number) {
    long last = 0;
    int count = 0;
    for (Write write : writes) {
      if (write.number == number) {
        last = write.last;
      } else if (write.number > number && (last == 0 || write.last != last)) {
        break;
      } else if (write.number > number) {
        count++;
      }
    }
    return count;
  }

  /** Records what became of the events up to this number. */
  void settleThrough(Frame frame, long number, WriteOutcome outcome) {
    while (!writes.isEmpty() && writes.element().number <= number) {
      Write write = writes.remove();
      frame.open();
      Node.recorder().crossings().confirmed(frame.context, write.event, outcome, write.clock);
    }
    if (writes.isEmpty()) {
      OpenWrites.end(this);
    }
  }
}
