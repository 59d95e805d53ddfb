import org.apache.pekko.actor._
import org.apache.pekko.actor.typed.scaladsl.Behaviors
import org.apache.pekko.actor.typed.scaladsl.adapter._
import org.apache.pekko.persistence.typed.PersistenceId
import org.apache.pekko.persistence.typed.scaladsl.{Effect, EventSourcedBehavior}

object Bank {
  def isOpen(millis: Int): Boolean = { Thread.sleep(millis); false }
}

class Built extends AbstractActorWithStash {
  def createReceive() = receiveBuilder()
    .`match`(classOf[Audit], (_: Audit) => opened())
    .`match`(classOf[Capture], (c: Capture) => Bank.isOpen(c.millis), (_: Capture) => ())
    .matchAny(_ => stash())
    .build()
  private def opened(): Unit = { unstashAll(); context.become { case _ => } }
}

class Machine extends FSM[Int, Unit] with Stash {
  startWith(0, ())
  when(0) {
    case Event(Capture(_, millis), _) if Bank.isOpen(millis) => stay()
    case Event(_: Audit, _) => unstashAll(); goto(1)
  }
  when(1) {
    case _ => stay()
  }
  whenUnhandled {
    case _ => stash(); stay()
  }
}

class Moving extends FSM[Int, Unit] with Stash {
  startWith(0, ())
  when(0) {
    case Event(Capture(_, millis), _) =>
      Bank.isOpen(millis)
      goto(1)
  }
  when(1) {
    case Event(_: Audit, _) => unstashAll(); goto(2)
  }
  when(2) {
    case _ => stay()
  }
  onTransition {
    case 0 -> 1 => stash()
  }
}

object Sourced {
  private val later = Effect.stash[String, String]()
  def apply(id: String) = {
    var open = false
    EventSourcedBehavior[Any, String, String](PersistenceId.ofUniqueId(id), "", (_, command) =>
      command match {
        case _: Audit => open = true; Effect.unstashAll()
        case Capture(_, millis) if !open =>
          if (Bank.isOpen(millis)) Effect.none else later
        case _ => Effect.none
      }, (_, event) => event)
  }
}

/** Each handler asks a slow service, and stashes its Capture until the Audit. The control's service is quick. */
object Main extends Case {
  override def settings = "pekko.persistence.journal.plugin = pekko.persistence.journal.inmem"

  private def ask(name: String)(make: String => ActorRef): Unit = for (i <- 1 to 3) {
    val k = s"$name/$i"
    expect(k, held = "opened-first")
    val actor = make(k)
    actor ! Capture(k, if (control) 10 else 6000)
    actor ! Audit(k)
  }

  def play(): Unit = {
    ask("java-predicate")(_ => system.actorOf(Props(new Built)))
    ask("when-unhandled")(_ => system.actorOf(Props(new Machine)))
    ask("on-transition")(_ => system.actorOf(Props(new Moving)))
    ask("kept-effect")(k => system.spawnAnonymous(Sourced(k)).toClassic)
    Thread.sleep(7000)
  }
}
