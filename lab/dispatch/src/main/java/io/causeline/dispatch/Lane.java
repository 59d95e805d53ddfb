package io.causeline.dispatch;

import io.causeline.truth.EventIds;
import io.causeline.truth.Schema;
import io.causeline.truth.Surroundings;
import io.causeline.truth.TruthLog;
import io.causeline.workload.FreightTruth;
import io.causeline.workload.Kind;
import io.causeline.workload.Message;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What one actor, or one strand of a thread, writes to the ground truth, if the run keeps one. */
final class Lane {
  private final @Nullable TruthLog log;
  private final int number;
  private long lastReceive;

  private Lane(@Nullable TruthLog log, int number) {
    this.log = log;
    this.number = number;
  }

  static Lane ofThread(@Nullable TruthLog log, Surroundings surroundings) {
    return new Lane(log, log == null ? TruthLog.NO_LANE : log.thread(surroundings));
  }

  static Lane start(@Nullable TruthLog log, Kind kind, long id) {
    return new Lane(log, log == null ? TruthLog.NO_LANE : FreightTruth.start(log, kind, id));
  }

  long send(Message message) {
    return log == null ? EventIds.NONE : FreightTruth.send(log, number, message);
  }

  /**
   * Work is handed to another thread or to a stream, which passes the result to {@link #follow}.
   */
  long handOver() {
    return log == null ? EventIds.NONE : log.send(number, Schema.CALLBACK);
  }

  /** What this lane does next comes after that send, but is not caused by it. */
  void follow(long send) {
    write(truth -> truth.waited(number, send));
  }

  /** What this lane does next is caused by that send. */
  void join(long send) {
    write(truth -> truth.join(number, send));
  }

  long setTimer() {
    return log == null ? EventIds.NONE : log.send(number, Schema.TIMER);
  }

  void receive(Message message, Tag tag) {
    if (log != null) {
      long send =
          tag.fromTimer()
              ? FreightTruth.send(log, log.continuation(number, tag.truthId()), message)
              : tag.truthId();
      lastReceive = log.receive(number, send);
    }
  }

  /** The last step's event is in the journal, and that step causes what is sent next. */
  void persisted() {
    write(truth -> truth.aside(number, lastReceive));
  }

  /** The framework tells the actor something, outside its steps. */
  void signalled() {
    write(truth -> truth.aside(number, EventIds.NONE));
  }

  void deadLetter(long send) {
    write(truth -> truth.deadLetter(send));
  }

  void fail() {
    write(truth -> truth.fail(number));
  }

  long stop() {
    return log == null ? EventIds.NONE : log.stop(number);
  }

  private void write(Consumer<TruthLog> entry) {
    if (log != null) {
      entry.accept(log);
    }
  }
}
