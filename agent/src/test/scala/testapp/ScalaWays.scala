package testapp

import org.apache.pekko.actor.{Actor, FSM, Props, Stash}
import org.apache.pekko.actor.typed.Behavior
import org.apache.pekko.actor.typed.scaladsl.{AbstractBehavior, ActorContext, Behaviors}
import org.apache.pekko.persistence.PersistentActor
import org.apache.pekko.persistence.typed.PersistenceId
import org.apache.pekko.persistence.typed.scaladsl.{Effect, EventSourcedBehavior}
import org.apache.pekko.persistence.typed.state.{scaladsl => state}

/** Each documented way to write an actor in Scala, by the kind that it must get. */
object ScalaWays {
  val typed: Map[String, () => Behavior[AnyRef]] = Map(
    "Receiving" -> (() => Receiving()),
    "ReceivingMessage" -> (() => ReceivingMessage()),
    "Partial" -> (() => Partial()),
    "PartialMessage" -> (() => PartialMessage()),
    "Composed" -> (() => Composed()),
    "SetUp" -> (() => SetUp()),
    "Timed" -> (() => Timed()),
    "Buffered" -> (() => Buffered()),
    "Classy" -> (() => Behaviors.setup(new Classy(_))),
    "Journaled" -> (() => Journaled()),
    "Enforced" -> (() => Enforced()),
    "Stated" -> (() => Stated()))

  val classic: Map[String, Props] = Map(
    "Bare" -> Props(new Bare),
    "Base" -> Props(new Base {}),
    "Waiting" -> Props(new Waiting),
    "Automaton" -> Props(new Automaton),
    "Recording" -> Props(new Recording))

  private def same(message: Any): Behavior[AnyRef] = { Unheard.hear(message); Behaviors.same }

  private def newId = PersistenceId.ofUniqueId(Scene.newId("way"))

  object Receiving {
    def apply(): Behavior[AnyRef] =
      Behaviors.receive[AnyRef]((_, message) => same(message)).receiveSignal { case _ => Behaviors.same }
  }

  object ReceivingMessage {
    def apply(): Behavior[AnyRef] = Behaviors.receiveMessage(same)
  }

  object Partial {
    def apply(): Behavior[AnyRef] = Behaviors.receivePartial { case (_, note: Note) => same(note) }
  }

  object PartialMessage {
    def apply(): Behavior[AnyRef] = Behaviors.receiveMessagePartial { case note: Note => same(note) }
  }

  object Common {
    val stopping: PartialFunction[AnyRef, Behavior[AnyRef]] = { case "stop" => Behaviors.stopped }
  }

  object Composed {
    def apply(): Behavior[AnyRef] =
      Behaviors.receiveMessagePartial(Common.stopping.orElse[AnyRef, Behavior[AnyRef]] { case note: Note => same(note) })
  }

  object SetUp {
    def apply(): Behavior[AnyRef] = Behaviors.setup(_ => Behaviors.receiveMessage(same))
  }

  object Timed {
    def apply(): Behavior[AnyRef] = Behaviors.withTimers(_ => Behaviors.receiveMessage(same))
  }

  object Buffered {
    def apply(): Behavior[AnyRef] = Behaviors.withStash(1)(_ => Behaviors.receiveMessage(same))
  }

  class Classy(context: ActorContext[AnyRef]) extends AbstractBehavior[AnyRef](context) {
    def onMessage(message: AnyRef): Behavior[AnyRef] = same(message)
  }

  object Journaled {
    def apply(): Behavior[AnyRef] = EventSourcedBehavior[AnyRef, String, String](
      newId, "", (_, command) => Effect.persist("event").thenRun(_ => Unheard.hear(command)), (_, event) => event)
  }

  /** Its state is a function of another class. */
  object Enforced {
    def apply(): Behavior[AnyRef] = EventSourcedBehavior.withEnforcedReplies[AnyRef, String, AnyRef](
      newId, Common.stopping, (_, command) => { Unheard.hear(command); Effect.noReply }, (state, _) => state)
  }

  object Stated {
    def apply(): Behavior[AnyRef] = state.DurableStateBehavior[AnyRef, String](
      newId, "", (_, command) => state.Effect.persist("state").thenRun(_ => Unheard.hear(command)))
  }

  class Bare extends Actor {
    def receive: Receive = { case message => Unheard.hear(message) }
  }

  abstract class Base extends Actor {
    def receive: Receive = { case message => Unheard.hear(message) }
  }

  class Waiting extends Actor with Stash {
    def receive: Receive = { case _ =>
      stash()
      context.become { case message => Unheard.hear(message) }
      unstashAll()
    }
  }

  class Automaton extends FSM[String, Unit] {
    startWith("on", ())
    when("on") { case Event(message, _) => Unheard.hear(message); stay() }
    initialize()
  }

  class Recording extends PersistentActor {
    val persistenceId: String = newId.id
    def receiveRecover: Receive = { case _ => }
    def receiveCommand: Receive = { case command => persist("event")(_ => Unheard.hear(command)) }
  }
}
