package io.causeline.agent.trace.actors;

import io.causeline.agent.trace.Carrier;
import io.causeline.agent.trace.Framework;
import io.causeline.agent.trace.FrameworkRole;
import io.causeline.agent.trace.Holder;
import io.causeline.agent.trace.Reflect;
import io.causeline.agent.trace.Stamps;
import io.causeline.agent.trace.core.Activation;
import io.causeline.agent.trace.core.Ending;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.core.TracedActor;
import io.causeline.recorder.BuiltIn;
import io.causeline.wire.Stamp;
import org.jspecify.annotations.Nullable;

/** An actor's end, and the notices of it. */
public final class Deaths {
  private Deaths() {}

  /**
   * Records the end of the running actor, before its mailbox closes. A watch that finds it closed
   * is answered with the stamp that this leaves on the cell.
   */
  public static void die(TracedActor traced) {
    Frame frame = Frames.current().top();
    if (frame.traced == traced) {
      stop(frame);
      frame.send(BuiltIn.DEATH_NOTICE, traced);
      noteStopped(traced, traced.path(), traced);
    }
  }

  /** Records the running actor's stop, before its message adapters end with it. */
  public static void endAdapters(TracedActor traced) {
    Frame frame = Frames.current().top();
    if (frame.traced == traced) {
      stop(frame);
    }
  }

  /** Stamps a reference with no actor behind it as it ends, for all who watch it or come to. */
  public static void endReference(Carrier reference) {
    if (reference.causelinePayload() == null) {
      Frame frame = Frames.current().top();
      frame.send(BuiltIn.DEATH_NOTICE, reference);
      if (frame.traced != null) {
        noteStopped(frame.traced, Reflect.call(reference, "path"), reference);
      }
    }
  }

  private static void noteStopped(TracedActor owner, Object path, Carrier end) {
    // Nobody looks for a stream by its path.
    if (hasPast(end) && owner.role != TracedActor.Role.OPAQUE) {
      StoppedActors.add(path, end, owner.isEntity());
    }
  }

  /** True too for an end with no record, as when the node was switched off. */
  static boolean hasPast(Carrier end) {
    return !Stamps.hasNoPast(end.causelineRecord(), end.causelineTick());
  }

  /**
   * Stamps a notice that {@code dead} has ended.
   *
   * @param late whether another gives it in its stead: the watch came late, or its node is gone
   */
  public static void notice(Carrier notice, Object dead, boolean late) {
    Frame frame = Frames.current().top();
    if (frame.traced != null && frame.traced.is(dead)) {
      stop(frame);
      frame.send(BuiltIn.DEATH_NOTICE, notice);
    } else if (!late || (frame.isFrameworks() && frame.payload == BuiltIn.DEATH_NOTICE)) {
      frame.send(BuiltIn.DEATH_NOTICE, notice);
    } else if (tracedActorOf(dead) instanceof TracedActor traced
        && traced.causelinePayload() == BuiltIn.DEATH_NOTICE) {
      Stamps.copy(traced, notice);
    } else if (Gone.of(dead) instanceof Gone.End end) {
      notice.causelineCarry(end.stamp(), end.tick(), BuiltIn.DEATH_NOTICE);
    } else {
      notice.causelineCarry(Stamp.NONE, 0, BuiltIn.DEATH_NOTICE);
    }
  }

  private static void stop(Frame frame) {
    Activation activation = frame.activation();
    if (activation != null) {
      activation.stop();
    }
  }

  /** A reference that was resolved from a path after the end has no cell. */
  static @Nullable Object tracedActorOf(Object reference) {
    Object holder =
        Framework.nameOf(reference.getClass()).equals("actor.LocalActorRef")
            ? Reflect.call(reference, "underlying")
            : reference;
    return holder instanceof Holder held ? held.causelineHeld() : null;
  }

  /** Keeps the death notice that the frame has in hand, if it is a child's. */
  static void keepNotice(Frame frame, TracedActor traced, Object actorCell, Object notice) {
    if (Misses.formerRecipientsOf(traced) != null) {
      Ending.hearOfEnd(traced);
    }
    if (!needsPast(traced) || Stamps.hasNoPast(frame.record, frame.tick)) {
      return;
    }
    Object dead = Reflect.call(notice, "actor");
    // A notice has no stamp if the actor's node is gone, or has no agent.
    long record = frame.record == Stamp.NONE ? Stamp.UNKNOWN : frame.record;
    if (traced.isParentOf(dead)) {
      Ending.addChild(traced, frame.record, frame.tick);
    } else if (isRemoteChild(actorCell, dead)) {
      Ending.addChild(traced, record, frame.tick);
      String name = (String) Reflect.call(dead, "path", "name");
      StoppedActors.addRemote(traced.path(), name, record, frame.tick);
    } else if (Framework.isA(traced.frameworkClass, "routing.RouterActor")) {
      // A router watches a routee that was added, and drops it as it does a child.
      Ending.addChild(traced, record, frame.tick);
    }
  }

  /** Such a child's path is not below its parent's. */
  private static boolean isRemoteChild(Object actorCell, Object reference) {
    return Framework.isA(reference.getClass(), "remote.RemoteActorRef")
        && reference.equals(
            Children.actorOf(Children.entry(actorCell, Reflect.call(reference, "path", "name"))));
  }

  private static boolean needsPast(TracedActor traced) {
    return traced.recorded || traced.frameworkRole == FrameworkRole.RELAY;
  }
}
