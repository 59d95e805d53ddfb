package testapp

import java.util.concurrent.LinkedBlockingQueue
import java.util.concurrent.TimeUnit.SECONDS
import org.apache.pekko.actor.{Actor, ActorRef, ActorSystem}
import org.apache.pekko.actor.testkit.typed.scaladsl.TestProbe
import org.apache.pekko.actor.typed.scaladsl.adapter._
import org.apache.pekko.pattern.Patterns
import org.apache.pekko.testkit.TestActorRef
import scala.concurrent.{Await, ExecutionContext, Future}
import scala.concurrent.duration._
import scala.util.Try

/** Plays the scenarios in which order passes by other ways than a mailbox. */
object OrderApp {
  def main(arguments: Array[String]): Unit = Scene.main { () =>
    val system = ActorSystem("order", Scene.config(""))
    val shared = new Shared(system)
    new WaitScenes(system, shared.sink, shared.echo).playAll()
    new ScalaWaitScenes(shared).playAll()
    new CompositionScenes(shared).playAll()
    new ThreadScenes(shared).playAll()
    new InlineScenes(shared).playAll()
    new PartScenes(shared).playAll()
    new MailboxScenes(shared).playAll()
    new StashScenes(shared).playAll()
    new RouterScenes(shared).playAll()
    if (!Scene.skips("persistence")) new RetentionScenes(shared).playAll()
    if (!Scene.skips("persistence")) new WriteScenes(shared).playAll()
    new AbsenceScenes(shared).playAll()
    new RefusalScenes(shared).playAll()
    new PoolScenes(shared).playAll()
    new PeriodicScenes(shared).playAll()
    new OneThreadScenes(shared).playAll()
    new StreamScenes(shared).playAll()
    new ElementScenes(shared).playAll()
    if (!Scene.skips("http")) new GuavaScenes(shared).playAll()
    if (!Scene.skips("http")) new HttpScenes(shared).playAll()
  }
}

/** What the Scala scenarios share. */
final class Shared(val system: ActorSystem) {
  val patience: FiniteDuration = 60.seconds
  val sink: ActorRef = Doer.sink(system, "sink")
  val echo: ActorRef = Doer.echo(system, "echo")

  def play(name: String)(script: => Unit): Unit = WaitScenes.play(name, () => script)

  /** Leaves these out unless the framework has a class. */
  def ifThereIs[T](name: String)(cases: => Seq[T]): Seq[T] =
    if (Try(Class.forName(classOf[ActorSystem].getName.replace("actor.ActorSystem", name))).isSuccess) cases else Nil

  def mark(): Note = Claims.mark(sink)

  /** Runs this as the only step of a new actor. Its result comes back by a way that orders nothing. */
  def step[T](body: => T): T = {
    val result = new LinkedBlockingQueue[Try[T]]
    system.actorOf(Doer.props((_, _) => result.add(Try(body)))) ! Note.root("go")
    take(result).get
  }

  /** The same, and returns the step's message. */
  def request(body: => Any): Note = {
    val (go, result) = (Note.root("go"), new LinkedBlockingQueue[Try[Any]])
    system.actorOf(Doer.props((_, _) => result.add(Try(body)))) ! go
    take(result).get
    go
  }

  /** Runs this on a thread with no past. */
  def withNoPast[T](body: => T): T = {
    val result = new LinkedBlockingQueue[T]
    Scene.startOutside(new Thread(() => result.put(body)))
    take(result)
  }

  def ask(): Future[Note] = Patterns.ask(echo, Note.root("question"), patience.toMillis).mapTo[Note]

  /** An ask whose reply has come, unread. */
  def answered(): Future[Note] = {
    val reply = ask()
    while (!Scene.isDone(reply)) Thread.sleep(1)
    reply
  }

  def take[T](queue: LinkedBlockingQueue[T]): T = Option(queue.poll(patience.toSeconds, SECONDS)).get
}

final class ScalaWaitScenes(shared: Shared) {
  import shared._

  def playAll(): Unit = {
    play("awaitResult")(Claims.causes(Await.result(ask(), patience), mark()))
    play("value")(Claims.causes(answered().value.get.get, mark()))
    play("resolvedPool") {
      val pool = org.apache.pekko.routing.RoundRobinPool(1).props(Doer.props((_, _) => ()))
      val before = step { val note = mark(); system.actorOf(pool, "resolved"); note }
      val found = step { Await.result(system.actorSelection("/user/resolved").resolveOne(patience), patience); mark() }
      Claims.before(before, found)
    }
    play("awaitReady") {
      val reply = Await.ready(answered(), patience)
      val after = mark()
      Claims.causes(reply.value.get.get, after)
    }
    play("awaitFailure") {
      val sent = new LinkedBlockingQueue[Note]
      val failing = Future[Note] { sent.add(mark()); throw new IllegalStateException("as planned") }(ExecutionContext.global)
      try Await.result(failing, patience)
      catch { case _: IllegalStateException => Claims.before(take(sent), mark()) }
    }
    play("forComprehension") {
      import system.dispatcher
      val before = mark()
      val result = for (_ <- Future(1); reply <- ask(); _ <- Future(2); sent <- Future(mark())) yield (reply, sent)
      val (reply, sent) = Await.result(result, patience)
      Claims.precedes(before, sent)
      Claims.causes(reply, sent)
      Claims.before(sent, mark())
    }
    play("silentLoop") {
      import system.dispatcher
      def loop(left: Int): Future[Int] = if (left == 0) Future(0) else Future(left).flatMap(_ => loop(left - 1))
      val sent = new LinkedBlockingQueue[Note]
      val go = Note.root("go")
      Doer.spawn(system, "looper", (_, _) => loop(1000).foreach(_ => sent.add(mark()))) ! go
      Claims.causes(go, take(sent))
    }
    play("testActorRef") {
      val sent = new LinkedBlockingQueue[Note]
      val go = Note.root("go")
      TestActorRef[Actor](Doer.props((_, _) => sent.add(mark())))(system).receive(go)
      Claims.causes(go, take(sent))
    }
    play("typedProbe") {
      val probe = TestProbe[Note]()(system.toTyped)
      echo.tell(Note.root("question"), probe.ref.toClassic)
      Claims.causes(probe.receiveMessage(patience), mark())
    }
  }
}
