package io.causeline.engine.protocol;

import io.causeline.wire.ByteReader;
import io.causeline.wire.ByteWriter;
import io.causeline.wire.LossCause;
import io.causeline.wire.Notice;
import io.causeline.wire.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Something about a stretch of time that every key's owner must know, whatever its keys.
 *
 * @param node 0 where it concerns no single node
 * @param key for an unreadable key, its values as far as they are known; it may be empty
 * @param subject and {@code number} mean what each kind says
 * @param reason why a value or a key is unreadable; otherwise empty
 * @param cause null unless records are missing or lost
 */
public record Announcement(
    Kind kind,
    int node,
    long from,
    long to,
    String subject,
    String reason,
    long number,
    List<@Nullable Object> key,
    @Nullable LossCause cause) {

  /** What an announcement says. */
  public enum Kind {
    /** A node's pieces have not come. They still may. */
    MISSING_PIECES,
    /** A node has lost records of any kind. */
    LOST_EVENTS,
    /** A node has lost only records that no rule names. */
    LOST_STEPS,
    /**
     * A node has lost only what it could still owe: see {@link Notice.Scope#OWED}. The number is 1
     * if it owed no step, and 2 in a further announcement if it owed receives.
     */
    LOST_OWED,
    /** Anything may have happened on a peer that has no agent. */
    UNMONITORED_PEER,
    /** A record has a cause that is unknown. */
    UNKNOWN_CAUSE,
    /** An entity may have moved with no record that shows it. */
    HIDDEN_HAND_OFF,
    /** Entities started or stopped with ids in the form that the number stands for. */
    ID_SCHEME,
    /** Entities or persistent actors of that scheme have acted, up to this time. */
    ID_SCHEME_IN_USE,
    /** Actors of the subject's kind took steps with no id that a window could be told by. */
    STEPS_WITHOUT_ID,
    /** Events were read under the numbered version of the plan. */
    PLAN_USED,
    /** So many events of the subject's slot have a value that is unreadable, but a key. */
    UNREADABLE_VALUE,
    /** So many events may have been of the subject's slot, under any key that fits. */
    UNREADABLE_KEY,
    /** The numbered alternative of the subject's slot has matched an event. */
    MATCHED,
    /** Associations join the node and the numbered one. */
    TIED,
    /**
     * The node has said what all its ties are, and this slice's announcements hold them. The number
     * is 1 if it may be in touch with a node whose pieces are missing.
     */
    TIES_SAID,
    /** The node has just been associated with one whose pieces are missing. */
    IN_TOUCH,
    /**
     * Some node had parted by this time from this one, whose pieces are missing. The number is 1 if
     * this one's cluster has removed it.
     */
    PARTED,
    /** The node's system with the numbered home is in one cluster with the members in the key. */
    CLUSTER,
    /** The node may run an incarnation whose start was not recorded under its identity. */
    UNSEEN_START,
    /** The node could use a journal. */
    CAN_PERSIST,
    /** Actors wrote or stopped with so many states. Unless they are too many, the key has them. */
    STATES_REACHED,
    /**
     * The node's actors recovered. The key has some of those states, as {@link Recovered} lays them
     * out.
     */
    STATES_RECOVERED,
    /** The numbered one of the {@link Channels} was written. */
    CHANNEL_WRITTEN,
    CHANNEL_READ,
    /** It was written, at no known position. */
    CHANNEL_EXITED,
    /**
     * So many writes have no outcome in this slice. The key has some, as {@link OpenWrite} says.
     */
    WRITES_OPENED,
    /** The open writes with these keys have one. The number is a journal's longest delay. */
    WRITES_SETTLED,
    /**
     * The subject's slot names events that are never recorded, and some happened. The number is 1
     * if later ones may not show in time.
     */
    UNRECORDED,
    /**
     * The same, for so many events, unless the application has a class like the pattern's. The key
     * has its name and a field. No partition sees this kind, or the next.
     */
    UNRECORDED_UNLESS_OWN,
    /** The application has a class of its own whose simple name has the number as its code. */
    OWN_NAME,
    /** Positions in journals were recorded in the form that the number stands for. */
    POSITION_SCHEME,
    /** The node has exited, and has recorded as many stops of entities as starts. */
    ENTITIES_STOPPED,
    /** So many records may be events of the subject's slot, and the slice had no room for them. */
    NO_ROOM,
    /** The node's batch has come, but all its records of this time are lost. */
    ABSENT,
    /** Cluster time stood still for up to so many microseconds in this time. */
    STANDSTILL,
    /** A JVM has a class or an entity type whose name in the rules has the number as its code. */
    FOUND_NAME,
    /** The node, or one that is tied to it, has run an entity or a persistent actor. */
    HOSTS
  }

  /** One that tells of no missing or lost records. */
  public Announcement(
      Kind kind,
      int node,
      long from,
      long to,
      String subject,
      String reason,
      long number,
      List<@Nullable Object> key) {
    this(kind, node, from, to, subject, reason, number, key, null);
  }

  public static Announcement of(Kind kind, int node, long from, long to) {
    return new Announcement(kind, node, from, to, "", "", 0, List.of());
  }

  public static Announcement of(Kind kind, int node, long from, long to, LossCause cause) {
    return new Announcement(kind, node, from, to, "", "", 0, List.of(), cause);
  }

  /** A loss that a node has declared. */
  public static Announcement of(int node, Notice.Loss loss) {
    Kind kind =
        switch (loss.scope()) {
          case STEPS -> Kind.LOST_STEPS;
          case ALL -> Kind.LOST_EVENTS;
          case OWED, OWED_EVENTS, OWED_RECEIVES -> Kind.LOST_OWED;
          case PEER -> Kind.UNMONITORED_PEER;
        };
    long from = Math.max(1, loss.from());
    long number =
        switch (loss.scope()) {
          case OWED_EVENTS -> 1;
          case OWED_RECEIVES -> 2;
          default -> 0;
        };
    return new Announcement(
        kind, node, from, Math.max(from, loss.to()), "", "", number, List.of(), loss.cause());
  }

  /** The cause, for a kind that has one. */
  public LossCause lossCause() {
    return Objects.requireNonNull(cause);
  }

  /** One of the key's values, where these are numbers. */
  public long numberAt(int place) {
    return (Long) Objects.requireNonNull(key.get(place));
  }

  void write(ByteWriter out) {
    out.int8(kind.ordinal()).varint(node).varint(from).varint(to);
    out.text(subject).text(reason).varint(number).varint(key.size());
    key.forEach(value -> Values.write(out, value));
    out.int8(cause == null ? 0 : 1);
    if (cause != null) {
      cause.write(out);
    }
  }

  static Announcement read(ByteReader in) {
    return new Announcement(
        in.oneOf(Kind.values()),
        in.count(),
        in.varint(),
        in.varint(),
        in.text(),
        in.text(),
        in.varint(),
        readKey(in),
        in.int8() == 0 ? null : LossCause.read(in));
  }

  private static List<@Nullable Object> readKey(ByteReader in) {
    List<@Nullable Object> key = new ArrayList<>();
    for (int left = in.count(); left > 0; left--) {
      key.add(Values.read(in));
    }
    return key;
  }
}
