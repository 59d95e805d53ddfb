import java.util.concurrent.CountDownLatch
import org.apache.pekko.actor._
import org.apache.pekko.actor.typed.scaladsl.Behaviors
import org.apache.pekko.actor.typed.scaladsl.adapter._
import org.apache.pekko.persistence.PersistentActor
import org.apache.pekko.persistence.typed.PersistenceId
import org.apache.pekko.persistence.typed.scaladsl.{Effect, EventSourcedBehavior}
import scala.collection.mutable
import scala.concurrent.duration._
import scala.util.Random

case class Start(k: String, gate: String)
case class Prepare(k: String)
case class Item(k: String, flow: String, gate: String)
case class Finished(k: String)
case class Summary(k: String)
case object Close

class Source(gate: ActorRef, item: Item) extends Actor {
  Main.dock() ! Audit(item.k)
  gate ! item
  def receive = Actor.emptyBehavior
}

/** What one gate does with its items, drawn at random. It keeps the truth, and prints the verdicts at its end. */
class Conduct(k: String, dock: ActorRef, val items: Seq[String]) {
  private val dice = new Random(k.hashCode * 7919L + sys.env.getOrElse("SEED", "0").toLong * 1000003)
  private val (seen, handled) = (mutable.Set[String](), mutable.Set[String]())
  private val finishesAt = 1 + dice.nextInt(items.size)
  private val byContinuation = dice.nextBoolean()
  private var stepsAtFinish = Int.MaxValue
  val allSeen = new CountDownLatch(items.size)
  private val (mayFinish, hasFinished) = (new CountDownLatch(1), new CountDownLatch(1))

  private def pause(): Unit = if (dice.nextBoolean() && !Main.control) Thread.sleep(250)

  /** Returns whether to unstash. */
  def take(message: Any)(stash: => Unit): Boolean = message match {
    case Prepare(_) =>
      if (byContinuation) Main.once(mayFinish) { dock ! Finished(k); hasFinished.countDown() }
      false
    case Item(item, _, _) =>
      val isNew = seen.add(item)
      val finishes = isNew && seen.size == finishesAt
      val stashes = dice.nextBoolean() && !(finishes && !byContinuation)
      if (!stashes) handled += item
      if (finishes) stepsAtFinish = 1 + handled.size
      if (finishes && byContinuation) { Thread.sleep(40); mayFinish.countDown(); hasFinished.await(); Thread.sleep(40) }
      pause()
      if (stashes) { stash; if (dice.nextInt(4) == 0) pause() }
      if (finishes && !byContinuation) dock ! Finished(k)
      if (isNew) allSeen.countDown()
      !stashes && dice.nextInt(3) == 0
    case Close =>
      for (item <- items) {
        val (ifHandled, ifNot) = ("taken-up audited audited-through no-race", "no-item no-sequence")
        Main.expect(item, held = "once no-failure")
        if (handled(item)) Main.expect(item, ifHandled, ifNot) else Main.expect(item, ifNot, ifHandled)
        dock ! Release(item)
      }
      if (stepsAtFinish <= 2) Main.expect(k, "soon", "not-soon") else Main.expect(k, "not-soon", "soon")
      if (handled.size >= 3) Main.expect(k, held = "three") else Main.expect(k, violated = "three")
      dock ! Summary(k)
      false
  }
}

/** Four sorts of actor are slow to stash or handle their items, under most sorts of clause. The control's are quick. */
object Main extends Case {
  override def settings = """
    pekko.persistence.journal.plugin = pekko.persistence.journal.inmem
    pekko.actor.default-dispatcher.fork-join-executor { parallelism-min = 64, parallelism-max = 64 }"""

  /** It looks again and again, since a task that waits for over a second leaves verdicts unchecked. */
  def once(open: CountDownLatch)(work: => Unit): Unit =
    system.scheduler.scheduleOnce(100.millis)(if (open.getCount == 0) work else once(open)(work))

  def gates(sort: String)(spawn: (Conduct, String) => ActorRef): Unit = flow(sort) { (k, _) =>
    val name = k.replace('/', '-')
    val conduct = new Conduct(k, dock(), (1 to 4).map(number => s"$k/$number"))
    dock() ! Start(k, s"gate-$name")
    val gate = spawn(conduct, s"gate-$name")
    gate ! Prepare(k)
    for (item <- conduct.items) system.actorOf(Props(new Source(gate, Item(item, k, s"gate-$name"))))
    once(conduct.allSeen)(gate ! Close)
  }

  def play(): Unit = {
    gates("classic")((conduct, name) => system.actorOf(Props(new Actor with Stash {
      def receive = { case it => if (conduct.take(it)(stash())) unstashAll() }
    }).withMailbox("pekko.actor.mailbox.unbounded-deque-based"), name))
    gates("typed")((conduct, name) => system.spawn(Behaviors.withStash[Any](10) { buffer =>
      lazy val open: typed.Behavior[Any] =
        Behaviors.receiveMessage(it => if (conduct.take(it)(buffer.stash(it))) buffer.unstashAll(open) else Behaviors.same)
      open
    }, name).toClassic)
    gates("persistent")((conduct, name) => system.actorOf(Props(new PersistentActor {
      def persistenceId = name
      def receiveRecover = { case _ => }
      def receiveCommand = { case it => if (conduct.take(it)(stash())) persist("event")(_ => unstashAll()) }
    }), name))
    gates("sourced")((conduct, name) => system.spawn(EventSourcedBehavior[Any, String, String](PersistenceId.ofUniqueId(name), "", { (_, it) =>
      var stashes = false
      if (conduct.take(it) { stashes = true }) Effect.persist[String, String]("event").thenUnstashAll()
      else if (stashes) Effect.stash() else Effect.none
    }, (_, event) => event), name).toClassic)
    Thread.sleep(26000)
  }
}
