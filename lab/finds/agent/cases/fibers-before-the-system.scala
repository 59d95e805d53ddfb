import java.time.Duration.ofMillis
import zio.{Runtime, Unsafe, ZIO}

/** Fibers run before there is an actor system. The control makes that first. */
object Main extends Case {
  def play(): Unit = {
    if (control) dock()
    val nap = ZIO.sleep(ofMillis(300))
    Unsafe.unsafe(implicit u => Runtime.default.unsafe.run(ZIO.scoped(nap.forkScoped *> nap)))
    flow("plain", held = "paid", violated = "paid-cause") { (k, _) => dock() ! Ack(k); release(k) }
  }
}
