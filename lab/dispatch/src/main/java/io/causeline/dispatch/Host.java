package io.causeline.dispatch;

import io.causeline.workload.Actor;
import io.causeline.workload.Context;
import io.causeline.workload.Kind;
import io.causeline.workload.Message;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.pekko.actor.typed.ActorRef;
import org.apache.pekko.actor.typed.javadsl.ActorContext;
import org.apache.pekko.actor.typed.javadsl.TimerScheduler;
import org.jspecify.annotations.Nullable;

/**
 * Runs one actor's domain logic on Pekko. A step's sends wait for {@link #flush}, so that an
 * event-sourced entity can persist first.
 */
final class Host implements Context {
  private static final Duration ASK_TIMEOUT = Duration.ofMinutes(5);

  private final Site site;
  private final long id;
  private final Actor actor;
  private final Lane lane;
  private final ActorContext<Object> context;
  private final TimerScheduler<Object> timers;
  private final List<Runnable> effects = new ArrayList<>(0);
  private @Nullable ActorRef<Object> asker;
  private boolean stopping;

  Host(Site site, Kind kind, long id, ActorContext<Object> context, TimerScheduler<Object> timers) {
    this.site = site;
    this.id = id;
    this.context = context;
    this.timers = timers;
    actor = site.world().spawn(kind, id);
    lane = Lane.start(site.truth(), kind, id);
    site.liveActors().increment();
  }

  Actor actor() {
    return actor;
  }

  ActorContext<Object> context() {
    return context;
  }

  Lane lane() {
    return lane;
  }

  boolean isStopping() {
    return stopping;
  }

  void step(Object told) {
    Tag tag = Tag.detachFrom(told);
    Message message = tag.message();
    lane.receive(message, tag);
    site.steps().increment();
    site.races().received(id, message);
    asker = tag.replyTo();
    try {
      actor.receive(message, this);
    } catch (Actor.Failure failure) {
      flush();
      lane.fail();
      throw failure;
    }
  }

  void stashed(Message message) {
    site.races().stashed(message);
  }

  void stopped() {
    // Sharding asks an entity to stop when it moves or passivates it.
    if (!stopping && !site.isEnding()) {
      lane.signalled();
    }
    site.stopped(context.getSelf(), lane.stop());
  }

  void flush() {
    effects.forEach(Runnable::run);
    effects.clear();
  }

  @Override
  public void send(Kind kind, long id, Message message) {
    effects.add(
        () -> {
          long send = lane.send(message);
          if (kind == Kind.PRINTER) {
            lane.deadLetter(send);
          }
          Object told =
              kind == Kind.PRINTER
                  ? Tag.asTold(message)
                  : new Tag(message, send, false, null).attach();
          site.locate(kind, id).tell(told);
        });
  }

  /** An answer that never comes is a fault of the run, so it fails the actor. */
  @Override
  public void ask(Kind kind, long id, Message request) {
    effects.add(
        () ->
            context.ask(
                Object.class,
                site.locate(kind, id),
                ASK_TIMEOUT,
                replyTo -> new Tag(request, lane.send(request), false, replyTo).attach(),
                (answer, timeout) -> Objects.requireNonNull(answer, "no answer to " + request)));
  }

  @Override
  public void reply(Kind kind, long id, Message answer) {
    ActorRef<Object> replyTo = Objects.requireNonNull(asker);
    effects.add(() -> replyTo.tell(new Tag(answer, lane.send(answer), false, null).attach()));
  }

  @Override
  public void schedule(long delayMs, Message message) {
    effects.add(
        () ->
            timers.startSingleTimer(
                new Tag(message, lane.setTimer(), true, null).attach(),
                Duration.ofMillis(delayMs)));
  }

  @Override
  public void stop() {
    stopping = true;
  }
}
