package io.causeline.dispatch;

import io.causeline.truth.TruthLog;
import java.util.Collections;
import java.util.Map;
import java.util.WeakHashMap;
import org.apache.pekko.actor.ActorRef;
import org.apache.pekko.actor.AllDeadLetters;
import org.apache.pekko.actor.ExtendedActorSystem;
import org.apache.pekko.actor.FunctionRef;
import org.apache.pekko.actor.WrappedMessage;
import org.apache.pekko.actor.typed.ActorSystem;
import scala.runtime.BoxedUnit;

/** Writes to the ground truth the messages that Pekko loses, as it does while shards move. */
final class LostLetters {
  private final TruthLog truth;

  /** Each ended actor's stop in the log, for as long as anything could still send to it. */
  private final Map<ActorRef, Long> stops = Collections.synchronizedMap(new WeakHashMap<>());

  LostLetters(TruthLog truth) {
    this.truth = truth;
  }

  /**
   * The listener has no mailbox and no parent, so it writes on the thread that publishes the loss.
   * An actor would stop with its system, which is just when most is lost.
   */
  void listenTo(ActorSystem<?> system) {
    var classic = (ExtendedActorSystem) system.classicSystem();
    var listener =
        new FunctionRef(
            classic.provider().rootPath().child("lost-letters"),
            classic.provider(),
            classic,
            (sender, letter) -> {
              log((AllDeadLetters) letter);
              return BoxedUnit.UNIT;
            });
    classic.eventStream().subscribe(listener, AllDeadLetters.class);
  }

  void stopped(ActorRef actor, long stop) {
    stops.put(actor, stop);
  }

  private void log(AllDeadLetters letter) {
    Tag tag = Tag.detachIfAny(WrappedMessage.unwrap(letter)).orElse(null);
    if (tag == null || tag.fromTimer()) {
      return;
    }
    Long stop = stops.get(letter.recipient());
    if (stop == null) {
      truth.deadLetter(tag.truthId());
    } else {
      truth.deadLetter(tag.truthId(), stop);
    }
  }
}
