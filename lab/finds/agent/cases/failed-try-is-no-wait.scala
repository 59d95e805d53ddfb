import com.google.common.util.concurrent.{MoreExecutors, SettableFuture}
import java.util.concurrent._
import scala.concurrent.Promise

class Reply extends CompletableFuture[String]

/** It releases only if its own try fails, since the task that sent the ack has won. The control asks `isDone`. */
object Main extends Case {
  def claim(promise: Promise[String]): Boolean = promise.trySuccess("late")

  def play(): Unit = {
    val pool = Executors.newCachedThreadPool()
    def lost(name: String)(work: (() => String, () => Unit) => Any) =
      flow(name, held = "paid", violated = "unpaid") { (k, _) =>
        val (ledger, gate) = (dock(), dock())
        work(() => { ledger ! Ack(k); "first" }, () => gate ! Release(k))
      }
    def beside(task: => Any): Unit = { pool.execute(() => task); Thread.sleep(300) }
    lost("guavaSet") { (ack, release) =>
      val result = SettableFuture.create[String]
      beside(result.set(ack()))
      if (control) { if (result.isDone) release() } else if (!result.set("late")) release()
    }
    lost("guavaCancel") { (ack, release) =>
      val result: Future[String] = MoreExecutors.listeningDecorator(pool).submit[String](() => ack())
      Thread.sleep(300)
      if (control) { if (result.isDone) release() } else if (!result.cancel(false)) release()
    }
    lost("subclass") { (ack, release) =>
      val result = new Reply
      beside(result.complete(ack()))
      if (control) { if (result.isDone) release() } else if (!result.complete("late")) release()
    }
    lost("helper") { (ack, release) =>
      val result = Promise[String]()
      beside(result.success(ack()))
      if (control) { if (result.isCompleted) release() } else if (!claim(result)) release()
    }
  }
}
