package io.causeline.agent.trace.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.agent.trace.ActorHolder;
import io.causeline.agent.trace.Carrier;
import io.causeline.agent.trace.MessageClasses;
import io.causeline.agent.trace.Node;
import io.causeline.agent.trace.OwnCarrier;
import io.causeline.agent.trace.Parcel;
import io.causeline.agent.trace.Stamps;
import io.causeline.agent.trace.actors.Arrivals;
import io.causeline.recorder.BuiltIn;
import io.causeline.recorder.doubles.MemoryNode;
import io.causeline.wire.CapturePlan;
import io.causeline.wire.CapturePlan.Capture;
import io.causeline.wire.EventKind;
import io.causeline.wire.Stamp;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.FutureTask;
import org.apache.pekko.Done;
import org.apache.pekko.actor.PoisonPill;
import org.apache.pekko.actor.typed.internal.AdaptMessage;
import org.apache.pekko.cluster.ddata.Replicator;
import org.apache.pekko.cluster.sharding.Shard;
import org.apache.pekko.cluster.sharding.ShardRegion;
import org.apache.pekko.cluster.sharding.typed.ShardingEnvelope;
import org.apache.pekko.persistence.JournalProtocol;
import org.apache.pekko.persistence.PersistentRepr;
import org.apache.pekko.persistence.journal.AsyncWriteJournal;
import org.apache.pekko.persistence.typed.internal.InternalProtocol;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Makes random calls as the hooks do, with frames alone and through the lane. */
class LaneTest {
  record Load(long id) {}

  record Bill(long id) {}

  private static final class Dock {}

  @Test
  void theLaneGivesTheBatchesAndStampsThatFramesGive() throws Exception {
    for (int seed = 0; seed < 12; seed++) {
      List<String> general = play(seed, false, 0);
      assertThat(play(seed, true, 0).equals(general)).as("seed %d", seed).isTrue();
      assertThat(play(seed, true, 25).equals(general)).as("seed %d, changing", seed).isTrue();
    }
  }

  private static List<String> play(int seed, boolean lane, int leavePercent) throws Exception {
    var run = new FutureTask<>(() -> new Run(seed, lane, leavePercent).play());
    new Thread(run, "dispatcher").start();
    return run.get();
  }

  /** An actor's reference, its path and the framework's cell in one. */
  public static final class Actor implements ActorHolder {
    private final String name;
    private @Nullable Object held;

    Actor(String name) {
      this.name = name;
    }

    public Actor path() {
      return this;
    }

    public String name() {
      return name;
    }

    public String toStringWithoutAddress() {
      return "/user/" + name;
    }

    @Override
    public @Nullable Object causelineHeld() {
      return held;
    }

    @Override
    public void causelineHold(@Nullable Object state) {
      held = state;
    }

    @Override
    public boolean causelineQuiet() {
      return false;
    }

    @Override
    public void causelineQuiet(boolean quiet) {}
  }

  static final class Envelope extends OwnCarrier implements Parcel {
    private final Object message;

    Envelope(Object message) {
      this.message = message;
    }

    @Override
    public Object causelineMessage() {
      return message;
    }
  }

  private static final class Run {
    private final List<String> output = new ArrayList<>();
    private final List<Actor> actors = new ArrayList<>();
    private final List<Envelope> mail = new ArrayList<>();
    private final Random random;
    private final Random paths = new Random(1);
    private final boolean lane;
    private final int leavePercent;
    private final MemoryNode node;
    private final Set<Long> turns = new HashSet<>();
    private long events;
    private long micros = 5_000_000;

    Run(int seed, boolean lane, int leavePercent) {
      this.lane = lane;
      this.leavePercent = leavePercent;
      random = new Random(seed);
      List<Capture> captures =
          List.of(
              new Capture(EventKind.RECEIVE, null, "Bill", List.of("id")),
              new Capture(EventKind.PERSIST, null, seed % 2 == 0 ? "Bill" : "Other", List.of()),
              new Capture(
                  EventKind.RECEIVE,
                  null,
                  List.of("AdaptMessage", "WriteMessageSuccess", "Other", "Other").get(seed % 4),
                  List.of()),
              new Capture(
                  EventKind.SEND, null, seed % 3 == 0 ? "ShardingEnvelope" : "Load", List.of()));
      node =
          new MemoryNode(
              1,
              new CapturePlan(1, List.of(), List.of(), List.of(), List.of(), captures),
              1 << 12,
              () -> micros * 1000,
              batch -> output.add(HexFormat.of().formatHex(batch)));
      Node.use(node.recorder());
    }

