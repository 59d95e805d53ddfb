package io.causeline.recorder;

import io.causeline.recorder.fields.IdForm;
import io.causeline.recorder.ring.Hold;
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
 * persistent. Each record has a {@link Hold}, and is given its true role once that is known. Its
 * continuations add too, so each call needs the actor's lock.
 */
final class EarlyRecords {
  static final long NEVER = Long.MAX_VALUE;

  /** Beyond so many, the oldest keeps the kind that was presumed. */
  private static final int RECORDS_MAX = 4096;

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
    final HeldRecord hold;
    final long time;
    final @Nullable Event event;
    RoleReader role;
    long identity;

    Held(HeldRecord hold, long time, @Nullable Event event, RoleReader role, long identity) {
      this.hold = hold;
      this.time = time;
      this.event = event;
      this.role = role;
      this.identity = identity;
    }
  }

  private final ActorState actor;
  private final Deque<Held> held = new ArrayDeque<>(2);

  /** For each event, the first record that has kept a kind that was only presumed. */
  private final Map<Event, Held> presumed = new HashMap<>();

  /** False after a set-up that threw, when no later one need ever come to decide a record. */
  private boolean actorRuns;

  private boolean someHaveLeft;

  EarlyRecords(ActorState actor) {
    this.actor = actor;
  }

  /** The flags of the hold on such a record. Its event is null unless a rule may name it. */
  static int flagsOf(ActorState actor, RoleReader role, @Nullable Event event) {
    int flags = Hold.OPEN | (role.kindOpen ? Hold.PROVISIONAL : 0);
    if (event == null) {
      return flags;
    }
    // The id is withheld for as long as the actor may turn out to be of a hashed kind.
    if (role.idForm == IdForm.WITHHELD
        || (actor.awaitsIdentity() && event.kind() == EventKind.START)) {
      flags |= Hold.UNIDENTIFIED;
    }
    return role.lacksKindFor(event.kind(), event.type()) ? flags | Hold.KINDLESS : flags;
  }

  /** Takes the record that this activity has just written. */
  void add(HeldRecord hold, Activity activity, @Nullable Event event, RoleReader role) {
    actorRuns |= !activity.onStrand;
    held.add(new Held(hold, activity.clock, event, role, actor.identity));
    if (held.size() > RECORDS_MAX || (!actorRuns && actor.typePending)) {
      keepPresumed(held.remove());
    }
  }

  /** Gives the records the identity that the actor has now. False if one has left without it. */
  boolean restate() {
    boolean inTime = !someHaveLeft;
    for (Held record : held) {
      if (inTime && record.identity != actor.identity) {
        RoleReader role = record.role.appliedPlan.readerOf(actor);
        inTime = record.hold.identify(actor, role, actor.identity);
        if (inTime) {
          record.role = role;
          record.identity = actor.identity;
        }
      }
    }
    return inTime;
  }

  /** Lets the records go as they are. */
  void release() {
    actorRuns = false;
    for (Held record; (record = held.poll()) != null; ) {
      keepPresumed(record);
    }
  }

  private void keepPresumed(Held record) {
    someHaveLeft = true;
    record.hold.keepPresumed(actor);
    record.hold.release();
    if (record.event != null && record.role.kindOpen) {
      presumed.putIfAbsent(record.event, record);
    }
  }

  /**
   * Gives the records the actor's final class. Returns the time of the first that has kept a
   * presumed kind, and that some rule would have read differently, or {@link #NEVER}.
   */
  long confirm() {
    for (Held record : held) {
      RoleReader role = finalRole(record);
      record.hold.confirm(actor, role.isLike(record.role) ? null : role, record.identity);
      record.role = role;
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
    presumed.clear();
    return first;
  }

  /** A record that could not be given the identity keeps its nature. */
  private RoleReader finalRole(Held record) {
    Role was = record.role.role;
    return record.role.appliedPlan.readerOf(actor, was.nature(), was.home());
  }
}
