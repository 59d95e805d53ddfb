package io.causeline.dispatch;

import io.causeline.truth.TruthLog;
import org.apache.pekko.actor.AllDeadLetters;
import org.apache.pekko.actor.WrappedMessage;
import org.apache.pekko.actor.typed.Behavior;
import org.apache.pekko.actor.typed.eventstream.EventStream;
import org.apache.pekko.actor.typed.javadsl.Behaviors;

/** Writes to the ground truth the messages that Pekko loses, as it does while shards move. */
final class LostLetters {
  private LostLetters() {}

  static Behavior<AllDeadLetters> loggedTo(TruthLog truth) {
    return Behaviors.setup(
        context -> {
          context
              .getSystem()
              .eventStream()
              .tell(new EventStream.Subscribe<>(AllDeadLetters.class, context.getSelf()));
          return Behaviors.receiveMessage(
              letter -> {
                Tag.detachIfAny(WrappedMessage.unwrap(letter))
                    .filter(tag -> !tag.fromTimer())
                    .ifPresent(tag -> truth.deadLetter(tag.truthId()));
                return Behaviors.same();
              });
        });
  }
}
