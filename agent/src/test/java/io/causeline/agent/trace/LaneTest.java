package io.causeline.agent.trace;

import static org.assertj.core.api.Assertions.assertThat;

import io.causeline.recorder.MemoryNode;
import io.causeline.wire.CapturePlan;
import io.causeline.wire.CapturePlan.Capture;
import io.causeline.wire.EventKind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.concurrent.FutureTask;
import org.apache.pekko.Done;
import org.apache.pekko.cluster.ddata.Replicator;
import org.apache.pekko.cluster.sharding.Shard;
import org.apache.pekko.cluster.sharding.ShardRegion;
import org.apache.pekko.cluster.sharding.typed.ShardingEnvelope;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Makes random calls as the hooks do, with frames alone and through the lane. */
class LaneTest {
  record Load(long id) {}

  record Bill(long id) {}

  private static final class Dock {}

  @Test
  void theLaneGivesTheBatchesAndStampsThatFramesGive() throws Exception {
    for (int seed = 0; seed < 9; seed++) {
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

  private static final class Envelope extends Slot implements Parcel {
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
    private long micros = 5_000_000;

    Run(int seed, boolean lane, int leavePercent) {
      this.lane = lane;
      this.leavePercent = leavePercent;
      random = new Random(seed);
      List<Capture> captures =
          List.of(
              new Capture(EventKind.RECEIVE, null, "Bill", List.of("id")),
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
              ShardRegion.class,
              Shard.class,
              Replicator.class)) {
        Actor actor = new Actor("actor-" + actors.size());
        Frame spawning = Frame.originate();
        Cell cell = new Cell(actor, spawning);
        Frame.leave(spawning);
        cell.identify(type);
        cell.typed = actors.size() == 1;
        cell.mayStash = actors.size() == 2;
        actor.causelineHold(cell);
        actors.add(actor);
      }
      for (int turn = 0; turn < 300; turn++) {
        if (mail.isEmpty()) {
          tell(newMessage());
        }
        receive(actors.get(random.nextInt(actors.size())), mail.remove(mail.size() - 1));
      }
      node.recorder().close();
      return output;
    }

    private void receive(Actor actor, Envelope in) {
      Frame frame = usesLane() ? Lane.receive(actor, in) : Arrivals.receive(actor, in);
      for (int acts = random.nextInt(4); acts > 0; acts--) {
        act(in.message);
      }
      if (usesLane()) {
        Lane.leaveActor(frame);
      } else {
        Frame.leave(frame);
      }
      if (actor.held instanceof Cell reached) {
        note(reached);
      }
    }

    private void act(Object inHand) {
      Object message =
          List.of(inHand, Messages.unwrap(inHand), newMessage()).get(random.nextInt(3));
      switch (random.nextInt(10)) {
        case 0, 1 -> tellOtherNode(message);
        case 2 -> {
          Activation running = usesLane() ? Lane.activationUnlessHandling(message) : running();
          if (running != null) {
            running.interpret(message);
          }
          if (random.nextBoolean() && (running = running()) != null) {
            Slot place = new Slot();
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

    private void tellOtherNode(Object message) {
      Frame sending = usesLane() ? Lane.sendAway(message) : Frame.sendAndRelay(message);
      Envelope packet = new Envelope(random.nextInt(4) == 0 ? newMessage() : message);
      usesLane();
      Lane.stampOutbound(packet);
      note(packet);
      leaveTransport(sending);
      FutureTask<Object> arrival =
          new FutureTask<>(
              () -> {
                Frame arriving = usesLane() ? Lane.arrive(packet) : Frame.relay(packet);
                tell(packet.message);
                leaveTransport(arriving);
                return packet;
              });
      new Thread(arrival, "remote").start();
      assertThat(arrival).succeedsWithin(Duration.ofMinutes(1));
    }

    private void leaveTransport(Frame frame) {
      if (usesLane()) {
        Lane.leaveTransport(frame);
      } else {
        Frame.leave(frame);
      }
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
