import org.apache.pekko.actor.typed.Behavior
import org.apache.pekko.actor.typed.scaladsl.adapter._
import org.apache.pekko.actor.typed.scaladsl.{Behaviors, Routers}

object Worker {
  def apply(): Behavior[Go] = Behaviors.receiveMessage(_ => Behaviors.same)
}

object Front {
  def pool(): Behavior[Go] =
    if (Main.control) Routers.pool(2)(Worker())
    else Behaviors.withMdc[Go](Map("pool" -> "workers"))(Routers.pool(2)(Worker()))

  def apply(): Behavior[Go] = Behaviors.setup(_ => pool())
}

object Main extends Service {
  def play(role: List[String]): Unit = for (i <- 1 to 5) {
    system.spawnAnonymous(Front.pool()) ! Go(s"spawned/$i")
    system.spawnAnonymous(Front()) ! Go(s"set-up/$i")
    Thread.sleep(500)
    for (flow <- List("spawned", "set-up")) expect(s"$flow/$i", held = "once")
  }
}
