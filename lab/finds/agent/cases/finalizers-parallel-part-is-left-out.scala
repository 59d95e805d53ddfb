import java.time.Duration.ofMillis
import zio.{Runtime, Unsafe, ZIO}

/** A timeout waits for the finalizer, and that for both its parts. Nothing interrupts them. */
object Main extends Case {
  def play(): Unit = {
    Unsafe.unsafe(implicit u => Runtime.default.unsafe.run(ZIO.never.ensuring(ZIO.unit.zipPar(ZIO.unit)).timeout(ofMillis(50))))
    flow("finalizer", held = "paid", violated = "unpaid") { (k, _) =>
      val asked = ZIO.fromCompletableFuture(javaCapture(k, 3)).orDie
      val parts = List(if (control) asked else asked.interruptible, ZIO.sleep(ofMillis(40)))
      val all = ZIO.never.ensuring(ZIO.foreachParDiscard(parts)(identity)).timeout(ofMillis(200)) *> ZIO.succeed(release(k))
      Unsafe.unsafe(implicit u => Runtime.default.unsafe.fork(all))
    }
  }
}
