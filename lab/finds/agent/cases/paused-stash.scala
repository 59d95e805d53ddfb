import org.apache.pekko.actor.typed.Behavior
import org.apache.pekko.actor.typed.scaladsl.Behaviors
import org.apache.pekko.actor.typed.scaladsl.adapter._

/** Handlers take 2 ms and stash. The JVM stands still for 2.5 s meanwhile, as in a long collection, unless it is the control. */
object Main extends Case {
  def worker: Behavior[Any] = Behaviors.withStash(10) { stash =>
    Behaviors.receiveMessage {
      case release: Release =>
        val end = System.nanoTime() + 2000000
        while (System.nanoTime() < end) {}
        stash.stash(release)
        Behaviors.same
      case _ => stash.unstashAll(Behaviors.receiveMessage(_ => Behaviors.same))
    }
  }

  def play(): Unit = {
    val workers = (1 to 1000).map(i => s"paused/$i" -> system.spawnAnonymous(worker))
    Thread.sleep(3000)
    val self = ProcessHandle.current().pid()
    if (!control) new ProcessBuilder("sh", "-c", s"sleep 0.3; kill -STOP $self; sleep 2.5; kill -CONT $self").start()
    for ((k, target) <- workers) {
      target ! Release(k)
      Thread.sleep(1)
    }
    Thread.sleep(8000)
    for ((k, target) <- workers) {
      expect(k, held = "handled-after-opening")
      target ! Audit(k)
    }
  }
}
