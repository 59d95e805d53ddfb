package io.causeline.dispatch;

import io.causeline.workload.Message;
import org.apache.pekko.actor.typed.Behavior;
import org.apache.pekko.actor.typed.PostStop;
import org.apache.pekko.actor.typed.javadsl.Behaviors;
import org.apache.pekko.actor.typed.javadsl.StashBuffer;

/** A sharded entity whose state lives in memory only. */
final class PlainEntity {
  private PlainEntity() {}

  static Behavior<Message> behavior(Host host, StashBuffer<Message> stash) {
    return Behaviors.receive(
        (context, message) -> handle(host, stash, message),
        (context, signal) -> {
          if (signal instanceof PostStop) {
            host.lane().stop();
            return Behaviors.same();
          }
          return Behaviors.unhandled();
        });
  }

  private static Behavior<Message> handle(Host host, StashBuffer<Message> stash, Message message) {
    if (host.actor().defers(message)) {
      stash.stash(message);
      return Behaviors.same();
    }
    host.step(message);
    host.flush();
    if (host.isStopping()) {
      return Behaviors.stopped();
    }
    boolean ready = stash.nonEmpty() && !host.actor().defers(stash.head());
    return ready ? stash.unstashAll(behavior(host, stash)) : Behaviors.same();
  }
}
