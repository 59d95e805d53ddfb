package testapp

import java.util.concurrent.atomic.AtomicInteger
import java.util.concurrent.{CountDownLatch, LinkedBlockingQueue}
import org.apache.pekko.actor.typed.scaladsl.Behaviors
import org.apache.pekko.actor.typed.scaladsl.adapter._
import org.apache.pekko.actor.typed.{ActorRef, Behavior, PostStop, SupervisorStrategy, Terminated}
import org.apache.pekko.actor.{Actor, ActorSystem, AllForOneStrategy, Props, Stash}
import org.apache.pekko.persistence.typed.{PersistenceId, RecoveryCompleted}
import org.apache.pekko.persistence.typed.scaladsl.{Effect, EventSourcedBehavior}
import scala.concurrent.duration._

/** Crosses each kind of supervision, recovery and redelivery with children, wrappers and slow stores. */
object FailureOrderApp {
  def main(arguments: Array[String]): Unit = Scene.main { () =>
    val shared = new Shared(ActorSystem("failures", Scene.config(RedeliveryScenes.Settings)))
    new RestartScenes(shared).playAll()
    new RedeliveryScenes(shared).playAll()
    new ControllerScenes(shared).playAll()
  }
}

/** Releases differ in the type that `onFailure` returns. */
object Supervised {
  def apply[T](inner: Behavior[T], strategy: SupervisorStrategy, failures: Class[_] = classOf[IllegalStateException]): Behavior[T] = {
    val supervise = org.apache.pekko.actor.typed.javadsl.Behaviors.supervise(inner)
    supervise.getClass.getMethod("onFailure", classOf[Class[_]], classOf[SupervisorStrategy]).invoke(supervise, failures, strategy).asInstanceOf[Behavior[T]]
  }
}

/** A restart waits for the children's ends, and is caused by the failure. */
final class RestartScenes(shared: Shared) {
  import shared._

  private type Wrapper = Behavior[Note] => Behavior[Note]
  private val backoff = SupervisorStrategy.restartWithBackoff(30.millis, 30.millis, 0)
  private def planned = new IllegalStateException("as planned")

  private val wrappers: List[(String, Wrapper)] = List(
    "bare" -> identity,
    "timers" -> (inner => Behaviors.withTimers(_ => inner)),
    "logged" -> (Behaviors.logMessages(_)),
    "transformed" -> (_.transformMessages[Note] { case note => note }),
    "supervised twice" -> (Supervised(_, SupervisorStrategy.restart, classOf[ArithmeticException])))

  /**
   * @param slow whether the children take longer to stop than the back-off lasts
   * @param leaving whether they have begun to stop by themselves when their parent fails
   * @param silent whether the new set-up sends nothing, and spawns no child
   */
  private final class Family(children: Int, slow: Boolean, leaving: Boolean, silent: Boolean) {
    private val (ends, setUps, later) = (new LinkedBlockingQueue[Note], new LinkedBlockingQueue[Note], new LinkedBlockingQueue[Note])
    private val starts = new AtomicInteger
    private val (stopping, failing, again) = (new CountDownLatch(children), new CountDownLatch(1), new CountDownLatch(1))

    private def end(): Unit = {
      stopping.countDown()
      if (leaving) failing.await()
      if (slow) Thread.sleep(80)
      ends.add(mark())
    }

    val child: Behavior[Note] = Behaviors.setup { context =>
      if (leaving) context.self ! Note.root("leave")
      Behaviors.receiveMessage[Note](_ => Behaviors.stopped).receiveSignal { case (_, PostStop) => end(); Behaviors.same }
    }

    def setUp(spawn: () => Unit): Unit =
      if (starts.incrementAndGet() == 1) (1 to children).foreach(_ => spawn())
      else { if (!silent) setUps.add(mark()); again.countDown() }

    def handle(note: Note): Unit = if (note.is("fail")) { failing.countDown(); throw planned } else later.add(mark())

    def check(send: Note => Unit): Unit = {
      if (leaving) stopping.await()
      val (failure, next) = (Note.root("fail"), Note.root("next"))
      step(send(failure))
      again.await()
      step(send(next))
      val (afterwards, allEnds) = (take(later), List.fill(children)(take(ends)))
      val first = if (silent) afterwards else take(setUps)
      allEnds.foreach(Claims.before(_, first))
      if (!silent) Claims.causes(failure, first)
      Claims.causes(next, afterwards)
      Claims.precedes(failure, afterwards)
    }
  }

  private def families(name: String)(script: Family => Unit): Unit =
    for (children <- List(1, 3); (slow, leaving) <- List((false, false), (true, false), (true, true)); silent <- List(false, true))
      play(s"$name, $children children, slow $slow, leaving $leaving, silent $silent")(script(new Family(children, slow, leaving, silent)))

