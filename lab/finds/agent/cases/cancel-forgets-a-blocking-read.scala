import cats.effect.IO
import cats.effect.unsafe.implicits.global
import reactor.core.publisher.Mono
import scala.concurrent.duration._
import zio.{Runtime, Unsafe, ZIO}

/** A blocking call cannot be interrupted, so whoever cancels its fiber waits for it. */
object Main extends Case {
  def reads(k: String): Map[String, () => Any] = {
    def asked = javaCapture(k, 400)
    Map(
      "block" -> (() => if (control) asked.join() else Mono.fromFuture(asked).block()),
      "runSync" -> (() => if (control) asked.join() else IO.fromCompletableFuture(IO(asked)).unsafeRunSync()))
  }

  def play(): Unit = {
    IO.blocking(Mono.just(1).block()).timeout(1.second).unsafeRunSync()
    Unsafe.unsafe(implicit u => Runtime.default.unsafe.run(ZIO.attemptBlocking(1).timeout(java.time.Duration.ofSeconds(1))))
    for (read <- List("block", "runSync")) {
      flow(s"cats-$read", held = "paid", violated = "unpaid") { (k, _) =>
        val work = IO.blocking(reads(k)(read)()) *> IO.never[Unit]
        (work.timeoutTo(250.millis, IO.unit) *> IO(release(k))).unsafeRunAndForget()
      }
      flow(s"zio-$read", held = "paid", violated = "unpaid") { (k, _) =>
        val work = ZIO.attemptBlocking(reads(k)(read)()) *> ZIO.never
        val all = work.timeout(java.time.Duration.ofMillis(250)) *> ZIO.succeed(release(k))
        Unsafe.unsafe(implicit u => Runtime.default.unsafe.fork(all))
      }
    }
  }
}
