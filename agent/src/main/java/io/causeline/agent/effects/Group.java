package io.causeline.agent.effects;

import io.causeline.agent.trace.IdentityTable;
import io.causeline.agent.trace.core.Completion;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.core.Pools;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Fibers that are waited for together, such as a parent's children. A library forgets each one that
 * ends, and waits only for the rest. This keeps the past of those that it has forgotten.
 */
final class Group {
  /** By the library's own collection of the members. */
  private static final IdentityTable<Group> BY_MEMBERS = new IdentityTable<>();

  private static final Object SEVERAL = new Object();

  private final Pools.Work ended = new Pools.Work();

  /** The only fiber that has left anything here, or {@link #SEVERAL}. */
  private final AtomicReference<@Nullable Object> leaver = new AtomicReference<>();

  /** The fiber that has first tried to close it, if it is a scope's. */
  private final AtomicReference<@Nullable Fiber> closer = new AtomicReference<>();

  static Group of(Object members) {
    Group known = BY_MEMBERS.get(members);
    return known != null
        ? known
        : Objects.requireNonNull(
            BY_MEMBERS.update(members, old -> old == null ? new Group() : old));
  }

  /** The same members for an end that cancels them, where another would wait for them. */
  Group whenCancelled() {
    return of(ended);
  }

  /** Notes that the running code changes this scope, or closes it. */
  void touch(boolean closes) {
    Fiber fiber = Fiber.running();
    if (fiber != null) {
      fiber.lastScope = closes ? null : this;
    }
    if (closes) {
      closer.compareAndSet(null, fiber);
    }
  }

  boolean isClosed() {
    return closer.get() != null;
  }

  boolean isClosedBy(Fiber fiber) {
    return closer.get() == fiber;
  }

  /** Puts whoever waits for the group after the running code. */
  void leave() {
    add(Fiber.running(), Results.ownPast());
  }

  /** The same for a member whom that wait would have interrupted. */
  void leaveDeeds() {
    Deeds deeds = Deeds.in(Frames.current().top());
    add(Fiber.running(), deeds == null ? Results.ownPast() : deeds.inAll());
  }

  void add(@Nullable Fiber member, @Nullable Completion past) {
    if (past != null) {
      leaver.updateAndGet(
          old -> member != null && (old == null || old == member) ? member : SEVERAL);
      ended.add(past);
    }
  }

  /** Notes that the running code has found the members that have left gone. */
  void join() {
    Object left = leaver.get();
    if (left == null || left == Fiber.running()) {
      return;
    }
    Frame frame = Frames.current().top();
    Deeds.waitAs(Deeds.Waiter.GROUP, frame, ended::joined);
    Deeds deeds = Deeds.in(frame);
    if (deeds != null) {
      deeds.add(ended.fold());
    }
  }

  /** The same, if it is about to look: more may leave until then. */
  void joinBeforeNextRecord() {
    Frame frame = Frames.current().top();
    if (frame.isRecorded()) {
      frame.beforeNextRecord(this::join);
    }
  }

  /** Takes back such a join, which the running code has just put off. */
  static void cancelJoin() {
    var unused = Frames.current().top().swapDeferred(null);
  }
}
