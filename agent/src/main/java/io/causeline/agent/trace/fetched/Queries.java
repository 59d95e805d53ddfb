package io.causeline.agent.trace.fetched;

import io.causeline.agent.trace.Holder;
import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.core.JournalPlace;
import io.causeline.recorder.Read;
import io.causeline.wire.Transport;

/**
 * Gives each envelope of a journal's query its position. An envelope names no writer, but a plugin
 * makes it from an event that does, and a copy is made from another envelope. Either is looked at
 * just before, on the same thread.
 */
public final class Queries {
  /** The event or envelope that a thread has looked at last. */
  public record Original(
      String persistenceId, long number, long timestamp, Object writer, long firstReadAt) {
    /** An event's writer is a text. Most are only written, so their code is never needed. */
    long writerCode() {
      return writer instanceof String uuid ? JournalPlace.writerCode(uuid) : (Long) writer;
    }

    /** The very same string shows that the id was taken from here, and not from another journal. */
    @SuppressWarnings("ReferenceEquality")
    boolean is(String otherId, long otherNumber, long otherTimestamp) {
      return persistenceId == otherId && number == otherNumber && timestamp == otherTimestamp;
    }
  }

  private static boolean used;

  private Queries() {}

  /** Spares the streams of a JVM that has no query a look at each element. */
  public static boolean areUsed() {
    return used;
  }

  /** Notes that the running code takes the timestamp of an event as its journal has it. */
  public static void lookAtEvent(String persistenceId, long number, long timestamp, String writer) {
    Frames.withLane().lookedAt = new Original(persistenceId, number, timestamp, writer, 0);
  }

  /** The same for an envelope. */
  public static void lookAtEnvelope(Holder envelope, String persistenceId, long timestamp) {
    if (envelope.causelineHeld() instanceof Element element) {
      Read read = element.read();
      Frames.withLane().lookedAt =
          new Original(persistenceId, read.offset(), timestamp, read.proof(), element.firstReadAt);
    }
  }

  /** Notes a new envelope. */
  public static void made(Holder envelope, String persistenceId, long number, long timestamp) {
    if (!used) {
      used = true;
    }
    Original original =
        Frames.withLane().lookedAt instanceof Original seen
                && seen.is(persistenceId, number, timestamp)
            ? seen
            : null;
    long writer = original == null ? 0 : original.writerCode();
    long position = JournalPlace.positionOfEvent(persistenceId, number);
    Read read = new Read(Transport.JOURNAL, persistenceId, position, writer, 0, number, 0, 0, 0, 0);
    Element element = new Element(read, timestamp, null);
    element.firstReadAt = original == null ? 0 : original.firstReadAt;
    envelope.causelineHold(element);
  }
}
