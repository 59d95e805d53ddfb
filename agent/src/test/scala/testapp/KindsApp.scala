package testapp

import java.util.concurrent.Semaphore
import java.util.concurrent.TimeUnit.SECONDS
import java.util.concurrent.atomic.AtomicInteger
import org.apache.pekko.actor.{AbstractActor, Actor, ActorSystem, Props}
import org.apache.pekko.actor.typed.{javadsl, Behavior, SupervisorStrategy}
import org.apache.pekko.actor.typed.scaladsl.{AbstractBehavior, ActorContext, Behaviors}
import org.apache.pekko.actor.typed.scaladsl.adapter._
import scala.concurrent.Await
import scala.concurrent.duration._

/** Makes actors of the kind Buyer in many ways. Each takes one step. */
object KindsApp {
  val done = new Semaphore(0)

  def main(arguments: Array[String]): Unit = Scene.main { () =>
    val system = ActorSystem("kinds", Scene.config(""))
    val guice = Subclasses.of(classOf[Classic.Buyer], "$$EnhancerByGuice$$1234")
    val spring = Subclasses.of(classOf[Typed.Buyer], "$$SpringCGLIB$$0")
    val typed = Seq(
      Nested.Buyer.partial(),
      Nested.Buyer.anonymous(),
      Behaviors.setup[String](context => spring.newInstance(context).asInstanceOf[Typed.Buyer]),
      failsAtFirst[String](new Typed.Buyer(_)),
      localObject(),
      new Specialized.Buyer[Long].from(0L),
      new SpecializedTrait.Buyer[Long] {}.from(0L),
      Functional.Buyer())
    val classic = Seq(
      Nested.Buyer.classic(),
      local(),
      Props(guice.newInstance().asInstanceOf[Classic.Buyer]))
    for ((behavior, at) <- typed.zipWithIndex) system.spawn(behavior, s"secret-typed-$at") ! "step"
    for ((props, at) <- classic.zipWithIndex) system.actorOf(props, s"secret-classic-$at") ! "step"
    system.spawn(failsAtFirst[String](_ => Behaviors.receiveMessage(_ => step())), "open") ! "step"
    system.actorOf(Props(new Throwing.Buyer), "secret-throwing")
    for (behavior <- Seq(greetsFirst(system), greetsInNestedSetUp(system), hidesItsBehavior(system),
        new BuyersShop().open(system), reflects(system))) {
      system.spawnAnonymous(behavior) ! "step"
    }
    system.spawnAnonymous(buysOnlyIf(false, system))
    system.spawnAnonymous(new BuyersShop().collapse())
    system.spawnAnonymous(Stall())
    system.spawnAnonymous(new Chain().delegate())
    system.actorOf(Props(new Unmade(throwOnce())), "unmade")
    system.actorOf(Props[Actor](new Unmade(throwOnce())), "unknown")
    system.stop(system.actorOf(Props(new Dying), "dying"))
    require(done.tryAcquire(typed.size + classic.size + 14, 60, SECONDS))
    Await.ready(system.terminate(), 60.seconds)
  }

  def throwOnce(): Int = {
    done.release()
    throw new IllegalStateException
  }

  def greetsFirst(system: ActorSystem): Behavior[String] = Behaviors.setup { context =>
    case class Hello()
    system.eventStream.publish(Hello())
    new Typed.Buyer(context)
  }

  def greetsInNestedSetUp(system: ActorSystem): Behavior[String] = Behaviors.withTimers { _ =>
    system.eventStream.publish(Greeting.Hello())
    Behaviors.setup(context => make(context))
  }

  def make(context: ActorContext[String]): Behavior[String] = new Typed.Buyer(context)

  def hidesItsBehavior(system: ActorSystem): Behavior[String] = {
    val factory: ActorContext[String] => Behavior[String] = make
    Behaviors.setup { context =>
      system.eventStream.publish(Greeting.Welcome())
      factory(context)
    }
  }

  def buysOnlyIf(open: Boolean, system: ActorSystem): Behavior[String] = Behaviors.setup { context =>
    system.eventStream.publish(Greeting.Goodbye())
    done.release()
    if (open) new Typed.Buyer(context) else Behaviors.ignore
  }

  def reflects(system: ActorSystem): Behavior[String] = Behaviors.setup { context =>
    system.eventStream.publish(Greeting.Hi())
    val made = classOf[Typed.Buyer].getConstructors.head.newInstance(context).asInstanceOf[Behavior[String]]
    made
  }

