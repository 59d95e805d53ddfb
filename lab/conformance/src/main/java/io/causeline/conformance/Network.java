package io.causeline.conformance;

import io.causeline.engine.Engine;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;

/** Carries the monitors' messages in simulated time. Each link keeps its order, as TCP does. */
final class Network implements Engine.Network {
  /** Delays are multiples of this, so that one turn delivers several messages. */
  private static final long GRAIN_MICROS = 5_000;

  private record Letter(long due, long number, Runnable delivery) {}

  private final Dice dice;
  private final boolean slow;
  private final long losesFrom;
  private final long losesUntil;
  private final Queue<Letter> letters =
      new PriorityQueue<>(Comparator.comparingLong(Letter::due).thenComparingLong(Letter::number));
  private final Map<List<Integer>, Long> lastDue = new HashMap<>();
  private long now;
  private long sent;
  private long carried;

  Network(Set<Twist> twists, Dice dice, long runEnd) {
    this.dice = dice;
    slow = twists.contains(Twist.SLOW_NETWORK);
    losesFrom =
        twists.contains(Twist.LOST_MESSAGES)
            ? dice.between(RandomRun.START_MICROS, runEnd + 1_000_000)
            : Long.MAX_VALUE / 2;
    losesUntil = losesFrom + dice.pick(200, 1_000, 2_000) * 1_000L;
  }

  @Override
  public void carry(int from, int to, Runnable delivery) {
    carried++;
    if (from != to && now >= losesFrom && now < losesUntil && dice.percent(30)) {
      return;
    }
    if (!slow || from == to) {
      delivery.run();
    } else {
      long grains = dice.percent(1) ? dice.pick(10, 40) : dice.pick(0, 1, 1, 2);
      long due =
          lastDue.merge(List.of(from, to), (now / GRAIN_MICROS + grains) * GRAIN_MICROS, Math::max);
      letters.add(new Letter(due, sent++, delivery));
    }
  }

  /** Moves its clock on, and delivers what is due. */
  void advanceTo(long time) {
    now = time;
    while (nextDue() <= now) {
      letters.remove().delivery.run();
    }
  }

  /** How many messages it has been given. */
  long carried() {
    return carried;
  }

  long nextDue() {
    return letters.isEmpty() ? Long.MAX_VALUE : letters.element().due;
  }

  /** Whether a monitor may be waiting to ask again, and so needs frequent turns. */
  boolean mayHaveLost() {
    return now >= losesFrom && now < losesUntil + 4_000_000;
  }
}
