package io.causeline.recorder;

import io.causeline.recorder.jit.ForceInline;

/** A message, and its fields as they were when a step began that is recorded only later. */
public final class Snapshot {
  final Object message;

  /** The reading whose fields these are. Under any other, the message is read again. */
  final Reading reading;

  final long[] words;

  public Snapshot(Object message, Reading reading, long[] words) {
    this.message = message;
    this.reading = reading;
    this.words = words;
  }

  @ForceInline
  public static Object messageOf(Object given) {
    return given instanceof Snapshot snapshot ? snapshot.message : given;
  }
}
