package shop

import org.apache.pekko.actor.testkit.typed.scaladsl.{ActorTestKit, ScalaTestWithActorTestKit}
import org.apache.pekko.actor.typed.{ActorRef, Behavior}
import org.apache.pekko.actor.typed.scaladsl.AskPattern._
import org.apache.pekko.actor.typed.scaladsl.Behaviors
import org.scalatest.funsuite.AsyncFunSuiteLike
import org.scalatest.wordspec.AnyWordSpecLike
import scala.concurrent.duration._

object Cart {
  sealed trait Command
  final case class Add(quantity: Int, replyTo: ActorRef[Added]) extends Command
  final case class Order(id: Int, delay: FiniteDuration) extends Command
  final case class Done(id: Int) extends Command
  final case class Added(quantity: Int)

  val Many: Int = if (sys.env.get("CONTROL").contains("1")) 5 else 500

  def apply(): Behavior[Command] = Behaviors.receive { (context, command) =>
    command match {
      case Add(quantity, replyTo) => replyTo ! Added(quantity)
      case Order(id, delay)       => context.scheduleOnce(delay, context.self, Done(id))
      case Done(_)                =>
    }
    Behaviors.same
  }
}

import Cart._

class CartSpec extends ScalaTestWithActorTestKit with AnyWordSpecLike {
  private val cart = spawn(Cart())
  private val probe = createTestProbe[Added]()

  "A cart" should {
    "add a few" in { cart ! Add(1, probe.ref); probe.expectMessage(Added(1)) }
    "add <many> & \"more\"" in { cart ! Add(Many, probe.ref); probe.receiveMessage() }
    "add a few again" in { cart ! Add(2, probe.ref); probe.expectMessage(Added(2)) }
    "finish an order" in { cart ! Order(1, 10.millis); probe.expectNoMessage(200.millis) }
    "begin a slow order" in { cart ! Order(2, 4.seconds); probe.expectNoMessage(100.millis) }
  }
}

class AsyncCartSpec extends ScalaTestWithActorTestKit with AsyncFunSuiteLike {
  private val cart = spawn(Cart())

  test("asks for a few") { cart.ask(Add(1, _)).map(_ => succeed) }
  test("asks for many later") { cart.ask(Add(1, _)).flatMap(_ => cart.ask(Add(Many, _))).map(_ => succeed) }
  test("asks for a few again") { cart.ask(Add(2, _)).map(_ => succeed) }
}

class CartTest {
  private val kit = ActorTestKit()

  private def add(quantity: Int): Unit = {
    val probe = kit.createTestProbe[Added]()
    kit.spawn(Cart()) ! Add(quantity, probe.ref)
    probe.receiveMessage()
  }

  @org.junit.After def end(): Unit = kit.shutdownTestKit()
  @org.junit.Test def addsFew(): Unit = add(1)
  @org.junit.Test(timeout = 60000) def addsManyInTime(): Unit = add(Many)
}