  def playAll(): Unit = {
    for ((kind, strategy) <- List("restart" -> SupervisorStrategy.restart, "backoff" -> backoff); (wrapper, wrap) <- wrappers) {
      def typed(family: Family) = Supervised(wrap(Behaviors.setup[Note] { context =>
        family.setUp(() => context.spawnAnonymous(family.child))
        Behaviors.receiveMessage { note => family.handle(note); Behaviors.same }
      }), strategy)
      if (wrapper == "bare") families(s"$kind $wrapper")(family => family.check(system.spawnAnonymous(typed(family)).tell))
      else play(s"$kind $wrapper") {
        val family = new Family(2, slow = false, leaving = false, silent = false)
        family.check(system.spawnAnonymous(typed(family)).tell)
      }
    }
    def classic(family: Family) = Props(new Actor {
      family.setUp(() => context.spawnAnonymous(family.child))
      def receive = { case note: Note => family.handle(note) }
    })
    families("classic") { family =>
      val parent = system.actorOf(classic(family))
      family.check(parent ! _)
    }
    play("a watched peer dies meanwhile")(peerDies())
    play("a persistent actor's write fails")(writeFails())
    for (withChild <- List(false, true)) play(s"a sibling fails, with child $withChild")(siblingFails(withChild))
    for (kind <- List("typed", "classic", "persistent")) play(s"stashes and stops, $kind")(stashesAndStops(kind))
    play("an idle dispatcher")(idleDispatcher())
  }

  private def siblingFails(withChild: Boolean): Unit = {
    val restarts = new LinkedBlockingQueue[Note]
    val parent = system.actorOf(Props(new Actor {
      override val supervisorStrategy = AllForOneStrategy() { case _ => org.apache.pekko.actor.SupervisorStrategy.Restart }
      context.actorOf(Props(new Actor {
        if (withChild) context.actorOf(Props.empty)
        def receive = { case _ => }
        override def postRestart(failure: Throwable): Unit = restarts.add(mark())
      }))
      private val failing = context.actorOf(Props(new Actor { def receive = { case _ => throw planned } }))
      def receive = { case note => failing.forward(note) }
    }))
    val failure = Note.root("fail")
    step(parent ! failure)
    Claims.causes(failure, take(restarts))
  }

  /** The message is never handled. The persistent actor stops for a pill that came during its write. */
  private def stashesAndStops(kind: String): Unit = {
    val (ended, lost, pillSent) = (new CountDownLatch(1), Note.root("lost"), new CountDownLatch(1))
    val taker = kind match {
      case "classic" => system.actorOf(Props(new Actor with Stash {
        def receive = { case _ => stash(); context.stop(self) }
        override def postStop(): Unit = ended.countDown()
      }))
      case "typed" => system.spawnAnonymous(Behaviors.withStash[Note](1) { stash =>
        Behaviors.receiveMessage { note => stash.stash(note); Behaviors.stopped(() => ended.countDown()) }
      }).toClassic
      case _ => system.spawnAnonymous(
        EventSourcedBehavior[Any, String, Int](PersistenceId.ofUniqueId(Scene.newId("id")), 0,
          (_, command) => if (command == lost) Effect.stash() else { pillSent.await(); Effect.persist("event") }, (count, _) => count + 1)
          .receiveSignal { case (_, PostStop) => ended.countDown() }).toClassic
    }
    step {
      if (kind == "persistent") taker ! "write"
      taker ! lost
      // Sharding's own stop message, which is private.
      if (kind == "persistent") taker ! Class.forName(classOf[Behavior[_]].getName.replace("Behavior", "internal.PoisonPill$")).getField("MODULE$").get(null)
      pillSent.countDown()
    }
    ended.await()
    Claims.sent(lost, 1)
    Claims.handled(lost, 0)
  }

  /** It has made a new pool by the second task. */
  private def idleDispatcher(): Unit = {
    val dispatcher = system.dispatchers.lookup("soon-idle")
    val ran = new LinkedBlockingQueue[(Note, Thread)]
    def task(): (Note, Thread) = { withNoPast(dispatcher.execute(() => ran.add(mark() -> Thread.currentThread()))); take(ran) }
    val (first, thread) = task()
    thread.join()
    Claims.precedes(first, task()._1)
  }

  /** Its notice is stashed, and is a step after the restart. */
  private def peerDies(): Unit = {
    val (ends, notices, failed) = (new LinkedBlockingQueue[Note], new LinkedBlockingQueue[Note], new CountDownLatch(1))
    val peer = system.spawnAnonymous(Behaviors.receiveMessage[Note] { _ => ends.add(mark()); Behaviors.stopped })
    val watcher = system.spawnAnonymous(Supervised(Behaviors.setup[Note] { context =>
      if (failed.getCount > 0) context.watch(peer)
      Behaviors.receiveMessage[Note] { _ => failed.countDown(); throw planned }
        .receiveSignal { case (_, Terminated(_)) => notices.add(mark()); Behaviors.same }
    }, SupervisorStrategy.restartWithBackoff(200.millis, 200.millis, 0)))
    val leave = Note.root("leave")
    step(watcher ! Note.root("fail"))
    failed.await()
    step(peer ! leave)
    val notice = take(notices)
    Claims.before(take(ends), notice)
    Claims.causes(leave, notice)
  }

  private def writeFails(): Unit = {
    val family = new Family(2, slow = false, leaving = false, silent = true)
    val id = PersistenceId.ofUniqueId(Scene.newId("id"))
    val parent: ActorRef[Note] = system.spawnAnonymous(Behaviors.setup[Note] { context =>
      family.setUp(() => context.spawnAnonymous(family.child))
      val failed = new AtomicInteger
      EventSourcedBehavior[Note, String, Int](id, 0,
        (_, note) => if (note.is("fail")) { failed.set(1); Effect.persist(SlowJournal.Failing) } else { family.handle(note); Effect.none },
        (count, _) => count + 1)
        .receiveSignal { case (_, RecoveryCompleted) if failed.get > 0 => family.setUp(() => ()) }
        .withJournalPluginId("slow-journal")
        .onPersistFailure(backoff.withStopChildren(true))
    })
    family.check(parent.tell)
  }
}
