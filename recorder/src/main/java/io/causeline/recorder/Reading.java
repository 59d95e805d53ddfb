package io.causeline.recorder;

import io.causeline.recorder.base.Sites;
import io.causeline.recorder.fields.Collected;
import io.causeline.recorder.fields.Definition;
import io.causeline.recorder.fields.FieldPath;
import io.causeline.recorder.fields.Listings;
import io.causeline.recorder.jit.DontInline;
import io.causeline.recorder.jit.ForceInline;
import io.causeline.recorder.jit.Stable;
import io.causeline.recorder.ring.Payload;
import io.causeline.recorder.ring.Ring;
import io.causeline.wire.EventKind;
import io.causeline.wire.Role;
import io.causeline.wire.Shape;
import io.causeline.wire.Values;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How one kind of event is recorded for one role and one class of message. A record names its
 * reading by number, and carries its {@link Definition} until one that does so is in the ring.
 */
public final class Reading {
  @Stable public final RoleReader role;

  /** Whether a field is the result of one of the application's methods. */
  public final boolean callsMethod;

  /** Null until its first use. Any thread may set it. */
  public volatile @Nullable EventWriter writer;

  /**
   * The class of its messages, and that class's word, once a {@link RoleReader} finds it by that.
   */
  @Nullable Class<?> type;

  int classWord;

  private final boolean watched;
  private final @Nullable Shape shape;
  @Stable private final FieldPath[] fields;
  private final boolean[] hashed;
  @Stable private final long headerBits;
  @Stable private final Layout layout;
  private volatile long @Nullable [] definition;
  @Stable private volatile boolean knownToSender;
  private @Nullable SourceLines sources;

  /** In a record, since the compiler takes no stable field for a constant while it is false. */
  private record Layout(boolean hasIdentity, boolean hasAncestry, boolean readsElements) {}

  /**
   * Describes a reading.
   *
   * @param watched whether some rule names the event
   * @param fields one for each of the shape's fields; none for a built-in message
   * @param hashed for each field, whether it leaves only as a keyed hash
   */
  Reading(
      RoleReader role,
      boolean watched,
      @Nullable Shape shape,
      FieldPath[] fields,
      boolean[] hashed) {
    this.role = role;
    this.watched = watched;
    this.shape = shape;
    this.fields = fields;
    this.hashed = hashed;
    boolean calls = false;
    boolean lists = false;
    for (FieldPath field : fields) {
      calls |= field.callsMethod();
      lists |= field.readsElements();
    }
    callsMethod = calls;
    headerBits =
        (long) role.appliedPlan.nextReading() << Ring.READING_SHIFT
            | (role.appliedPlan.assignment & 0xFFL) << Ring.ASSIGNMENT_SHIFT;
    layout =
        new Layout(role.role.nature() == Role.Nature.PERSISTENT, role.role.hasAncestry(), lists);
  }

  public static Reading withoutFields(RoleReader role, boolean watched, @Nullable Shape shape) {
    return new Reading(role, watched, shape, new FieldPath[0], new boolean[0]);
  }

  Reading from(Shape.Source source) {
    return new Reading(role, watched, Objects.requireNonNull(shape).from(source), fields, hashed);
  }

  Reading standingFor(EventKind event) {
    return new Reading(
        role, watched, Objects.requireNonNull(shape).standingFor(event), fields, hashed);
  }

  /** The reading for the events of one line. */
  @ForceInline
  public Reading at(int site) {
    return site == Sites.NONE ? this : sources().at(site, 0, null);
  }

  /** Threads that race here may each make one, and all but one are dropped. */
  public SourceLines sources() {
    SourceLines known = sources;
    if (known == null) {
      known = new SourceLines(this);
      sources = known;
    }
    return known;
  }

  public boolean watched() {
    return watched;
  }

  public @Nullable Shape shape() {
    return shape;
  }

  public FieldPath[] fields() {
    return fields;
  }

  boolean[] hashed() {
    return hashed;
  }

  /** Its part of a slot's header. */
  public long headerBits() {
    return headerBits;
  }

  /** Whether its records carry a persistent actor's identity. */
  boolean hasIdentity() {
    return layout.hasIdentity;
  }

  /** Packs the part of a record whose length varies. A rule's method may take any time over it. */
  public void pack(ActorState actor, @Nullable Object message, Payload into) {
    packDefinition(into);
    packActor(actor, into);
    packJournalState(message, into);
    if (message instanceof Snapshot early && early.reading == this) {
      into.putWords(early.words);
    } else if (message instanceof Collected gone) {
      for (int at = 0; at < fields.length; at++) {
        String path = Objects.requireNonNull(shape).fields().get(at);
        into.put(gone.fixed().getOrDefault(path, Values.UNREADABLE));
      }
    } else if (fields.length > 0) {
      packFields(Snapshot.messageOf(Objects.requireNonNull(message)), into);
    } else if (message instanceof Marked marked) {
      marked.pack(into, role.appliedPlan.noRules);
    }
  }

  public static void packJournalState(@Nullable Object message, Payload into) {
    if (message instanceof JournalState mark) {
      into.putWhole(mark.state());
      into.putWhole(mark.writer());
      into.putWhole(mark.age());
    }
  }

  /** Begins a record's words. */
  @ForceInline
  public void packDefinition(Payload into) {
    into.at = into.holding == 0 ? 0 : 1;
    into.defines = !knownToSender;
    if (into.defines) {
      into.putWords(definition());
    }
  }

  /** Packs what comes next, which is the same for all readings of a role. */
  @ForceInline
  public void packActor(ActorState actor, Payload into) {
    if (layout.hasIdentity) {
      into.putWord(actor.identityUnder(role.appliedPlan.idSecret));
    }
    if (layout.hasAncestry) {
      actor.putAncestry(into);
    }
    actor.putId(into);
  }

  /** The first two are read outside the loop, so that a generated writer has them as constants. */
  @ForceInline
  public void packFields(Object message, Payload into) {
    if (layout.readsElements) {
      packFieldsFrom(0, message, into);
      return;
    }
    if (fields.length > 0) {
      fields[0].read(message, into, null);
    }
    if (fields.length > 1) {
      fields[1].read(message, into, null);
    }
    if (fields.length > 2) {
      packFieldsFrom(2, message, into);
    }
  }

  @DontInline
  private void packFieldsFrom(int first, Object message, Payload into) {
    Listings listed = layout.readsElements ? new Listings() : null;
    for (int at = first; at < fields.length; at++) {
      fields[at].read(message, into, listed);
    }
  }

  public void noteKnownToSender() {
    knownToSender = true;
    definition = null;
  }

  /** The words are kept, since a full ring may refuse them again and again. */
  @DontInline
  public long[] definition() {
    long[] words = definition;
    if (words == null) {
      Payload payload = new Payload();
      payload.putBytes(new Definition(role.role, role.idForm, shape, hashed).encode());
      words = payload.toArray();
      definition = words;
    }
    return words;
  }
}
