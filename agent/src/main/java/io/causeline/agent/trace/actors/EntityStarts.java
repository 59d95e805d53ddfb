package io.causeline.agent.trace.actors;

import io.causeline.agent.trace.Carrier;
import io.causeline.agent.trace.OwnCarrier;
import io.causeline.agent.trace.Stamps;
import io.causeline.agent.trace.core.Activation;
import io.causeline.agent.trace.core.Completion;
import io.causeline.agent.trace.core.Continuation;
import io.causeline.agent.trace.core.Folds;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.core.SetUp;
import io.causeline.agent.trace.core.Spawns;
import io.causeline.agent.trace.core.TracedActor;
import io.causeline.recorder.BuiltIn;
import io.causeline.recorder.base.Sites;
import java.util.HashMap;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A shard starts an entity for a message. It first runs the application's factory, as a
 * continuation of that message. The entity's start comes after both.
 */
public final class EntityStarts {
  private EntityStarts() {}

  /** Notes that the running shard will start this entity later, for the message in hand. */
  public static void putOff(String entityId) {
    Frame frame = Frames.current().top();
    TracedActor shard = frame.traced;
    if (shard != null) {
      if (shard.wanted == null) {
        shard.wanted = new HashMap<>();
      }
      OwnCarrier request = new OwnCarrier();
      request.causelineCarry(Stamps.dated(frame.record, frame.tick), frame.tick, null);
      shard.wanted.putIfAbsent(entityId, request);
    }
  }

  /** Enters the factory of the entity that the running shard is about to spawn. */
  public static @Nullable Frame beginFactory(String entityId) {
    Frame starting = Frames.current().top();
    if (!Spawns.startsEntity(starting)) {
      return null;
    }
    TracedActor shard = Objects.requireNonNull(starting.traced);
    Carrier earlier = shard.wanted == null ? null : shard.wanted.remove(entityId);
    // The shard's own frame, with the message in hand, lies just below.
    Carrier request = earlier != null ? earlier : starting.stack.below(starting);
    long record = request.causelineRecord();
    long tick = request.causelineTick();
    starting.causelineCarry(record, tick, null);
    if (Stamps.hasNoPast(record, tick)) {
      return Frame.beginRoot(Activation.FRAMEWORK_THREAD);
    }
    shard.describeAsFrameworks();
    long turn = starting.stack.newTurn(false);
    return Continuation.begin(
        new SetUp(BuiltIn.REQUEST, record, tick, turn, shard, null, Sites.NONE));
  }

  /** Leaves the factory, and gives its past to the frame that spawns the entity. */
  public static void endFactory(Frame factory) {
    Frame starting = factory.stack.below(factory);
    Completion past;
    try {
      past = factory.pastSoFar();
    } finally {
      Continuation.end(factory);
    }
    past = past == null || past.also == null ? past : Folds.fold(past, null);
    if (past != null) {
      starting.causelineCarry(past.record, past.tick, starting.payload);
    }
  }
}
