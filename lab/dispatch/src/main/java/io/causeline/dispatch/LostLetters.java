package io.causeline.dispatch;

import io.causeline.truth.TruthLog;
import org.apache.pekko.actor.AllDeadLetters;
import org.apache.pekko.actor.ExtendedActorSystem;
import org.apache.pekko.actor.FunctionRef;
import org.apache.pekko.actor.WrappedMessage;
import org.apache.pekko.actor.typed.ActorSystem;
import scala.runtime.BoxedUnit;

/** Writes to the ground truth the messages that Pekko loses, as it does while shards move. */
final class LostLetters {
  private LostLetters() {}

  /**
   * The listener has no mailbox and no parent, so it writes on the thread that publishes the loss.
   * An actor would stop with its system, which is just when most is lost.
   */
  static void log(ActorSystem<?> system, TruthLog truth) {
    var classic = (ExtendedActorSystem) system.classicSystem();
    var listener =
        new FunctionRef(
            classic.provider().rootPath().child("lost-letters"),
            classic.provider(),
            classic,
            (sender, letter) -> {
              Tag.detachIfAny(WrappedMessage.unwrap(letter))
                  .filter(tag -> !tag.fromTimer())
                  .ifPresent(tag -> truth.deadLetter(tag.truthId()));
              return BoxedUnit.UNIT;
            });
    classic.eventStream().subscribe(listener, AllDeadLetters.class);
  }
}
