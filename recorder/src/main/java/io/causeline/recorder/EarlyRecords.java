package io.causeline.recorder;

import io.causeline.wire.EventKind;
import io.causeline.wire.Role;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What an actor has recorded while its kind was open, or before its start showed whether it is
 * persistent. The records are held, and are given their true role once that is known. Its
 * continuations add too, so each call needs the actor's lock.
 */
final class EarlyRecords {
  static final long NEVER = Long.MAX_VALUE;

  /** What a rule could name: an event, and its message's class if it has one. */
  record Event(EventKind kind, @Nullable Class<?> type) {
    // A record's own methods are linked at their first call, which would hold up the application.
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Event event && kind == event.kind && type == event.type;
    }

    @Override
    public int hashCode() {
      return 31 * kind.ordinal() + Objects.hashCode(type);
    }
  }

  private static final class Held {
    final Hold hold;
    final SharedClock clock;
    final long time;
    final @Nullable Event event;
    RoleReader role;
    long identity;

    Held(Hold hold, SharedClock clock, long time, @Nullable Event event, RoleReader role, long id) {
      this.hold = hold;
      this.clock = clock;
      this.time = time;
      this.event = event;
      this.role = role;
      identity = id;
    }
  }

  private final ActorState actor;
  private final Deque<Held> held = new ArrayDeque<>(2);

  /** For each event, the first record that has left with a kind that was only presumed. */
  private final Map<Event, Held> presumed = new HashMap<>();

  EarlyRecords(ActorState actor) {
    this.actor = actor;
  }

  void add(Hold hold, SharedClock clock, long time, @Nullable Event event, RoleReader role) {
    while (!held.isEmpty() && !held.peek().hold.isChangeable()) {
      notePresumed(held.remove());
    }
    held.add(new Held(hold, clock, time, event, role, actor.identity));
  }

  /** Gives a start, the only record so far, the identity that the actor has now. */
  boolean restate() {
    Held start = held.peek();
    return start == null
        ? actor.identity == 0
        : start.identity == actor.identity
            || amend(start, start.role.catalog.readerOf(actor), actor.identity);
  }

  /** Lets the records go as they are, while the kind stays open. */
  void release() {
    for (Held record; (record = held.poll()) != null; ) {
      record.hold.release(false);
      notePresumed(record);
    }
  }

  /**
   * Lets the records go under the actor's final class. Returns the time of the first that left too
   * soon and that some rule would have read differently, or {@link #NEVER}.
   */
  long settle() {
    for (Held record; (record = held.poll()) != null; ) {
      if (!amend(record, finalRole(record), record.identity)) {
        notePresumed(record);
      }
      record.hold.release(true);
    }
    long first = NEVER;
    for (var early : presumed.entrySet()) {
      Event event = early.getKey();
      Held record = early.getValue();
      if (!record
          .role
          .captures(event.kind(), event.type())
          .equals(finalRole(record).captures(event.kind(), event.type()))) {
        first = Math.min(first, record.time);
      }
    }
    return first;
  }

  /** What it did before it became persistent stays apart from its earlier incarnations. */
  private RoleReader finalRole(Held record) {
    Role was = record.role.role;
    return record.role.catalog.readerOf(actor, was.nature(), was.home());
  }

  private boolean amend(Held record, RoleReader role, long identity) {
    boolean done =
        (role.isLike(record.role) && identity == record.identity)
            || record.hold.amend(role, actor, identity, record.clock);
    if (done) {
      record.role = role;
      record.identity = identity;
    }
    return done;
  }

  private void notePresumed(Held record) {
    if (record.event != null) {
      presumed.putIfAbsent(record.event, record);
    }
  }
}
