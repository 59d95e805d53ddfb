import org.apache.pekko.actor._
import org.apache.pekko.actor.typed.{Behavior, BehaviorInterceptor, TypedActorContext}
import org.apache.pekko.actor.typed.scaladsl.Behaviors
import org.apache.pekko.actor.typed.scaladsl.adapter._
import org.apache.pekko.persistence.PersistentActor
import org.apache.pekko.persistence.typed.PersistenceId
import org.apache.pekko.persistence.typed.scaladsl.{Effect, EventSourcedBehavior}
import scala.util.Try

object Bank {
  def call(millis: Int): Int = { Thread.sleep(millis); 1 }
  def timed[T](work: => T): T = { val began = System.nanoTime; try work finally took += System.nanoTime - began }
  var took = 0L
}
class Plain(out: ActorRef) extends Actor with Stash with Timers with ActorLogging {
  def receive = { case Capture(k, millis) => Bank.timed(Bank.call(millis)); log.info("a {}", k); out ! Ack(k); case _ => stash() }
}
class Recovers(out: ActorRef) extends Actor with Stash {
  def receive = {
    case Capture(k, millis) => Try(Bank.call(millis)).recover { case _: java.io.IOException => 0 }; out ! Ack(k)
    case _ => stash()
  }
}
class Collects(out: ActorRef) extends Actor with Stash {
  def receive = {
    case Capture(k, millis) => List(Bank.call(millis)).collect { case 1 => k }; out ! Ack(k)
    case _ => stash()
  }
}
class Function(out: ActorRef, answer: String => Ack) extends Actor with Stash {
  def receive = { case Capture(k, millis) => Bank.call(millis); out ! answer(k); case _ => stash() }
}
class Stored(out: ActorRef, val persistenceId: String) extends PersistentActor {
  def receiveRecover = { case _ => }
  def receiveCommand = { case Capture(k, millis) => Bank.call(millis); persist(k)(_ => out ! Ack(k)); case _ => stash() }
}
class Machine(out: ActorRef) extends FSM[Int, Unit] with Stash {
  startWith(0, ())
  when(0) { case Event(Capture(k, millis), _) => Bank.call(millis); goto(1).replying(Ack(k)) }
  when(1) { case _ => stash(); stay() }
  initialize()
}
object Throttled {
  def apply(out: ActorRef): Behavior[Capture] = Behaviors.intercept(() => new BehaviorInterceptor[Capture, Capture] {
    def aroundReceive(c: TypedActorContext[Capture], m: Capture, target: BehaviorInterceptor.ReceiveTarget[Capture]) = { Bank.call(m.millis); target(c, m) }
  })(Behaviors.receiveMessage[Capture] { m => out ! Ack(m.k); Behaviors.same })
}
object Sourced {
  def apply(out: ActorRef, id: String): Behavior[Any] = EventSourcedBehavior[Any, String, String](PersistenceId.ofUniqueId(id), "",
    (_, c) => c match {
      case Capture(k, millis) => Try(Bank.call(millis)).recover { case _: java.io.IOException => 0 }; Effect.persist(k).thenRun((_: String) => out ! Ack(k))
      case _ => Effect.stash()
    }, (_, e) => e)
}
object Typed {
  def apply(out: ActorRef): Behavior[Any] = Behaviors.withStash(10) { buffer => Behaviors.receiveMessage {
    case Capture(k, millis) => Try(Bank.call(millis)).recover { case _: java.io.IOException => 0 }; out ! Ack(k); Behaviors.same
    case other => buffer.stash(other); Behaviors.same
  } }
}

class Stored2(out: ActorRef, val persistenceId: String) extends PersistentActor {
  def receiveRecover = {
    case _ =>
  }
  def receiveCommand = {
    case Capture(k, millis) =>
      Bank.call(millis)
      persist(k) { _ =>
        out ! Ack(k)
      }
    case _ => stash()
  }
}
class Stored3(out: ActorRef, val persistenceId: String) extends PersistentActor {
  def receiveRecover = {
    case _ =>
  }
  def receiveCommand = {
    case Capture(k, millis) =>
      Bank.call(millis)
      out ! Ack(k)
  }
}
class Machine2(out: ActorRef) extends FSM[Int, Unit] with Stash {
  startWith(0, ())
  when(0) {
    case Event(Capture(k, millis), _) =>
      Bank.call(millis)
      goto(1).replying(Ack(k))
  }
  when(1) {
    case _ =>
      stash()
      stay()
  }
  initialize()
}

/** Slow handlers that cannot stash the message in hand. The control's are quick. */
object Main extends Case {
  override def settings = "pekko.persistence.journal.plugin = pekko.persistence.journal.inmem"
  private def ask(name: String)(make: ActorRef => ActorRef): Unit = if (sys.env.get("ONLY").forall(_.split(",").contains(name))) for (i <- 1 to 2) {
    val out = dock()
    expect(s"$name/$i", violated = "answered")
    make(out).tell(Capture(s"$name/$i", if (control) 10 else 5000), out)
  }
  private def id = java.util.UUID.randomUUID.toString

  def play(): Unit = {
    ask("plain")(out => system.actorOf(Props(new Plain(out))))
    ask("recovers")(out => system.actorOf(Props(new Recovers(out))))
    ask("collects")(out => system.actorOf(Props(new Collects(out))))
    ask("function")(out => system.actorOf(Props(new Function(out, Ack(_)))))
    ask("stored")(out => system.actorOf(Props(new Stored(out, id))))
    ask("stored2")(out => system.actorOf(Props(new Stored2(out, id))))
    ask("stored3")(out => system.actorOf(Props(new Stored3(out, id))))
    ask("machine2")(out => system.actorOf(Props(new Machine2(out))))
    ask("machine")(out => system.actorOf(Props(new Machine(out))))
    ask("throttled")(out => system.spawnAnonymous(Throttled(out)).toClassic)
    ask("sourced")(out => system.spawnAnonymous(Sourced(out, id)).toClassic)
    ask("typed")(out => system.spawnAnonymous(Typed(out)).toClassic)
    Thread.sleep(6000)
  }
}
