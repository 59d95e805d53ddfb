package io.causeline.agent.trace.actors;

import io.causeline.agent.trace.Carrier;
import io.causeline.agent.trace.Node;
import io.causeline.agent.trace.OwnCarrier;
import io.causeline.agent.trace.Stamps;
import io.causeline.agent.trace.actors.TracedActor.Role;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.core.Lane;
import io.causeline.recorder.BuiltIn;
import io.causeline.recorder.Context;
import io.causeline.wire.Stamp;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Gives a past to the starts that the framework makes. An entity starts after the message for which
 * its shard starts it. Any other child starts after its parent's spawn.
 */
public final class Spawns {
  /** Spares other JVMs a look for each message that a shard delivers. */
  private static boolean anyPutOff;

  /** What a shard has been asked for, of the entities that it could not start at once. */
  static final class Requests {
    private final Map<String, Carrier> firstById = new HashMap<>();

    /** That of the entity which the shard is looking for now. */
    private @Nullable Carrier sought;
  }

  private Spawns() {}

  /** Notes that the running shard will start this entity later, for the message in hand. */
  public static void putOff(String entityId) {
    Frame frame = Frames.current().top();
    TracedActor shard = frame.traced;
    if (shard != null) {
      anyPutOff = true;
      if (shard.requests == null) {
        shard.requests = new Requests();
      }
      OwnCarrier request = new OwnCarrier();
      request.causelineCarry(frame.record, frame.tick, null);
      shard.requests.firstById.putIfAbsent(entityId, request);
    }
  }

  /** Notes that the running shard looks for this entity, and starts it unless it runs. */
  public static void seek(String entityId) {
    TracedActor shard = anyPutOff ? Lane.runningTraced() : null;
    if (shard != null && shard.requests != null) {
      shard.requests.sought = shard.requests.firstById.remove(entityId);
    }
  }

  /** Whether this frame is a shard's that starts an entity, and so runs that entity's factory. */
  static boolean isFactory(Frame frame) {
    return frame.traced != null
        && frame.traced.role == Role.SHARD
        && frame.relays == Frame.Relays.NOTHING;
  }

  /** The send for which a factory runs. */
  static Carrier requestFor(Frame factory) {
    Requests requests = Objects.requireNonNull(factory.traced).requests;
    // The shard's own frame, with the message in hand, lies just below the factory's.
    return requests != null && requests.sought != null
        ? requests.sought
        : factory.stack.below(factory);
  }

  /** Adds to the stamp of a spawn that one of the framework's actors has just made. */
  public static void complete(Frame frame, TracedActor child) {
    TracedActor parent = frame.traced;
    if (parent == null || parent != child.parent || !frame.isFrameworks()) {
      return;
    }
    if (isFactory(frame)) {
      Carrier request = requestFor(frame);
      child.causelineCarry(request.causelineRecord(), request.causelineTick(), BuiltIn.SPAWN);
    } else if (frame.answering) {
      TracedActor elder = spawnedElderOf(child);
      if (elder != null) {
        Node.recorder().waited(frame.context, BuiltIn.SPAWN, elder.record, elder.tick);
        frame.send(BuiltIn.SPAWN, child);
      }
    }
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
