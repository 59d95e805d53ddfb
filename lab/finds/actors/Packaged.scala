import java.util.concurrent.Executor
import org.apache.pekko.actor.{ActorRef, Props}

package services {
  class Courier(pool: Executor) {
    def deliver(dock: ActorRef, message: Any): Unit = pool.execute(() => dock ! message)
  }
}

object Main extends Service {
  def deliver(k: String): Unit = {
    val dock = system.actorOf(Props(new Dock))
    if (control) outside.execute(() => dock ! Release(k))
    else new services.Courier(outside).deliver(dock, Release(k))
  }

  def play(role: List[String]): Unit = for (i <- 1 to 5) {
    oncePaid(s"paid/$i")(deliver)
    expect(s"paid/$i", held = "paid paid-cause", violated = "not-caused")
    oncePaid(s"other/$i")(_ => deliver(s"unpaid/$i"))
    expect(s"unpaid/$i", violated = "paid paid-cause", held = "not-caused")
    oncePaid(s"raced/$i")(_ => ())
    Thread.sleep(100)
    oncePaid(s"another/$i")(_ => deliver(s"raced/$i"))
    expect(s"raced/$i", violated = "paid paid-cause", held = "not-caused")
    Thread.sleep(200)
  }
}