    List<String> play() {
      for (Class<?> type :
          List.of(
              Dock.class,
              Dock.class,
              Dock.class,
              Dock.class,
              Dock.class,
              AsyncWriteJournal.Resequencer.class,
              ShardRegion.class,
              Shard.class,
              Replicator.class)) {
        Actor actor = new Actor("actor-" + actors.size());
        Frame spawning = Frame.originate();
        TracedActor traced = new TracedActor(actor, spawning);
        Frame.leave(spawning);
        traced.identify(type);
        boolean persistent = actors.size() == 3 || actors.size() == 4;
        traced.typed = actors.size() == 1 || persistent;
        traced.mayStash = actors.size() == 2 || persistent;
        if (persistent) {
          traced.journal = new JournalPlace(actor.name, false, 1);
          traced.journal.read(new JournalProtocol.RecoverySuccess(0));
        }
        actor.causelineHold(traced);
        actors.add(actor);
      }
      for (int turn = 0; turn < 1000; turn++) {
        if (mail.isEmpty()) {
          tell(newMessage());
        }
        if (random.nextInt(20) == 0) {
          tellFromNowhere();
        }
        Actor actor = actors.get(random.nextInt(actors.size()));
        receive(
            actor,
            tracedActorOf(actor).writing != null && random.nextInt(4) > 0
                ? confirmation()
                : mail.remove(mail.size() - 1));
      }
      node.recorder().close();
      return output;
    }

    private void receive(Actor actor, Envelope in) {
      Object frame = usesLane() ? Arrivals.receive(actor, in) : Arrivals.receiveInFrame(actor, in);
      if (tracedActorOf(actor).journal != null) {
        persist(in);
      } else if (in.message instanceof AdaptMessage) {
        usesLane();
        Lane.deliver(
            random.nextBoolean() ? MessageClasses.unwrap(in.message) : newMessage(), false);
      }
      for (int acts = random.nextInt(4); acts > 0; acts--) {
        act(in.message);
      }
      usesLane();
      Lane.leaveActor(frame);
      if (actor.held instanceof TracedActor reached) {
        note(reached);
      }
    }

    private static TracedActor tracedActorOf(Actor actor) {
      return (TracedActor) Objects.requireNonNull(actor.held);
    }

    private Envelope confirmation() {
      Envelope reply = new Envelope(new JournalProtocol.WriteMessageSuccess(stored("event"), 0));
      reply.causelineCarry(Stamp.NONE, Stamps.NO_PAST, reply.message);
      return reply;
    }

    private PersistentRepr stored(Object event) {
      return PersistentRepr.apply(event, ++events, "id", "", false, null, "writer");
    }

    /** Calls the hooks as a typed persistent actor does, with other acts in between. */
    private void persist(Envelope in) {
      Object event = newMessage();
      List<Runnable> hooks =
          in.message instanceof JournalProtocol.WriteMessageSuccess reply
              ? List.of(
                  PersistenceLane::returnToWrite,
                  () -> HandlerEvents.duringWrite(new InternalProtocol.JournalResponse(reply)))
              : List.of(
                  () -> PersistenceLane.awaitHandler(true),
                  () -> Lane.deliver(new InternalProtocol.IncomingCommand<>(in.message), true),
                  () -> PersistenceLane.awaitHandler(false),
                  () -> HandlerEvents.writing(event, false, 0),
                  () ->
                      Journals.writing(scala.collection.immutable.Nil.$colon$colon(stored(event))),
                  () -> tell(new JournalProtocol.DeleteMessagesTo("id", 0, null)),
                  PersistenceLane::beginWrite);
      for (int at = 0; at < hooks.size() && random.nextInt(25) > 0; at++) {
        if (random.nextInt(12) == 0) {
          act(in.message);
        }
        usesLane();
        hooks.get(at).run();
      }
    }

