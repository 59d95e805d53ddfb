package io.causeline.agent.probe;

import io.causeline.agent.probe.Probe.Note;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.pekko.actor.ActorSystem;
import org.apache.pekko.actor.typed.ActorRef;
import org.apache.pekko.actor.typed.Behavior;
import org.apache.pekko.actor.typed.SupervisorStrategy;
import org.apache.pekko.actor.typed.javadsl.AbstractBehavior;
import org.apache.pekko.actor.typed.javadsl.ActorContext;
import org.apache.pekko.actor.typed.javadsl.Adapter;
import org.apache.pekko.actor.typed.javadsl.Behaviors;
import org.apache.pekko.actor.typed.javadsl.Receive;
import org.apache.pekko.actor.typed.javadsl.StashBuffer;

/** The probe's typed part: an actor that fails, stashes and unstashes. */
final class TypedProbe extends AbstractBehavior<Note> {
  private final StashBuffer<Note> stash;
  private final CountDownLatch unstashed;

  private TypedProbe(ActorContext<Note> context, StashBuffer<Note> stash, CountDownLatch done) {
    super(context);
    this.stash = stash;
    this.unstashed = done;
  }

  static void run(ActorSystem system) throws InterruptedException, TimeoutException {
    CountDownLatch done = new CountDownLatch(1);
    Behavior<Note> behavior =
        Behaviors.setup(
            context -> Behaviors.withStash(1, stash -> new TypedProbe(context, stash, done)));
    ActorRef<Note> actor =
        Adapter.spawnAnonymous(
            system,
            Behaviors.supervise(behavior)
                .onFailure(SupervisorStrategy.resume().withLoggingEnabled(false)));
    actor.tell(Note.FAIL);
    actor.tell(Note.ASK);
    if (!done.await(Probe.PATIENCE.toSeconds(), TimeUnit.SECONDS)) {
      throw new TimeoutException("the typed actor did not finish");
    }
  }

  @Override
  public Receive<Note> createReceive() {
    return newReceiveBuilder()
        .onMessageEquals(
            Note.FAIL,
            () -> {
              throw new IllegalStateException("as planned");
            })
        .onAnyMessage(
            note -> {
              stash.stash(note);
              return stash.unstashAll(
                  Behaviors.receive(
                      (context, again) -> {
                        unstashed.countDown();
                        return Behaviors.same();
                      }));
            })
        .build();
  }
}