  class Shop {
    def make(context: ActorContext[String]): Behavior[String] = new Typed.Browser(context)

    def open(system: ActorSystem): Behavior[String] = Behaviors.setup { context =>
      system.eventStream.publish(Greeting.Howdy())
      make(context)
    }

    def collapse(): Behavior[String] = Behaviors.setup { context =>
      done.release()
      if (context != null) throw new ArithmeticException
      make(context)
    }
  }

  class Stall(limit: Int) {
    def running(context: ActorContext[String]): Behavior[String] = Behaviors.receiveMessage(_ => step())
  }

  object Stall {
    def limit(): Int = { done.release(); throw new NoSuchElementException }
    def apply(): Behavior[String] = Behaviors.setup(context => new Stall(limit()).running(context))
  }

  class Chain extends Shop {
    private val branch: Shop = new BuyersShop

    def delegate(): Behavior[String] = Behaviors.setup { context =>
      done.release()
      if (context != null) throw new UnsupportedOperationException
      branch.make(context)
    }
  }

  class BuyersShop extends Shop {
    override def make(context: ActorContext[String]): Behavior[String] = new Typed.Buyer(context)
  }

  object Greeting {
    case class Hi()
    case class Howdy()
    case class Goodbye()
    case class Hello()
    case class Welcome()
  }

  class Unmade(limit: Int) extends Classic.Buyer

  class Dying extends Classic.Buyer {
    override def postStop(): Unit = throwOnce()
  }

  def step(): Behavior[String] = {
    done.release()
    Behaviors.same
  }

  def failsAtFirst[T](make: ActorContext[T] => Behavior[T]): Behavior[T] = {
    val tries = new AtomicInteger
    val setUp = Behaviors.setup[T] { context =>
      require(tries.incrementAndGet() > 1)
      make(context)
    }
    underSupervisor(setUp, SupervisorStrategy.restartWithBackoff(20.millis, 20.millis, 0).withStashCapacity(FullStash.Capacity))
  }

  def underSupervisor[T](behavior: Behavior[T], strategy: SupervisorStrategy): Behavior[T] = {
    val supervise = javadsl.Behaviors.supervise(behavior)
    // What this method returns differs between the frameworks' versions.
    supervise.getClass
      .getMethod("onFailure", classOf[SupervisorStrategy])
      .invoke(supervise, strategy)
      .asInstanceOf[Behavior[T]]
  }

  def local(): Props = {
    class Buyer extends Classic.Buyer
    Props(new Buyer)
  }

  def localObject(): Behavior[String] = {
    object Buyer {
      def apply(): Behavior[String] = Behaviors.receiveMessage(_ => step())
    }
    Buyer()
  }

  object Classic {
    class Buyer extends AbstractActor {
      def createReceive(): AbstractActor.Receive = receiveBuilder().matchAny(_ => step()).build()
    }
  }

  object Throwing {
    class Buyer extends Classic.Buyer {
      done.release()
      require(false)
    }
  }

  object Typed {
    class Browser(context: ActorContext[String]) extends Buyer(context)

    class Buyer(context: ActorContext[String]) extends AbstractBehavior[String](context) {
      def onMessage(message: String): Behavior[String] = step()
    }
  }

  object Specialized {
    class Buyer[@specialized(Long) A] {
      def from(zero: A): Behavior[String] = Behaviors.receiveMessage { _ => step(); from(zero) }
    }
  }

  object SpecializedTrait {
    trait Buyer[@specialized(Long) A] {
      def from(zero: A): Behavior[String] = Behaviors.receiveMessage { _ => step(); from(zero) }
    }
  }

  object Functional {
    object Buyer {
      def apply(): Behavior[String] = Behaviors.receiveMessage(_ => step())
    }
  }

  object Nested {
    object Buyer {
      def partial(): Behavior[String] = Behaviors.receiveMessagePartial { case "step" => step() }

      def anonymous(): Behavior[String] = Behaviors.setup { context =>
        new AbstractBehavior[String](context) {
          def onMessage(message: String): Behavior[String] = step()
        }
      }

      def classic(): Props = Props(new AbstractActor {
        def createReceive(): AbstractActor.Receive = receiveBuilder().matchAny(_ => step()).build()
      })
    }
  }
}
