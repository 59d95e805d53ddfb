package io.causeline.engine;

import io.causeline.engine.Scene.Sent;
import io.causeline.recorder.Context;
import io.causeline.recorder.JournalState;
import io.causeline.recorder.Read;
import io.causeline.recorder.Recorder;
import io.causeline.wire.EventKind;
import io.causeline.wire.Stamp;
import io.causeline.wire.Transport;
import io.causeline.wire.WriteOutcome;
import java.util.function.BiConsumer;

/** The records of crossings, for a {@link Scene}'s entities and strands. */
final class Services {
  /** A record's timestamp, or an event's writer. */
  static final long PROOF = 99;

  private Services() {}

  static BiConsumer<Recorder, Context> publishes(String topic) {
    return (recorder, in) -> recorder.crossings().write(in, Transport.KAFKA, topic, 0);
  }

  static BiConsumer<Recorder, Context> placed(Sent write, long offset, WriteOutcome outcome) {
    return (recorder, in) ->
        recorder.crossings().placed(in, write.id(), write.bits(), offset, PROOF, 0, 0, outcome);
  }

  static Read record(String topic, long offset, long proof) {
    return new Read(Transport.KAFKA, topic, offset, proof, 1, offset, 0, 0, 0, 0);
  }

  static Read event(long number, long writer) {
    return new Read(Transport.JOURNAL, "Payment|7", number, writer, 0, number, 0, 0, 0, 0);
  }

  static BiConsumer<Recorder, Context> reads(Read read) {
    return (recorder, in) -> recorder.crossings().read(in, read, true);
  }

  static BiConsumer<Recorder, Context> polls(Read read) {
    return (recorder, in) -> recorder.crossings().read(in, read, false);
  }

  static BiConsumer<Recorder, Context> leaves(Transport call, long requestClock) {
    return (recorder, in) -> recorder.crossings().write(in, call, "bank", requestClock);
  }

  static BiConsumer<Recorder, Context> enters(Transport call, long requestClock) {
    return reads(Read.ofCall(call, "bank", requestClock));
  }

  /** A read that is sure to be of the call whose writes give this clock. */
  static BiConsumer<Recorder, Context> entersWithin(Transport part, long call) {
    return reads(Read.ofCall(part, "bank", part.isResponse() ? call : 0).within(call));
  }

  static BiConsumer<Recorder, Context> answered(Sent request, boolean success) {
    return (recorder, in) ->
        recorder.crossings().answered(in, request.id(), request.bits(), success);
  }

  static BiConsumer<Recorder, Context> stores(long number) {
    return (recorder, in) ->
        recorder.crossings().awaitedWriting(in, new JournalState(number, PROOF), 0);
  }

  /** One event of an atomic write that has several. */
  static BiConsumer<Recorder, Context> stores(long number, long last) {
    return (recorder, in) ->
        recorder.crossings().awaitedWriting(in, new JournalState(number, PROOF), last);
  }

  static BiConsumer<Recorder, Context> persists(Object event, long number, Sent write) {
    return (recorder, in) -> {
      recorder.note(in, EventKind.PERSIST, event);
      recorder
          .crossings()
          .confirmed(in, new JournalState(number, PROOF), WriteOutcome.ONCE, clockOf(write));
    };
  }

  static BiConsumer<Recorder, Context> givesUp(long number, WriteOutcome outcome, Sent write) {
    return (recorder, in) ->
        recorder
            .crossings()
            .confirmed(in, new JournalState(number, PROOF), outcome, clockOf(write));
  }

  static long clockOf(Sent record) {
    return Stamp.clock(record.bits());
  }
}
