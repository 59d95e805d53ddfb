package io.causeline.agent.trace.actors;

import io.causeline.agent.trace.Framework;
import io.causeline.agent.trace.core.Ending;
import io.causeline.agent.trace.core.Frame;
import io.causeline.agent.trace.core.Frames;
import io.causeline.agent.trace.core.TracedActor;
import io.causeline.recorder.BuiltIn;

/**
 * Carries the request that a region shut down on to the stops of its entities. The region asks the
 * coordinator, which keeps no past, so the region itself has to keep the request. Any past that a
 * hand-off does bring is a stranger's, such as that of another region's end.
 */
public final class HandOffs {
  private static final String SHUT_DOWN = "cluster.sharding.ShardRegion$GracefulShutdown$";
  private static final String HAND_OFF = "cluster.sharding.ShardCoordinator$Internal$HandOff";

  private HandOffs() {}

  /** Notes a message that the running region is about to handle. */
  public static void atRegion(Object message) {
    Frame frame = Frames.current().top();
    TracedActor region = frame.traced;
    String name = Framework.nameOf(message.getClass());
    if (region != null && name.equals(SHUT_DOWN)) {
      Ending.noteRequest(region, frame);
    } else if (region != null && name.equals(HAND_OFF)) {
      Ending.takeUpRequest(region, frame);
    }
  }

  /** A shard's stopper sends the stop messages as it is set up, so its spawn is their request. */
  static void setUp(Frame frame, TracedActor relay) {
    if (relay.isStopper()) {
      frame.payload = BuiltIn.REQUEST;
    }
  }
}
