package io.causeline.agent.trace.actors;

import io.causeline.agent.trace.Framework;
import io.causeline.agent.trace.Reflect;
import io.causeline.agent.trace.core.Ending;
import io.causeline.agent.trace.core.Frames;
import java.util.Set;

/** How a mediator or a topic hears that subscribers on other nodes have gone. */
public final class Gossip {
  private static final String CHANGES = "cluster.pubsub.DistributedPubSubMediator$Internal$Delta";
  private static final String LISTING =
      "actor.typed.internal.pubsub.TopicImpl$TopicInstancesUpdated";
  private static final Set<String> DEPARTURES =
      Set.of(
          "cluster.ClusterEvent$MemberLeft",
          "cluster.ClusterEvent$MemberDowned",
          "cluster.ClusterEvent$MemberRemoved");

  private Gossip() {}

  /** Notes a message that the running mediator is about to handle. */
  public static void atMediator(Object message) {
    String name = Framework.nameOf(message.getClass());
    if (DEPARTURES.contains(name) || (name.equals(CHANGES) && removesAny(message))) {
      Ending.hearOfEnd(Frames.current().top().traced);
    }
  }

  /** The same for a topic, which knows these topics to have subscribers. */
  public static void atTopic(Object message, Object known) {
    if (Framework.nameOf(message.getClass()).equals(LISTING)
        && !Set.copyOf(Reflect.elements(Reflect.call(message, "topics")))
            .containsAll(Reflect.elements(known))) {
      Ending.hearOfEnd(Frames.current().top().traced);
    }
  }

  private static boolean removesAny(Object changes) {
    return Reflect.elements(Reflect.call(changes, "buckets")).stream()
        .flatMap(bucket -> Reflect.elements(Reflect.call(bucket, "content", "values")).stream())
        .anyMatch(entry -> Reflect.orNull(Reflect.call(entry, "ref")) == null);
  }
}
