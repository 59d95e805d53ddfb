import org.apache.pekko.actor._
import scala.concurrent._

class Closer(k: String, dock: ActorRef) extends Actor {
  def receive = PartialFunction.empty
  override def postStop(): Unit = dock ! Release(k)
}

object Main extends Service {
  def play(role: List[String]): Unit = {
    val (k, dock) = (s"${role.head}/1", system.actorOf(Props(new Dock)))
    val shutdown = CoordinatedShutdown(system)
    val hook = new Thread(() => dock ! Release(k))
    val isOwnHook = role.head == "own-hook"
    if (!isOwnHook) system.actorOf(Props(new Closer(k, dock)))
    Await.result(capture(k), timeout.duration)
    if (isOwnHook && !control) Runtime.getRuntime.addShutdownHook(hook)
    expect(k, held = "paid", violated = "not-after")
    say("done")
    if (control && isOwnHook) { hook.start(); hook.join() }
    else if (control) Await.ready(shutdown.run(CoordinatedShutdown.UnknownReason), timeout.duration)
    sys.exit(0)
  }
}
