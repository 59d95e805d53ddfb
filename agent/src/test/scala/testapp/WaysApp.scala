package testapp

import org.apache.pekko.actor.{Actor, ActorRef, ActorSystem, PoisonPill, Props, typed}
import org.apache.pekko.actor.typed.{Behavior, BehaviorInterceptor, SpawnProtocol, SupervisorStrategy, TypedActorContext}
import org.apache.pekko.actor.typed.receptionist.{Receptionist, ServiceKey}
import org.apache.pekko.actor.typed.scaladsl.{Behaviors, Routers}
import org.apache.pekko.actor.typed.scaladsl.adapter._
import org.apache.pekko.cluster.{Cluster, sharding}
import org.apache.pekko.cluster.sharding.typed.scaladsl.{ClusterSharding, Entity, EntityTypeKey, ShardedDaemonProcess}
import org.apache.pekko.cluster.singleton._
import org.apache.pekko.cluster.typed.{ClusterSingleton, SingletonActor}
import org.apache.pekko.pattern.{BackoffOpts, BackoffSupervisor}
import org.apache.pekko.routing.RoundRobinPool
import scala.concurrent.duration._
import scala.jdk.CollectionConverters._

/**
 * Makes an actor for each way to write one, in each wrapper and each host, and sends it one note.
 * The note's id is the kind that the actor must have, and then what it is made of.
 */
object WaysApp {
  private type Typed = Behavior[AnyRef]

  /** Otherwise each way has only one of the wrappers, and few are guardians. */
  private val full = java.lang.Boolean.getBoolean("full")
  private lazy val system = ActorSystem("ways", Scene.config("pekko.actor.provider = cluster"))

  def main(arguments: Array[String]): Unit = Scene.main { () =>
    if (arguments.sameElements(List("untold"))) {
      system.spawn(JavaWays.proxied(), "proxied") ! note("proxied")
    } else {
      Cluster(system).join(Cluster(system).selfAddress)
      playTyped()
      playClassic()
    }
    println(s"notes ${Unheard.await()}")
  }

  private def note(parts: String*): Note = Unheard.note(parts.mkString(" "))

  private val wrappers: Map[String, Typed => Typed] = Map(
    "bare" -> identity,
    "restarting" -> (supervise(_, SupervisorStrategy.restart)),
    "backoff" -> (supervise(_, SupervisorStrategy.restartWithBackoff(1.second, 1.second, 0))),
    "logged" -> (Behaviors.logMessages(_)),
    "mdc" -> (Behaviors.withMdc[AnyRef](Map("way" -> "mdc"))(_)),
    "monitored" -> (Behaviors.monitor[AnyRef](system.toTyped.ignoreRef, _)),
    "intercepted" -> (Behaviors.intercept(() => new Passing)(_)),
    "transformed" -> (_.transformMessages[AnyRef] { case message => message }))

  private class Passing extends BehaviorInterceptor[AnyRef, AnyRef] {
    def aroundReceive(
        context: TypedActorContext[AnyRef], message: AnyRef, target: BehaviorInterceptor.ReceiveTarget[AnyRef]): Typed =
      target(context, message)
  }

  /** Its result's class differs between releases. */
  private def supervise(behavior: Typed, strategy: SupervisorStrategy): Typed = {
    val supervised = typed.javadsl.Behaviors.supervise(behavior)
    supervised.getClass.getMethod("onFailure", classOf[SupervisorStrategy]).invoke(supervised, strategy).asInstanceOf[Typed]
  }

  private case class Way(kind: String, name: String, make: () => Typed)

