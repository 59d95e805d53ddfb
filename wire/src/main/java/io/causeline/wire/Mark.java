package io.causeline.wire;

import java.util.List;

/**
 * What a built-in record means, and the fields that it has. A number that is unknown is 0. The
 * order is part of the wire format.
 */
public enum Mark {
  NONE(""),

  /**
   * A send into a crossing, made before any byte leaves. The place is a topic or a host. A part of
   * a call gives a clock from before its request left, or after it came. No two calls of a node
   * have the same. A linked call's proof is a code of the server's address, as this end knows it.
   */
  WRITE("write", "transport", "place", "requestClock", "proof"),

  /**
   * Says where a {@link #WRITE} to Kafka went. It is a strand of its own, whose cause is that
   * write. It can come after the reads. The producer and the topic's id are further proofs, which
   * older agents lack.
   */
  PLACED("placed", "position", "proof", "outcome", "writeClock", "producer", "topicId"),

  /**
   * A {@link #WRITING} that will get a {@link #CONFIRMED}. The events of an atomic write that has
   * several all name the state of its last.
   */
  AWAITED_WRITING("writing", "state", "writer", "last"),

  /**
   * An aside directly after an event's {@code persists}. That event comes before the queries that
   * read the write, although they may have read it before the actor heard from the journal.
   */
  CONFIRMED("confirmed", "position", "proof", "outcome", "writeClock"),

  /**
   * A receive from a crossing, which causes what follows. It follows the write that has the same
   * position and proof. A call's has no position, and has a cause only if a stamp came with it. The
   * age is in milliseconds. A response gives a clock from before its request left. A call's offset
   * is the clock that its {@link #WRITE}s give, if that is sure. A linked call's proof is as in a
   * {@link #WRITE}, and its producer is the id in the other end's stamp. As a wait, it repeats an
   * earlier read of its node, and is no sure cause.
   */
  READ(
      "read",
      "position",
      "proof",
      "transport",
      "place",
      "partition",
      "offset",
      "age",
      "requestClock",
      "producer",
      "topicId"),

  /** As a {@link #READ}, where it is unknown what it causes, as on a polling thread. */
  READ_UNTRACED("read", READ.fields.toArray(String[]::new)),

  /** A wait for something that may bring order from outside, by no crossing. */
  OUTSIDE("outside"),

  /** A wait for the end of an actor that was found gone. That actor has sent the finder nothing. */
  FOUND_GONE("found gone"),

  /** A record of the strand on which the framework answers that an actor is gone. */
  LOOK_UP("look-up"),

  /**
   * A strand of its own, whose cause is an actor's end, that says which name this has freed. The
   * path and the parent are codes that hold within one JVM. They and the name are hashed while any
   * id is. A bucket is a few bits of such a code, and is the same however that is hashed.
   */
  NAME_FREED("name freed", "pathBucket", "parentBucket", "path", "parent", "name", "uid"),

  /**
   * A wait for each {@link #NAME_FREED} that fits, where the agent cannot name the ends. It gives a
   * path, or a parent and a pattern for the name, in which null fits all. No such end has a later
   * clock than its last field.
   */
  FOUND_FREE("found free", "pathBucket", "parentBucket", "path", "parent", "name", "uid", "until"),

  /** As a {@link #FOUND_GONE}, by a relay: on the strand of a look-up or of a dead letter. */
  RELAY_FOUND_GONE("found gone"),

  /** As a {@link #FOUND_FREE}, by a relay. */
  RELAY_FOUND_FREE("found free", FOUND_FREE.fields.toArray(String[]::new)),

  /**
   * Says that a request's response has begun. It is a strand, whose cause is the {@link #WRITE}.
   */
  ANSWERED("answered", "success"),

  /** One of many completions that a strand gathers into one send. */
  COMPLETIONS("completions"),

  /** A journal's answer. As a start, it says that a running actor is persistent from here on. */
  PERSISTED("persisted"),

  /**
   * An aside: the actor is about to hand the journal this event. The state is a code of the
   * persistence id and the sequence number, the writer is a code too, and the age is a {@link
   * JournalAge}. A snapshot is a state of its own, whose codes include its timestamp.
   */
  WRITING("writing", "state", "writer", "age"),

  /** The actor is about to stop with this state. It may have both an event and a snapshot. */
  LEAVING("leaving", "state", "writer", "age"),

  /** The actor has read the journal up to this event. */
  RECOVERED("recovered", "state", "writer", "age"),
  /**
   * An aside from which a stream acts for one element, or a join that adds to that one's causes. If
   * its cause is a step of that stream, then the step's message has brought the element.
   */
  ELEMENT("element");

  private final String shapeName;

  @SuppressWarnings("ImmutableEnumChecker") // List.of cannot be changed.
  private final List<String> fields;

  Mark(String name, String... fields) {
    shapeName = "(" + name + ")";
    this.fields = List.of(fields);
  }

  public boolean writesJournal() {
    return this == WRITING || this == AWAITED_WRITING;
  }

  /** Whether it ties an actor to a state of a journal. */
  public boolean hasJournalState() {
    return writesJournal() || this == LEAVING || this == RECOVERED;
  }

  public Shape newShape() {
    return new Shape(shapeName, List.of(), fields, 0, null, Shape.Source.UNKNOWN, this);
  }
}
