package io.causeline.agent.trace.actors;

import io.causeline.agent.trace.Address;
import io.causeline.agent.trace.Carrier;
import io.causeline.agent.trace.Framework;
import io.causeline.agent.trace.Node;
import io.causeline.agent.trace.Reflect;
import io.causeline.agent.trace.core.Completion;
import io.causeline.agent.trace.core.Ending;
import io.causeline.agent.trace.core.TracedActor;
import io.causeline.recorder.BuiltIn;
import io.causeline.recorder.Context;
import io.causeline.wire.Stamp;
import org.jspecify.annotations.Nullable;

/**
 * An actor that has been found gone. What the finder does next comes after that actor's end, and is
 * not caused by it. Every way to find one gone comes here: {@link Absences} has the application's
 * own looks, {@link Refusals} the framework's answers, and {@link DeadLetters} the lost messages.
 */
sealed interface Gone {
  /**
   * Puts what the context has entered after the end.
   *
   * @param byRelay whether that is the framework's own strand
   */
  void record(Context context, boolean byRelay);

  /** An end by the stamp of its death notice, and the number that tells it from its namesakes. */
  record End(long stamp, long tick, int uid) implements Gone {
    @Override
    public void record(Context context, boolean byRelay) {
      Node.recorder().gone().foundGone(context, stamp, tick, byRelay);
    }
  }

  /** An actor whose stop is still to come, by a send that follows its last step. */
  record Stopping(long stamp, long tick) implements Gone {
    /** The actor that the context has entered. */
    static Stopping in(Context context) {
      Node.recorder().send(context, BuiltIn.COMPLETIONS);
      return new Stopping(context.stampId(), context.stampBits());
    }

    /** A found-gone link needs a stop. Every {@code through} passes this wait as well. */
    @Override
    public void record(Context context, boolean byRelay) {
      Node.recorder().waited(context, BuiltIn.COMPLETIONS, stamp, tick);
    }
  }

  /** Whoever a relay has heard to be gone. It keeps no past, so that is unknown. */
  record Unknown(long past) implements Gone {
    @Override
    public void record(Context context, boolean byRelay) {
      Node.recorder().waited(context, BuiltIn.COMPLETIONS, past, 0);
    }
  }

  /** The children whose death notices an actor has had. */
  record Children(@Nullable Completion notices) implements Gone {
    @Override
    public void record(Context context, boolean byRelay) {
      Ending.follow(context, notices, byRelay);
    }
  }

  /** Whoever had ended at an address by a time, if anybody had. Only the monitors can tell. */
  record Forgotten(Address address, long until) implements Gone {
    @Override
    public void record(Context context, boolean byRelay) {
      Node.recorder().gone().foundFree(context, address.key(), address.uid(), until, byRelay);
    }
  }

  /** The same for a parent's children that fit a wildcard. */
  record Fitting(long parent, String pattern, long until) implements Gone {
    @Override
    public void record(Context context, boolean byRelay) {
      Node.recorder().gone().foundNone(context, parent, pattern, until, byRelay);
    }
  }

  /** As {@link Forgotten}, by the code of a {@link WholePath}. */
  record AtPath(long group, long path, int uid, long until) implements Gone {
    @Override
    public void record(Context context, boolean byRelay) {
      WholePath.recorder(group).foundFree(context, path, uid, until, byRelay);
    }
  }

  /** As {@link Fitting}, by the text of a {@link WholePath}. */
  record FittingPaths(long group, String pattern, long until) implements Gone {
    @Override
    public void record(Context context, boolean byRelay) {
      WholePath.recorder(group).foundNone(context, group, pattern, until, byRelay);
    }
  }

  /** Such as an actor that a look-up sought, and the ancestor at which it failed. */
  record Both(Gone first, Gone second) implements Gone {
    @Override
    public void record(Context context, boolean byRelay) {
      first.record(context, byRelay);
      second.record(context, byRelay);
    }
  }

  static @Nullable Gone both(@Nullable Gone first, @Nullable Gone second) {
    return first == null ? second : second == null ? first : new Both(first, second);
  }

  /** Null unless this is a local reference whose actor has ended, and had a past. */
  static @Nullable Gone of(Object reference) {
    // A reference with no cell, such as a message adapter, is stamped itself when it ends.
    Object ended =
        Deaths.tracedActorOf(reference) instanceof TracedActor traced ? traced : reference;
    Carrier end =
        ended instanceof Carrier it && it.causelinePayload() == BuiltIn.DEATH_NOTICE ? it : null;
    if (end != null && Stamp.isRecord(end.causelineRecord())) {
      return new End(end.causelineRecord(), end.causelineTick(), 0);
    }
    if (end == null ? !isEmpty(reference) : !Deaths.hasPast(end)) {
      return null;
    }
    Object path = Reflect.call(reference, "path");
    Address address = Address.of(path);
    Gone here = StoppedActors.find(address);
    // A reference that was read from text may be older than this actor system.
    return end != null || here instanceof End || address.uid() == 0
        ? here
        : both(here, WholePath.of(path).inEarlierSystems(false));
  }

  /** Whether the framework made this reference for a path at which it found no actor. */
  static boolean isEmpty(Object reference) {
    return Framework.nameOf(reference.getClass()).equals("actor.EmptyLocalActorRef");
  }
}
