package testapp

import java.util.concurrent.{CountDownLatch, Semaphore}
import java.util.concurrent.TimeUnit.SECONDS
import org.apache.pekko.NotUsed
import org.apache.pekko.actor.{AbstractActor, AbstractActorWithStash, AbstractFSM, ActorRef, ActorSystem, Dropped, Identify, Props}
import org.apache.pekko.actor.typed.SupervisorStrategy
import org.apache.pekko.actor.typed.pubsub.Topic
import org.apache.pekko.actor.typed.receptionist.ServiceKey
import org.apache.pekko.actor.typed.scaladsl.{ActorContext, Behaviors, Routers}
import org.apache.pekko.actor.typed.scaladsl.adapter._
import org.apache.pekko.cluster.Cluster
import org.apache.pekko.cluster.pubsub.{DistributedPubSub, DistributedPubSubMediator, DistributedPubSubSettings}
import org.apache.pekko.cluster.sharding.{ClusterSharding, ClusterShardingSettings}
import org.apache.pekko.pattern.Patterns
import org.apache.pekko.persistence.query.{javadsl, scaladsl, EventEnvelope, ReadJournalProvider}
import org.apache.pekko.persistence.typed.{PublishedEvent, ReplicaId, ReplicationId}
import org.apache.pekko.persistence.typed.scaladsl.{Effect, EventSourcedBehavior, ReplicatedEventSourcing}
import org.apache.pekko.stream.scaladsl.Source
import scala.concurrent.{Await, Future}
import scala.concurrent.duration._

/** Makes each kind of event happen by a way that passes the usual hook by. */
object SideDoorsApp {
  final case class Item(id: String)
  final case class Wrapping(entity: String, item: Item)
  final case class Cargo(id: String)
  final case class Crate(cargo: Cargo)
  final case class Command(cargo: Cargo)
  final case class Ice(id: String)
  final case class Cooler(entity: String, ice: Ice)
  final case class Recipe(id: String)
  final case class Dish(id: String)
  final case class Spice(id: String)
  final case class Jar(spice: Spice)
  final case class Checked(cargo: Cargo)
  final case class Coded(id: String)
  final case class Secret(id: String)
  private val recode: Any => Any = { case Coded(id) => Secret(id); case other => other }

  private val done = new Semaphore(0)

  private def node() = ActorSystem("doors", Scene.config(s"""
    pekko.actor.provider = cluster
    pekko.cluster.typed.receptionist.distributed-data { notify-subscribers-interval = 50ms, gossip-interval = 100ms }
    silent.class = "${classOf[Silent].getName}"
    """))

  def main(arguments: Array[String]): Unit = Scene.main { () =>
    Extractions.checkAll()
    val system = node()
    Cluster(system).join(Cluster(system).selfAddress)
    for (scene <- List[ActorSystem => Int](leaveUnhandled, drop, makeForSelf, replicate, wrap, wrapForColdShard, holdBack, holdBackTyped, count, countFromAfar))
      require(done.tryAcquire(scene(system), 60, SECONDS))
  }

  private def leaveUnhandled(system: ActorSystem): Int = {
    for ((name, props) <- List("machine" -> Props(new Machine), "overrides" -> Props(new Overrides), "stashes" -> Props(new Stashes))) {
      val actor = system.actorOf(props, name)
      actor ! Item(name)
      actor ! "end"
    }
    3
  }

  private def drop(system: ActorSystem): Int = {
    val listener = Behaviors.receiveMessage[Dropped] { it => if (it.message.isInstanceOf[Item]) done.release(); Behaviors.same }
    system.eventStream.subscribe(system.spawn(listener, "listener").toClassic, classOf[Dropped])
    val backoff = SupervisorStrategy.restartWithBackoff(1.hour, 1.hour, 0).withStashCapacity(1)
    val fails = Behaviors.receiveMessage[Any](_ => throw new IllegalStateException)
    val supervised = system.spawn(KindsApp.underSupervisor(fails, backoff), "supervised")
    List("fail", "filler", Item("full-stash")).foreach(supervised ! _)
    system.spawn(Routers.group(ServiceKey[Item]("nobody")), "group") ! Item("no-routee")
    2
  }

  private def makeForSelf(system: ActorSystem): Int = {
    def arrange(how: ActorContext[Any] => Unit): Unit = system.spawnAnonymous(Behaviors.receive[Any] { (context, message) =>
      if (message == "go") how(context) else { context.cancelReceiveTimeout(); done.release() }
      Behaviors.same
    }) ! "go"
    arrange { context =>
      val child = context.spawnAnonymous(Behaviors.ignore[Any])
      context.watchWith(child, Item("watchWith"))
      context.stop(child)
    }
    arrange(_.setReceiveTimeout(10.millis, Item("timeout")))
    arrange(_.pipeToSelf(Future.successful(1))(_ => Item("pipe")))
    3
  }

  private def replicate(system: ActorSystem): Int = {
    val recovered = new CountDownLatch(1)
    def replica(side: String) = system.spawn(
      ReplicatedEventSourcing.commonJournalConfig(ReplicationId("Seat", "1", ReplicaId(side)), Set("east", "west").map(ReplicaId(_)), "silent") { it =>
        EventSourcedBehavior[String, Item, Int](it.persistenceId, 0, {
          case (_, "book")  => Effect.persist(Item("replicated"))
          case (_, "ready") => recovered.countDown(); Effect.none
          case _            => done.release(); Effect.none
        }, (count, _) => { if (side == "west") done.release(); count + 1 }).withEventPublishing(true)
      }, side)
    val west = replica("west")
    west ! "ready"
    recovered.await()
    system.eventStream.subscribe(west.toClassic, classOf[PublishedEvent])
    replica("east") ! "book"
    require(done.tryAcquire(60, SECONDS))
    west ! "after the write"
    1
  }

