import io.vertx.core.{Future, Vertx}
import java.util.concurrent.Callable

/** A callback on Vert.x's future comes after its result. On an event loop it is run there. */
object Main extends Case {
  def play(): Unit = {
    val vertx = Vertx.vertx()
    flow("blocking", held = "paid", violated = "unpaid") { (k, _) =>
      val pay: Callable[Int] = () => { Thread.sleep(10); dock() ! Ack(k); if (control) release(k); 1 }
      vertx.runOnContext(_ => vertx.executeBlocking(pay).onSuccess(_ => if (!control) release(k)))
    }
    flow("ask", held = "paid", violated = "unpaid") { (k, _) =>
      vertx.runOnContext { _ =>
        val asked = javaCapture(k, 20)
        val reply = if (control) Future.fromCompletionStage(asked) else Future.fromCompletionStage(asked, vertx.getOrCreateContext())
        reply.onSuccess(_ => release(k))
      }
    }
    // Strangers that meet on a loop must not be ordered.
    val shared = vertx.getOrCreateContext()
    flow("strangers") { (k, _) => dock() ! Ack(k); shared.runOnContext(_ => dock() ! Audit(k)) }
    Thread.sleep(300)
    flow("strangers", held = "unpaid", violated = "paid")((k, _) => shared.runOnContext(_ => release(k)))
  }
}