    private void setUp(Object timerMessage) {
      usesLane();
      long turn = Lane.currentMaker();
      Lane.startingTimer(random.nextBoolean() ? timerMessage : null);
      usesLane();
      SetUp made = random.nextBoolean() ? SetUp.callback() : SetUp.unlessPastless(BuiltIn.TIMER);
      Lane.startingTimer(null);
      if (made != null) {
        note(made);
        boolean timed = made.extras != null && made.extras.timerMessage() == timerMessage;
        output.add(
            List.of(
                    made.turn == turn,
                    turns.add(turn),
                    timed,
                    made.plain,
                    made.thread,
                    made.owner == Lane.runningActor())
                .toString());
      }
    }

    private void act(Object inHand) {
      Object message =
          List.of(inHand, MessageClasses.unwrap(inHand), newMessage()).get(random.nextInt(3));
      switch (random.nextInt(14)) {
        case 0 -> tellOtherNode(message);
        case 7 -> {
          Object own = usesLane() ? Lane.originateInActor() : Frame.originateInActor();
          if (random.nextBoolean()) {
            tell(message);
          }
          output.add("in an actor: " + (Lane.runningTraced() != null));
          leaveTransport(own);
        }
        case 1, 5 -> setUp(message);
        case 6 -> tell(new AdaptMessage<Object, Object>(new Load(1), null));
        case 2 -> {
          usesLane();
          if (random.nextInt(4) == 0) {
            Lane.deliver(message, false);
          }
          Lane.deliver(message, true);
          Activation running = random.nextBoolean() ? running() : null;
          if (running != null) {
            OwnCarrier place = new OwnCarrier();
            running.stash(message, place);
            note(place);
          }
        }
        case 3 -> {
          Activation running = usesLane() ? null : running();
          if (running != null) {
            running.settle();
          } else if (lane) {
            Lane.settle();
          }
        }
        case 4 -> {
          micros += 150_000;
          node.flushWholeSlices();
        }
        default -> tell(message);
      }
    }

    private void tell(Object message) {
      Envelope out = new Envelope(message);
      if (usesLane()) {
        Lane.stamp(out);
      } else {
        Frames.current().top().send(message, out);
      }
      note(out);
      mail.add(out);
    }

    /** As a quiet actor does, or a thread that may have a past. */
    private void tellFromNowhere() {
      if (random.nextBoolean()) {
        Frames.current().startAfresh();
      }
      int letters = mail.size();
      tell(
          List.of(confirmation().message, PoisonPill.getInstance(), Done.done())
              .get(random.nextInt(3)));
      mail.remove(letters);
    }

    private void tellOtherNode(Object message) {
      Object sending = usesLane() ? Lane.sendAway(message) : Frame.sendAndRelay(message);
      Envelope packet = new Envelope(random.nextInt(4) == 0 ? newMessage() : message);
      usesLane();
      Lane.stampOutbound(packet);
      note(packet);
      leaveTransport(sending);
      FutureTask<Object> arrival =
          new FutureTask<>(
              () -> {
                Object arriving = usesLane() ? Lane.arrive(packet) : Frame.relay(packet);
                tell(packet.message);
                usesLane();
                Lane.leaveArrival(arriving);
                return packet;
              });
      new Thread(arrival, "remote").start();
      assertThat(arrival).succeedsWithin(Duration.ofMinutes(1));
    }

    private void leaveTransport(Object entered) {
      usesLane();
      Lane.leaveTransport(entered);
    }

    private static @Nullable Activation running() {
      return Frames.current().top().activation();
    }

    /** Time passes, and some other hook may come first. */
    private boolean usesLane() {
      micros += 3;
      if (paths.nextInt(100) < leavePercent) {
        Frames.current();
      }
      return lane;
    }

    private Object newMessage() {
      long id = random.nextInt(1000);
      return List.of(
              new Load(id),
              new Bill(id),
              new ShardingEnvelope<>("e", new Load(id)),
              new ShardingEnvelope<>("e", Done.done()),
              Done.done())
          .get(random.nextInt(8) % 5);
    }

    private void note(Carrier stamp) {
      output.add(
          stamp.causelineRecord() + " " + stamp.causelineTick() + " " + stamp.causelinePayload());
    }
  }
}