  private def wrap(system: ActorSystem): Int = {
    val region = ClusterSharding(system).start(
      "Berth", Props(new Berth), ClusterShardingSettings(system), { case Wrapping(entity, item) => (entity, item); case Crate(cargo) => ("one", cargo); case other => ("one", other) }, _ => "1")
    region ! "start the shard"
    require(done.tryAcquire(60, SECONDS))
    region ! Wrapping("one", Item("wrapped"))
    region ! Crate(Cargo("delivered"))
    2
  }

  /** The region holds this envelope back until the shard has started, and then unwraps it. */
  private def wrapForColdShard(system: ActorSystem): Int = {
    val region = ClusterSharding(system).start(
      "Cold", Props(new Berth), ClusterShardingSettings(system), { case Cooler(entity, ice) => (entity, ice) }, _ => "1")
    region ! Cooler("one", Ice("cold"))
    1
  }

  private def count(system: ActorSystem): Int = {
    val mediator = DistributedPubSub(system).mediator
    val recipient = system.actorOf(Props(new Berth), "recipient")
    mediator ! DistributedPubSubMediator.Put(recipient)
    awaitCount(mediator, 1)
    system.stop(recipient)
    awaitCount(mediator, 0)
    0
  }

  private def countFromAfar(system: ActorSystem): Int = {
    val far = node()
    Cluster(far).join(Cluster(system).selfAddress)
    val settings = DistributedPubSubSettings(system).withGossipInterval(50.millis)
    val mediators = List(system, far).map(_.actorOf(DistributedPubSubMediator.props(settings), "gossiper"))
    val topics = List(system, far).map(_.spawn(Topic[String]("news"), "topic"))
    def awaitCounts(wanted: Int): Unit = {
      awaitCount(mediators.head, wanted)
      def stats = Patterns.askWithReplyTo(topics.head.toClassic, (to: ActorRef) => Topic.GetTopicStats[String](to), 60000L)
      while (Await.result(stats.mapTo[Topic.TopicStats], 1.minute).topicInstanceCount != wanted) Thread.sleep(10)
    }
    val recipient = far.actorOf(Props(new Berth))
    mediators.last ! DistributedPubSubMediator.Put(recipient)
    topics.last ! Topic.Subscribe(recipient)
    awaitCounts(1)
    far.stop(recipient)
    awaitCounts(0)
    0
  }

  private def awaitCount(mediator: ActorRef, wanted: Int): Unit =
    while (Await.result(Patterns.ask(mediator, DistributedPubSubMediator.Count, 60000), 1.minute) != wanted) Thread.sleep(10)

  /** No node has these entities, so the proxy keeps their messages. */
  private def holdBack(system: ActorSystem): Int = {
    val proxy = ClusterSharding(system).startProxy("Nowhere", None, {
      case Crate(cargo) => ("one", cargo)
      case it: Command  => ("one", it)
      case it: Jar      => ("one", it)
      case it @ (_: Checked | _: Coded) => ("one", recode(it))
      case Recipe(id)   => ("one", Dish(id))
    }, _ => "1")
    proxy ! Crate(Cargo("held"))
    proxy ! Command(Cargo("left whole"))
    proxy ! Recipe("held")
    proxy ! Checked(Cargo("left whole by a function"))
    proxy ! Coded("held")
    proxy ! Jar(Spice("for a region that unwraps it"))
    Await.result(Patterns.ask(proxy, Identify(0), 60000), 1.minute)
    0
  }

  /** It holds back a command that stays whole, so it must leave no record. */
  private def holdBackTyped(system: ActorSystem): Int = {
    import org.apache.pekko.cluster.sharding.typed.{scaladsl, ShardingMessageExtractor}
    val entity = scaladsl.Entity(scaladsl.EntityTypeKey[Command]("Typed"))(_ => Behaviors.receiveMessage[Command] { _ => done.release(); Behaviors.same })
    val extractor = ShardingMessageExtractor.noEnvelope[Command](1, Command(null))(_.cargo.id)
    scaladsl.ClusterSharding(system.toTyped).init(entity.withMessageExtractor(extractor)) ! Command(Cargo("typed"))
    1
  }

  private def untilTheEnd(actor: AbstractActor) = actor.receiveBuilder().`match`(classOf[String], (_: String) => done.release()).build()

  final class Overrides extends AbstractActor {
    def createReceive(): AbstractActor.Receive = untilTheEnd(this)
    override def unhandled(message: Any): Unit = ()
  }

  final class Stashes extends AbstractActorWithStash {
    def createReceive(): AbstractActor.Receive = untilTheEnd(this)
    override def unhandled(message: Any): Unit = stash()
    override def postStop(): Unit = ()
  }

  final class Machine extends AbstractFSM[String, String] {
    startWith("open", "")
    when("open") { case event if event.event == "end" => done.release(); stay() }
    initialize()
  }

  final class Berth extends AbstractActor {
    def createReceive(): AbstractActor.Receive = receiveBuilder().matchAny(_ => done.release()).build()
  }

  /** The replicas hear of each other only on the event stream. */
  final class Silent extends ReadJournalProvider {
    def scaladslReadJournal(): scaladsl.ReadJournal = new scaladsl.EventsByPersistenceIdQuery {
      def eventsByPersistenceId(id: String, from: Long, to: Long): Source[EventEnvelope, NotUsed] = Source.never
    }
    def javadslReadJournal(): javadsl.ReadJournal = new javadsl.ReadJournal {}
  }
}
