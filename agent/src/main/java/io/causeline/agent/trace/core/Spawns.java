package io.causeline.agent.trace.core;

import io.causeline.agent.trace.Node;
import io.causeline.agent.trace.Stamps;
import io.causeline.agent.trace.core.TracedActor.Role;
import io.causeline.recorder.BuiltIn;
import io.causeline.recorder.Context;
import io.causeline.wire.Stamp;
import org.jspecify.annotations.Nullable;

/**
 * Gives a past to the starts that the framework makes. An entity starts after the message for which
 * its shard starts it. Any other child starts after its parent's spawn.
 */
public final class Spawns {
  private Spawns() {}

  /** Adds to the stamp of a spawn that one of the framework's actors has just made. */
  public static void complete(Frame frame, TracedActor child) {
    TracedActor parent = frame.traced;
    if (parent == null || parent != child.parent || !frame.isFrameworks()) {
      return;
    }
    if (startsEntity(frame)) {
      child.causelineCarry(frame.record, frame.tick, BuiltIn.SPAWN);
    } else if (frame.answering) {
      TracedActor elder = spawnedElderOf(child);
      if (elder != null) {
        Node.recorder().waited(frame.context, BuiltIn.SPAWN, elder.record, elder.tick);
        frame.send(BuiltIn.SPAWN, child);
      }
    }
  }

  /** Whether this is the frame in which a shard looks for an entity, or starts it. */
  public static boolean startsEntity(Frame frame) {
    return frame.traced != null
        && frame.traced.role == Role.SHARD
        && frame.relays == Frame.Relays.NOTHING;
  }

  /** Records what must come before this actor's start, and returns the spawn's record. */
  public static long beforeStart(Context context, TracedActor traced) {
    if (traced.isEntity()) {
      if (traced.role == Role.APPLICATION && hasPast(traced)) {
        Node.recorder().waitToStart(context, traced, traced.record, traced.tick);
      }
    } else if (!hasPast(traced)) {
      TracedActor elder = traced.role == Role.APPLICATION ? spawnedElderOf(traced) : null;
      if (elder == null) {
        Node.recorder().root(context, traced.spawner, BuiltIn.SPAWN);
        traced.causelineCarry(context.stampId(), context.stampBits(), null);
      } else {
        Stamps.copy(elder, traced);
      }
    }
    return traced.record == Stamp.NONE ? Stamp.UNKNOWN : traced.record;
  }

  /** The nearest of the framework's actors above this one whose spawn has a past. */
  private static @Nullable TracedActor spawnedElderOf(TracedActor child) {
    if (!(child.parent instanceof TracedActor parent)
        || parent.recorded
        || parent.doesSharding
        || isGuardian(parent)) {
      return null;
    }
    return hasPast(parent) ? parent : spawnedElderOf(parent);
  }

  /** A guardian's children are spawned by others. */
  private static boolean isGuardian(TracedActor actor) {
    return actor.get().lastIndexOf('/') == 0;
  }

  private static boolean hasPast(TracedActor actor) {
    return !Stamps.hasNoPast(actor.record, actor.tick);
  }
}
