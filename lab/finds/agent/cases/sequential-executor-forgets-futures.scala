import com.google.common.util.concurrent.MoreExecutors
import java.util.concurrent._

/** Two tasks on Guava's sequential executor. The control gives them as plain Runnables. */
object Main extends Case {
  def play(): Unit = {
    val pool = Executors.newCachedThreadPool()
    def inTurn(name: String)(give: (Executor, Runnable) => Any) =
      flow(name, held = "paid", violated = "unpaid") { (k, _) =>
        val inSequence = MoreExecutors.newSequentialExecutor(pool)
        val (ledger, gate) = (dock(), dock())
        for (task <- List[Runnable](() => { Thread.sleep(5); ledger ! Ack(k) }, () => gate ! Release(k)))
          if (control) inSequence.execute(task) else give(inSequence, task)
      }
    inTurn("runAsync")((executor, task) => CompletableFuture.runAsync(task, executor))
    inTurn("scalaFuture")((executor, task) => scala.concurrent.Future(task.run())(scala.concurrent.ExecutionContext.fromExecutor(executor)))
    inTurn("guavaSubmit")((executor, task) => com.google.common.util.concurrent.Futures.submit(task, executor))
  }
}