  private def playTyped(): Unit = {
    val written = JavaWays.typed().asScala.map { case (kind, make) => kind -> (() => make.get()) } ++ ScalaWays.typed
    val ways = for {
      ((kind, make), row) <- written.toVector.sortBy(_._1).zipWithIndex
      ((wrapper, wrap), column) <- wrappers.toVector.sortBy(_._1).zipWithIndex
      if full || wrapper == "bare" || column == row % wrappers.size
    } yield Way(kind, s"$kind-$wrapper", () => wrap(make()))
    val byName = ways.map(way => way.name -> way).toMap
    val entities = EntityTypeKey[AnyRef]("Entity")
    ClusterSharding(system.toTyped).init(Entity(entities)(it => byName(it.entityId).make()))
    ShardedDaemonProcess(system.toTyped).init[AnyRef]("all", ways.size, ways(_).make())
    val spawner = system.spawn(SpawnProtocol(), "spawner")

    for (way <- ways) {
      def to(host: String)(start: String => typed.ActorRef[AnyRef]): Unit =
        start(s"${way.name}-$host") ! note(way.kind, way.name, host)
      def handOver(host: String)(start: (String, Note) => Unit): Unit =
        start(s"${way.name}-$host", note(way.kind, way.name, host))

      to("top")(system.spawn(way.make(), _))
      to("system")(system.toTyped.systemActorOf(way.make(), _))
      to("props")(name => system.actorOf(PropsAdapter(way.make()), name).toTyped)
      to("pool")(system.spawn(Routers.pool(1)(way.make()), _))
      to("singleton")(name => ClusterSingleton(system.toTyped).init(SingletonActor(way.make(), name)))
      handOver("group") { (name, note) =>
        val key = ServiceKey[AnyRef](name)
        system.toTyped.receptionist ! Receptionist.Register(key, system.spawn(way.make(), name))
        system.toTyped.receptionist ! Receptionist.Subscribe(key, system.spawnAnonymous(Behaviors.receiveMessage[Receptionist.Listing] {
          case listing if listing.serviceInstances(key).isEmpty => Behaviors.same
          case _ => system.spawnAnonymous(Routers.group(key)) ! note; Behaviors.stopped
        }))
      }
      handOver("child") { (name, note) =>
        system.spawnAnonymous(Behaviors.setup[AnyRef] { context => context.spawn(way.make(), name) ! note; Behaviors.empty })
      }
      handOver("protocol") { (name, note) =>
        spawner ! SpawnProtocol.Spawn[AnyRef](way.make(), name, typed.Props.empty, system.actorOf(Props(new Greeter(note))).toTyped)
      }
      ClusterSharding(system.toTyped).entityRefFor(entities, way.name) ! note("Entity", way.name)
    }
    Unheard.await()
    for ((way, index) <- ways.zipWithIndex) greetDaemon(index, note("sharded-daemon-process-all", way.name))
    for (way <- ways if way.name == "Built-bare" || (full && way.name.endsWith("bare"))) {
      val guardian = typed.ActorSystem(way.make(), "guarded", Scene.config(""))
      guardian ! note(way.kind, way.name, "guardian")
      Unheard.await()
      guardian.terminate()
    }
  }

  private class Greeter(note: Note) extends Actor {
    def receive: Receive = { case spawned: typed.ActorRef[AnyRef @unchecked] => spawned ! note }
  }

  /** Nothing gives a daemon's reference, or says when it has started. */
  private def greetDaemon(index: Int, note: Note): Unit = {
    val path = system.actorSelection(s"/system/sharding/sharded-daemon-process-all/*/$index")
    val found = Iterator.continually(scala.concurrent.Await.ready(path.resolveOne(100.millis), 10.seconds).value.get)
    found.take(1000).flatMap(_.toOption).next() ! note
  }

  private def playClassic(): Unit =
    for ((kind, bare) <- JavaWays.classic().asScala ++ ScalaWays.classic) {
      val onStop = BackoffSupervisor.props(BackoffOpts.onStop(bare, "child", 1.second, 1.second, 0))
      val onFailure = BackoffSupervisor.props(BackoffOpts.onFailure(bare, "child", 1.second, 1.second, 0))
      for ((wrapper, props) <- List("bare" -> bare, "stop" -> onStop, "failure" -> onFailure)) {
        val name = s"$kind-$wrapper"
        system.actorOf(props, name) ! note(kind, name, "top")
        system.actorOf(RoundRobinPool(1).props(props)) ! note(kind, name, "pool")
        system.actorOf(Props(new Parent(props))) ! note(kind, name, "child")
        system.actorOf(ClusterSingletonManager.props(props, PoisonPill, ClusterSingletonManagerSettings(system)), s"one-$name")
        system.actorOf(ClusterSingletonProxy.props(s"/user/one-$name", ClusterSingletonProxySettings(system))) !
          note(kind, name, "singleton")
        region(s"Type-$name", props) ! note(s"Type-$name", name)
      }
    }

  private class Parent(props: Props) extends Actor {
    def receive: Receive = { case message => context.actorOf(props) ! message }
  }

  private def region(name: String, props: Props): ActorRef =
    sharding.ClusterSharding(system).start(
      name, props, sharding.ClusterShardingSettings(system), { case note: Note => ("id", note) }: sharding.ShardRegion.ExtractEntityId,
      (_ => "shard"): sharding.ShardRegion.ExtractShardId)
}
