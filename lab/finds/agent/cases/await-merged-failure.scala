import scala.concurrent._
import scala.concurrent.duration._
import scala.util.Try

/** The flow is correct: it waits for the payment's answer, which fails a check, and then releases. */
object Main extends Case {
  def play(): Unit =
    flow("merged", held = "paid") { (k, _) =>
      val checked = capture(k, 50).map(_ => throw new IllegalStateException("declined"))
      // Somebody else uses the same future in a for-comprehension.
      if (!control) Future.unit.flatMap(_ => checked)
      Try(Await.result(checked, 5.seconds))
      release(k)
    }
}
