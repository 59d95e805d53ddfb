import org.apache.pekko.actor.typed.receptionist.{Receptionist, ServiceKey}
import org.apache.pekko.actor.typed.scaladsl.adapter._
import org.apache.pekko.actor.typed.scaladsl.{Behaviors, Routers}
import org.apache.pekko.actor.typed.{ActorRef, Behavior}

case class Order(k: String)

object Worker {
  def apply(): Behavior[Go] = Behaviors.receiveMessage(_ => Behaviors.same)
}

object Front {
  def group(key: ServiceKey[Go]): Behavior[Order] = Behaviors.setup { _ =>
    Routers.group(key).transformMessages[Order] { case Order(k) => Go(k) }
  }

  def stashing(): Behavior[Order] = Behaviors.setup { _ =>
    Behaviors.withStash[Go](10) { stash =>
      Behaviors.receiveMessage {
        case Go("open") => stash.unstashAll(Routers.pool(2)(Worker()))
        case job => stash.stash(job); Behaviors.same
      }
    }.transformMessages[Order] { case Order(k) => Go(k) }
  }
}

object Main extends Service {
  def play(role: List[String]): Unit = for (i <- 1 to 5) {
    def order(front: ActorRef[Order], flow: String) = {
      front ! Order(s"$flow/$i")
      expect(s"$flow/$i", held = "ordered", violated = "no-order")
    }
    val key = ServiceKey[Go](s"workers-$i")
    system.toTyped.receptionist ! Receptionist.Register(key, system.spawnAnonymous(Worker()))
    Thread.sleep(200)
    val group = system.spawnAnonymous(Front.group(key))
    if (control) Thread.sleep(1000)
    order(group, "early")
    val stashing = system.spawnAnonymous(Front.stashing())
    if (control) stashing ! Order("open")
    order(stashing, "stashed")
    if (!control) stashing ! Order("open")
    Thread.sleep(200)
    order(group, "late")
    order(stashing, "opened")
  }
}
