import org.apache.pekko.actor.ActorRef
import org.apache.pekko.actor.typed.scaladsl.Behaviors
import org.apache.pekko.actor.typed.scaladsl.adapter._
import org.apache.pekko.persistence.typed.PersistenceId
import org.apache.pekko.persistence.typed.scaladsl.{Effect, EventSourcedBehavior}

/** Nothing in this program stashes. Each handler blocks for 5 s, and then makes a lambda. The control's make none. */
object Main extends Case {
  override def settings = "pekko.persistence.journal.plugin = pekko.persistence.journal.inmem"

  private def plain(out: ActorRef) = Behaviors.receiveMessage[Capture] { request =>
    Thread.sleep(request.millis)
    List(out).foreach(_ ! Ack(request.k))
    Behaviors.same
  }

  private def command(out: ActorRef, request: Capture): Effect[String, String] =
    if (control) {
      Thread.sleep(request.millis)
      out ! Ack(request.k)
      Effect.persist(request.k)
    } else {
      Thread.sleep(request.millis)
      Effect.persist(request.k).thenRun((_: String) => out ! Ack(request.k))
    }

  private def persistent(out: ActorRef, id: String) =
    EventSourcedBehavior[Capture, String, String](PersistenceId.ofUniqueId(id), "", (_, request) => command(out, request), (_, event) => event)

  def play(): Unit = {
    for (i <- 1 to 3; name <- List("typed", "persistent")) {
      val k = s"$name/$i"
      expect(k, violated = "answered")
      system.spawnAnonymous(if (control && name == "typed") quiet(dock()) else if (name == "typed") plain(dock()) else persistent(dock(), k)) ! Capture(k, 5000)
    }
    Thread.sleep(6000)
  }

  private def quiet(out: ActorRef) = Behaviors.receiveMessage[Capture] { request =>
    Thread.sleep(request.millis)
    out ! Ack(request.k)
    Behaviors.same
  }
}
