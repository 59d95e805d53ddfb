package io.causeline.simulation;

import io.causeline.monitor.sim.Dice;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/** True time in one simulated run. Everything happens on one thread. */
final class Timeline {
  static final long MILLI = 1_000;
  static final long SECOND = 1_000_000;

  /** 2027, in microseconds since 1970. */
  static final long START = 1_800_000_000 * SECOND;

  private final Dice dice;
  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private long now = START;
  private long order;

  private record Event(long time, long order, Runnable task) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return time != other.time ? Long.compare(time, other.time) : Long.compare(order, other.order);
    }
  }

  Timeline(Dice dice) {
    this.dice = dice;
  }

  long now() {
    return now;
  }

  void at(long time, Runnable task) {
    events.add(new Event(Math.max(now, time), order++, task));
  }

  void after(long delay, Runnable task) {
    at(now + delay, task);
  }

  /** Repeats a task, a little unevenly, for as long as it returns true. */
  void every(long period, BooleanSupplier task) {
    after(
        period + dice.between(0, period / 10),
        () -> {
          if (task.getAsBoolean()) {
            every(period, task);
          }
        });
  }

  void runUntil(long end) {
    while (!events.isEmpty() && events.element().time() <= end) {
      Event event = events.remove();
      now = event.time();
      event.task().run();
    }
    now = end;
  }

  /** Seconds since the run began, for messages. */
  static String show(long time) {
    return "%.3f s".formatted((time - START) / 1e6);
  }
}
