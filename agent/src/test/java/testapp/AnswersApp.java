package testapp;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.apache.pekko.Done;
import org.apache.pekko.actor.AbstractActor.ActorContext;
import org.apache.pekko.actor.ActorIdentity;
import org.apache.pekko.actor.ActorRef;
import org.apache.pekko.actor.ActorSystem;
import org.apache.pekko.actor.AddressTerminated;
import org.apache.pekko.actor.Deploy;
import org.apache.pekko.actor.Identify;
import org.apache.pekko.actor.Props;
import org.apache.pekko.actor.Terminated;
import org.apache.pekko.actor.UntypedAbstractActor;
import org.apache.pekko.actor.typed.javadsl.Adapter;
import org.apache.pekko.actor.typed.receptionist.Receptionist;
import org.apache.pekko.actor.typed.receptionist.ServiceKey;
import org.apache.pekko.cluster.Cluster;
import org.apache.pekko.cluster.ClusterEvent;
import org.apache.pekko.cluster.ddata.DistributedData;
import org.apache.pekko.cluster.ddata.Flag;
import org.apache.pekko.cluster.ddata.FlagKey;
import org.apache.pekko.cluster.ddata.Key;
import org.apache.pekko.cluster.ddata.Replicator;
import org.apache.pekko.cluster.pubsub.DistributedPubSub;
import org.apache.pekko.cluster.pubsub.DistributedPubSubMediator;
import org.apache.pekko.connector.Connector;
import org.apache.pekko.io.Tcp;
import org.apache.pekko.io.TcpMessage;
import org.apache.pekko.remote.RemoteScope;
import org.apache.pekko.routing.AdjustPoolSize;
import org.apache.pekko.routing.RoundRobinPool;

/** Asks the framework's own actors for things, on two nodes in one JVM. See {@link Asker}. */
public record AnswersApp(ActorSystem left, ActorSystem right) {
  private static final Duration LONG = Duration.ofSeconds(60);

  public static void main(String[] arguments) {
    Scene.main(
        () -> {
          new HandOverScenes(ActorSystem.create("local", Scene.config(""))).playAll();
          AnswersApp app = new AnswersApp(node(), node());
          app.cluster();
          app.distributedData();
          app.receptionist();
          app.relays();
          app.shrinkPool();
          app.remoteChild();
          Archivist.playAll(app.left);
          app.tcp();
          app.leave();
        });
  }

  private static ActorSystem node() {
    String settings =
        """
        pekko.actor.provider = cluster
        pekko.cluster.distributed-data { notify-subscribers-interval = 50ms, gossip-interval = 100ms }
        pekko.cluster.typed.receptionist.distributed-data {
          notify-subscribers-interval = 50ms, gossip-interval = 100ms
        }
        """;
    return ActorSystem.create("answers", Scene.config(settings));
  }

  private void cluster() throws InterruptedException {
    Cluster seed = Cluster.get(left);
    seed.join(seed.selfAddress());
    Cluster.get(right).join(seed.selfAddress());
    for (ActorSystem node : List.of(left, right)) {
      DistributedData.get(node);
      Asker.start(
              node,
              node == left ? "leftUp" : "rightUp",
              event ->
                  event instanceof ClusterEvent.MemberUp up
                      && up.member().address().equals(Cluster.get(right).selfAddress()),
              context -> subscribe(context, ClusterEvent.MemberUp.class))
          .await();
    }
    Asker.ask(
        left,
        "clusterState",
        ClusterEvent.CurrentClusterState.class,
        context -> seed.sendCurrentClusterState(context.getSelf()));
  }

  private void distributedData() throws InterruptedException {
    ActorRef far = DistributedData.get(right).replicator();
    Asker.Running subscriber =
        Asker.start(
            right,
            "changed",
            Replicator.Changed.class::isInstance,
            context ->
                request(context, far, new Replicator.Subscribe<>(key("all"), context.getSelf())));
    Replicator.WriteConsistency all = new Replicator.WriteAll(LONG);
    Asker.ask(left, "writeAll", Replicator.UpdateSuccess.class, c -> write(c, "all", all));
    subscriber.await();
    Asker.ask(
        right,
        "read",
        Replicator.GetSuccess.class,
        context -> request(context, far, new Replicator.Get<>(key("all"), Replicator.readLocal())));
    Asker.ask(
        left,
        "writeLocal",
        Replicator.UpdateSuccess.class,
        context -> write(context, "local", Replicator.writeLocal()));
    // The other replicator cannot answer while it waits in this update.
    Semaphore stuck = new Semaphore(0);
    Doer.tell(
        far,
        new Replicator.Update<>(
            key("stuck"),
            Flag.empty(),
            Replicator.writeLocal(),
            flag -> {
              stuck.acquireUninterruptibly();
              return flag;
            }));
    Replicator.WriteConsistency hasty = new Replicator.WriteAll(Duration.ofMillis(50));
    Asker.ask(left, "writeTimeout", Replicator.UpdateTimeout.class, c -> write(c, "late", hasty));
    stuck.release();
  }

  private void receptionist() throws InterruptedException {
    ServiceKey<Note> key = ServiceKey.create(Note.class, "docks");
    Asker.Running subscriber =
        Asker.start(
            right,
            "listing",
            message ->
                message instanceof Receptionist.Listing listing
                    && !listing.getServiceInstances(key).isEmpty(),
            context -> receptionist(context, Receptionist.subscribe(key, typedSelf(context))));
    Asker.ask(
        left,
        "register",
        Receptionist.Registered.class,
        context ->
            receptionist(
                context, Receptionist.register(key, typedSelf(context), typedSelf(context))));
    subscriber.await();
  }

