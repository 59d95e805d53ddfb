package testapp

import java.util.concurrent.Semaphore
import java.util.concurrent.TimeUnit.SECONDS
import org.apache.pekko.Done
import org.apache.pekko.actor.{AbstractActor, AbstractActorWithStash, ActorRef, ActorSystem, AllDeadLetters, Props}
import org.apache.pekko.actor.typed.receptionist.ServiceKey
import org.apache.pekko.actor.typed.scaladsl.Routers
import org.apache.pekko.actor.typed.scaladsl.adapter._
import org.apache.pekko.pattern.Patterns
import org.apache.pekko.persistence.AbstractPersistentActor
import scala.concurrent.ExecutionContext
import scala.io.StdIn

/** Events whose records could come late or never. It waits in four places until its input ends. */
object LateApp {
  final class Parcel(var id: String)
  final case class Closed(id: String)
  final case class Lost(id: String)

  val done = new Semaphore(0)
  val never = new Semaphore(0)
  val inputEnded = new Semaphore(0)

  private def await(count: Int): Unit = require(done.tryAcquire(count, 60, SECONDS))

  def block(): Unit = { done.release(); never.acquire() }

  /** A step that still ran at the exit would stay tentative. */
  def blockUntilInputEnds(): Unit = { done.release(); inputEnded.acquire() }

  def main(arguments: Array[String]): Unit = Scene.main { () =>
    val system = ActorSystem("late", Scene.config("pekko.actor.default-dispatcher.fork-join-executor.parallelism-min = 8"))
    val listener = system.actorOf(Props(new Listener))
    system.eventStream.subscribe(listener, classOf[AllDeadLetters])

    system.actorOf(Props(new Loader), "loader") ! new Parcel("new")
    await(1)

    for (ending <- List("stop", "throw")) {
      system.actorOf(Props(new Closer(ending)), ending) ! ending
      await(1)
    }

    system.spawn(Routers.group(ServiceKey[Lost]("nobody")), "router") ! Lost("unrouted")
    await(1)
    Scene.startOutside(new Thread(() => system.deadLetters ! Done, "fresh"))
    await(1)

    val hesitant = system.actorOf(Props(new Hesitant), "hesitant")
    hesitant ! new Parcel("early")
    hesitant ! new Parcel("open")
    await(1)

    val loader = system.actorOf(Props(new Loader), "blocked")
    loader ! new Parcel("block")
    system.actorOf(Props(new Crane), "crane")
    val replier = system.actorOf(Doer.props((_, context) => context.sender() ! new Parcel("reply")))
    Patterns.ask(replier, Note.root("ask"), 60000).foreach(_ => block())(ExecutionContext.global)
    val truck = system.actorOf(Props(new Truck), "truck")
    truck ! "unnamed"
    await(4)
    listener ! new Parcel("afterwards")
    StdIn.readLine()
    println("blocked")
    StdIn.readLine()
    inputEnded.release(2)
    List(loader, truck).foreach(Patterns.gracefulStop(_, java.time.Duration.ofSeconds(60)).toCompletableFuture.get())
  }
}

import LateApp._

/** It hears of the letters that the scenes wait for. */
final class Listener extends AbstractActor {
  def createReceive(): AbstractActor.Receive = receiveBuilder().matchAny {
    case letter: AllDeadLetters =>
      val message = letter.message
      if (message == Done || message.isInstanceOf[Lost] || message.toString.startsWith("WriteMessageSuccess(")) done.release()
    case _ =>
  }.build()
}

final class Loader extends AbstractActorWithStash {
  def createReceive(): AbstractActor.Receive = receiveBuilder().`match`(classOf[Parcel], (parcel: Parcel) =>
    if (parcel.id == "block") blockUntilInputEnds()
    else { parcel.id = "loaded"; done.release() }).build()
}

/** It waits before it stashes its first message. */
final class Hesitant extends AbstractActorWithStash {
  private var open = false
  def createReceive(): AbstractActor.Receive = receiveBuilder().`match`(classOf[Parcel], (parcel: Parcel) =>
    if (open) done.release()
    else if (parcel.id == "open") { open = true; unstashAll() }
    else { Thread.sleep(100); stash() }).build()
}

final class Truck extends AbstractActorWithStash {
  def createReceive(): AbstractActor.Receive = receiveBuilder().matchAny(_ => blockUntilInputEnds()).build()
}

final class Crane extends AbstractActor {
  override def preStart(): Unit = block()
  def createReceive(): AbstractActor.Receive = receiveBuilder().build()
}

/** After a restart, it writes again. The journal confirms writes in their order. */
final class Closer(ending: String) extends AbstractPersistentActor {
  def persistenceId: String = ending
  def createReceiveRecover(): AbstractActor.Receive = receiveBuilder().matchAny(_ => ()).build()
  override def postRestart(reason: Throwable): Unit = getSelf().tell("again", ActorRef.noSender)
  def createReceive(): AbstractActor.Receive = receiveBuilder().matchAny {
    case "again" => persist("again", (_: String) => done.release())
    case _ =>
      persist(Closed(ending), (_: Closed) => ())
      if (ending == "stop") getContext().stop(getSelf()) else throw new IllegalStateException("as planned")
  }.build()
}
