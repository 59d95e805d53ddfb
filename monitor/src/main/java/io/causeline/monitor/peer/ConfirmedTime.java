package io.causeline.monitor.peer;

import io.causeline.engine.host.Timing;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Tells agents the time once a majority of the monitors has confirmed it. A monitor that was frozen
 * with its clock is behind, and cannot know that until it hears its peers. So after a ping has come
 * it asks them for their times. Any majority has a clock that is right, so the latest of its times
 * is no earlier than the ping. See journal/decisions/times-bounded-from-both-sides.md.
 *
 * <p>Many pings share one question. The exchange thread runs all but {@link #asked}. Times are
 * microseconds.
 */
public final class ConfirmedTime {
  /** Is told the time, its error, and for how long the ping has waited. */
  public interface Listener {
    void told(long time, long error, long held);
  }

  /** A ping, which any question from this number on can confirm. */
  private record Waiting(long cameAt, long question, Listener listener) {}

  /** The most that cluster time was ahead of the own monotonic clock as a question left. */
  private record Answer(long question, long highestOffset) {}

  private final Surroundings around;
  private final Deque<Waiting> waiting = new ArrayDeque<>();
  private final Map<String, Answer> answers = new HashMap<>();
  private long nextQuestion;

  /** Questions that left before this were another process's, whose clock meant something else. */
  private final long startedAt;

  public ConfirmedTime(Surroundings around) {
    this.around = around;
    startedAt = around.monotonic().getAsLong();
  }

  /** The listener is never told if no majority answers. Its agent then calls another monitor. */
  public void whenConfirmed(Listener listener) {
    waiting.add(new Waiting(around.monotonic().getAsLong(), nextQuestion, listener));
    if (waiting.size() == 1) {
      tell(false);
      ask();
    }
  }

  /** Takes what answers there are, and repeats a question that may have been lost. */
  public void tick() {
    long now = around.monotonic().getAsLong();
    waiting.removeIf(ping -> now - ping.cameAt > Timing.MONITOR_SILENT);
    tell(true);
    ask();
  }

  /** Takes a peer's question, on any thread. */
  public void asked(String peer, byte[] question) {
    ClusterClock clock = around.clock();
    if (clock.known()) {
      ByteWriter answer = new ByteWriter(3 * Long.BYTES).raw(question, 0, question.length);
      answer.int64(clock.now() + clock.ownError());
      around.links().send(peer, Topic.TIME_TOLD, answer.toArray());
    }
  }

  /** Takes a peer's answer. */
  public void answered(String peer, byte[] body) {
    ByteReader in = new ByteReader(body);
    long question = in.int64();
    long askedAt = in.int64();
    long latestPossible = in.int64();
    if (askedAt < startedAt || question >= nextQuestion) {
      return;
    }
    answers.merge(
        peer,
        new Answer(question, latestPossible - askedAt),
        (old, fresh) -> old.question > fresh.question ? old : fresh);
    tell(false);
    if (!waiting.isEmpty() && waiting.getFirst().question == nextQuestion) {
      ask();
    }
  }

  private void ask() {
    if (waiting.isEmpty()) {
      return;
    }
    ByteWriter question = new ByteWriter(2 * Long.BYTES);
    byte[] body = question.int64(nextQuestion++).int64(around.monotonic().getAsLong()).toArray();
    around.peers().otherVoters().forEach(peer -> around.links().send(peer, Topic.TIME_ASKED, body));
  }

  /**
   * A peer that reads a question late seems to be ahead, as one does that has run on. Unless {@code
   * impatient}, the remaining peers get their chance to show which it is.
   */
  private void tell(boolean impatient) {
    List<String> others = around.peers().otherVoters();
    int needed = around.peers().othersForMajority();
    while (!waiting.isEmpty()) {
      long question = waiting.getFirst().question;
      long[] offsets =
          others.stream()
              .map(answers::get)
              .filter(answer -> answer != null && answer.question >= question)
              .mapToLong(Answer::highestOffset)
              .sorted()
              .toArray();
      if (offsets.length < needed) {
        return;
      }
      long now = around.monotonic().getAsLong();
      long time = around.clock().now();
      long error = around.clock().error();
      long behind = needed == 0 ? 0 : now + offsets[needed - 1] - (time + error);
      // Monitors read in rounds, so every answer seems a little ahead.
      behind = behind > FreezeVote.FREEZE_MICROS_MIN ? behind : 0;
      if (behind > 0 && !impatient && offsets.length < others.size()) {
        return;
      }
      long half = (behind + 1) / 2;
      while (!waiting.isEmpty() && waiting.getFirst().question == question) {
        Waiting ping = waiting.removeFirst();
        ping.listener.told(time + half, error + half, now - ping.cameAt);
      }
    }
  }
}
