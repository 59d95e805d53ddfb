package io.causeline.agent.trace;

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
  /** Puts what the context has entered after the end. */
  void record(Context context);

  /** An end by the stamp of its death notice, and the number that tells it from its namesakes. */
  record End(long stamp, long tick, int uid) implements Gone {
    @Override
    public void record(Context context) {
      Node.recorder().waited(context, BuiltIn.COMPLETIONS, stamp, tick);
    }
  }

  /** Null unless this is a local reference whose actor has ended, and has a recorded past. */
  static @Nullable Gone of(Object reference) {
    if (isEmpty(reference)) {
      return Graves.find(Address.of(Reflect.call(reference, "path")));
    }
    // A reference with no cell, such as a message adapter, is stamped itself when it ends.
    Object ended = Deaths.cellOf(reference) instanceof Cell cell ? cell : reference;
    return ended instanceof Carrier end
            && end.causelinePayload() == BuiltIn.DEATH_NOTICE
            && Stamp.isRecord(end.causelineRecord())
        ? new End(end.causelineRecord(), end.causelineTick(), 0)
        : null;
  }

  /** Whether the framework made this reference for a path at which it found no actor. */
  static boolean isEmpty(Object reference) {
    return Framework.nameOf(reference.getClass()).equals("actor.EmptyLocalActorRef");
  }
}
