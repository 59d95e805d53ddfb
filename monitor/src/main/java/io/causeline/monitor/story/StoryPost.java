package io.causeline.monitor.story;

import io.causeline.engine.host.Timing;
import io.causeline.monitor.net.PeerNetwork;
import io.causeline.monitor.peer.Peers;
import io.causeline.monitor.peer.Surroundings;
import io.causeline.monitor.peer.Topic;
import io.causeline.monitor.runaway.Runaways;
import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Carries a story's messages to every live monitor, and their answers back. The asker repeats a
 * message until it has the answer, which makes up for a lost one and shows that it is still wanted.
 */
final class StoryPost {
  private static final long WANTED_MICROS = 5 * Timing.RETRY;
  private static final long POLL_MILLIS = 50;

  private enum Kind {
    ASKS,
    ANSWERS,
    /** The monitor cannot answer, so others' copies must serve. */
    DECLINES
  }

  private record Ticket(String asker, long number) {}

  private record Answer(String from, Kind kind, ByteReader body) {}

  /** Works out an answer, or gives null if it cannot. It is told whether one is still wanted. */
  interface Answerer {
    byte @Nullable [] answer(long subject, byte[] message, BooleanSupplier isWanted);
  }

  private final Surroundings around;
  private final Runaways runaways;
  private final Executor answering;
  private final Answerer answerer;
  private final Map<Long, BlockingQueue<Answer>> awaited = new ConcurrentHashMap<>();
  private final Map<Ticket, Long> lastAskedAt = new ConcurrentHashMap<>();

  StoryPost(Surroundings around, Runaways runaways, Executor answering, Answerer answerer) {
    this.around = around;
    this.runaways = runaways;
    this.answering = answering;
    this.answerer = answerer;
  }

  /** {@code subject} names the story. {@code whileWaiting} is run often, and may throw. */
  List<byte[]> askAll(long subject, byte[] question, Runnable whileWaiting)
      throws InterruptedException {
    byte[] message = new ByteWriter().int64(subject).blob(question).toArray();
    long number = ThreadLocalRandom.current().nextLong();
    BlockingQueue<Answer> inbox = new LinkedBlockingQueue<>();
    Peers peers = around.peers();
    Set<String> left = new LinkedHashSet<>(List.of(peers.self()));
    Map<String, Long> dueAt = new HashMap<>();
    peers.live().forEach(peer -> left.add(peer.name()));
    List<byte[]> answers = new ArrayList<>();
    awaited.put(number, inbox);
    try {
      for (; !left.isEmpty(); whileWaiting.run()) {
        for (String monitor : nextToRead(left, subject)) {
          if (now() >= dueAt.getOrDefault(monitor, Long.MIN_VALUE)) {
            dueAt.put(monitor, now() + Timing.RETRY);
            send(monitor, Kind.ASKS, number, message);
          }
        }
        Answer answer = inbox.poll(POLL_MILLIS, TimeUnit.MILLISECONDS);
        if (answer != null && left.remove(answer.from) && answer.kind == Kind.ANSWERS) {
          answers.add(answer.body.blob());
        }
        left.removeIf(
            it -> !it.equals(peers.self()) && (peers.live(it) == null || peers.isForeign(it)));
      }
      return answers;
    } finally {
      awaited.remove(number);
    }
  }

  /**
   * One message must not kill a majority at once, so the voters take turns, before the rest. Their
   * order is the same for all tellers.
   */
  private List<String> nextToRead(Set<String> left, long subject) {
    List<String> voters =
        left.stream().filter(around.ledger().view().health().voters()::contains).sorted().toList();
    return voters.isEmpty()
        ? List.copyOf(left)
        : voters.stream().limit(runaways.monitorsToRisk(subject)).toList();
  }

  /** Any thread may call it. It never waits. */
  void received(String from, byte[] letter) {
    ByteReader in = new ByteReader(letter);
    Kind kind = in.oneOf(Kind.values());
    long number = in.int64();
    BlockingQueue<Answer> inbox = awaited.get(number);
    if (kind == Kind.ASKS) {
      Ticket ticket = new Ticket(from, number);
      ByteReader asked = new ByteReader(in.blob());
      long subject = asked.int64();
      byte[] message = asked.blob();
      if (lastAskedAt.put(ticket, now()) == null) {
        answering.execute(() -> answer(ticket, subject, message));
      }
    } else if (inbox != null) {
      inbox.add(new Answer(from, kind, in));
    }
  }

  private void answer(Ticket ticket, long subject, byte[] message) {
    byte[] answer = null;
    try {
      answer =
          answerer.answer(
              subject, message, () -> now() - lastAskedAt.getOrDefault(ticket, 0L) < WANTED_MICROS);
    } catch (CancellationException givenUp) {
      // If the asker has only paused, it hears that this monitor declines.
    } catch (RuntimeException bug) {
      around.counters().bug(bug);
    } finally {
      lastAskedAt.remove(ticket);
    }
    if (answer == null || answer.length > PeerNetwork.BODY_BYTES_MAX / 2) {
      send(ticket.asker, Kind.DECLINES, ticket.number, new byte[0]);
    } else {
      send(ticket.asker, Kind.ANSWERS, ticket.number, answer);
    }
  }

  private void send(String monitor, Kind kind, long number, byte[] body) {
    byte[] letter = new ByteWriter().int8(kind.ordinal()).int64(number).blob(body).toArray();
    if (monitor.equals(around.peers().self())) {
      received(monitor, letter);
    } else {
      around.links().send(monitor, Topic.STORY, letter);
    }
  }

  private long now() {
    return around.monotonic().getAsLong();
  }
}