  private void relays() throws Exception {
    ActorRef mediator = DistributedPubSub.get(left).mediator();
    for (String name : List.of("subscribeAck", "otherSubscribeAck")) {
      Asker.ask(
          left,
          name,
          DistributedPubSubMediator.SubscribeAck.class,
          context ->
              request(
                  context,
                  mediator,
                  new DistributedPubSubMediator.Subscribe("news", context.getSelf())));
    }
    if (!Scene.skips("connector")) {
      ActorRef connector = left.actorOf(Props.create(Connector.class));
      Asker.Running waiting =
          Asker.start(left, "connector", "held"::equals, c -> request(c, connector, "held"));
      Doer.tell(connector, Done.done());
      waiting.await();
    }
    Asker.ask(left, "identify", ActorIdentity.class, c -> request(c, mediator, new Identify(1)));
    if (!Scene.skips("sharding")) {
      new ShardAnswers(left, right).playAll();
    }
  }

  private void shrinkPool() throws Exception {
    BlockingQueue<ActorRef> routees = new LinkedBlockingQueue<>();
    ActorRef pool =
        left.actorOf(new RoundRobinPool(2).props(Doer.props((got, c) -> routees.add(c.getSelf()))));
    for (String note : List.of("shrink/wake", "shrink/wakeOther")) {
      Scene.play("shrink", 1, () -> Doer.tell(pool, Asker.note(note)));
    }
    // Pekko 2 keeps a pool's last routee.
    List<ActorRef> both = List.of(routees.take(), routees.take());
    Asker.Running watcher =
        Asker.start(left, "routeeEnd", Terminated.class::isInstance, c -> both.forEach(c::watch));
    Asker.act(left, "shrink", context -> request(context, pool, new AdjustPoolSize(-1)));
    watcher.await();
  }

  /** Stops at its first message. */
  public static final class Brief extends UntypedAbstractActor {
    @Override
    public void onReceive(Object message) {
      getContext().stop(getSelf());
    }
  }

  private void remoteChild() throws InterruptedException {
    Deploy far = new Deploy(new RemoteScope(Cluster.get(right).selfAddress()));
    ActorContext[] parent = new ActorContext[1];
    Asker.Running looking =
        Asker.start(
            left,
            "remoteChild",
            look -> parent[0].findChild("far").isEmpty(),
            context -> {
              parent[0] = context;
              Doer.tell(
                  context.actorOf(Props.create(Brief.class).withDeploy(far), "far"),
                  Asker.note("remoteChild/begin"));
            });
    for (int i = 0; i < 1200 && !looking.ended().await(50, TimeUnit.MILLISECONDS); i++) {
      Doer.tell(looking.actor(), "look");
    }
    looking.await();
  }

  private void tcp() throws InterruptedException {
    ActorRef manager = Tcp.get(left).manager();
    InetSocketAddress any = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    InetSocketAddress[] bound = new InetSocketAddress[1];
    Asker.start(
            left,
            "bind",
            message -> {
              if (message instanceof Tcp.Bound answer) {
                bound[0] = answer.localAddress();
              }
              return bound[0] != null;
            },
            context -> request(context, manager, TcpMessage.bind(context.getSelf(), any, 1)))
        .await();
    Asker.ask(
        left,
        "connect",
        Tcp.Connected.class,
        c -> request(c, manager, TcpMessage.connect(bound[0])));
  }

  private void leave() throws InterruptedException {
    Asker.Running subscriber =
        Asker.start(
            left,
            "memberLeft",
            ClusterEvent.MemberEvent.class::isInstance,
            context -> subscribe(context, ClusterEvent.MemberLeft.class));
    Cluster leaving = Cluster.get(right);
    ActorRef far = RemoteScenes.seenFrom(left, right, Doer.sink(right, "far"));
    Asker.Running watcher =
        Asker.start(left, "nodeGone", Terminated.class::isInstance, context -> context.watch(far));
    // This is what the failure detector tells a watcher, after many seconds.
    Doer.tell(watcher.actor(), new AddressTerminated(leaving.selfAddress()));
    watcher.await();
    Asker.act(right, "leave", context -> leaving.leave(leaving.selfAddress()));
    subscriber.await();
  }

  private static void subscribe(ActorContext context, Class<?> events) {
    Cluster.get(context.getSystem())
        .subscribe(context.getSelf(), ClusterEvent.initialStateAsEvents(), events);
  }

  private static void write(ActorContext context, String key, Replicator.WriteConsistency to) {
    request(
        context,
        DistributedData.get(context.getSystem()).replicator(),
        new Replicator.Update<>(key(key), Flag.empty(), to, Flag::switchOn));
  }

  private static Key<Flag> key(String id) {
    return FlagKey.create(id);
  }

  private static void receptionist(ActorContext context, Receptionist.Command command) {
    Adapter.toTyped(context.getSystem()).receptionist().tell(command);
  }

  private static <T> org.apache.pekko.actor.typed.ActorRef<T> typedSelf(ActorContext context) {
    return Adapter.toTyped(context.getSelf());
  }

  static void request(ActorContext context, ActorRef service, Object request) {
    service.tell(request, context.getSelf());
  }
}
