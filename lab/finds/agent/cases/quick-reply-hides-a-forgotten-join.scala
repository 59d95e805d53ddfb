import java.time.Duration.ofMillis
import zio.{Runtime, Unsafe, ZIO}

/** Nobody joins the fiber that asks. Only its reply's timing differs in the control. */
object Main extends Case {
  def asks(k: String) = ZIO.fromCompletableFuture {
    val asked = javaCapture(k, if (control) 80 else 0)
    Thread.sleep(30)
    asked
  }

  def forgets(name: String)(work: String => ZIO[Any, Any, Any]): Unit =
    flow(name, held = "unpaid", violated = "paid") { (k, _) =>
      Unsafe.unsafe(implicit u => Runtime.default.unsafe.fork(work(k) *> ZIO.succeed(release(k))))
    }

  def play(): Unit = {
    if (!sys.env.contains("SYSTEM_LAST")) dock()
    val nap = ZIO.sleep(ofMillis(300))
    Unsafe.unsafe(implicit u => Runtime.default.unsafe.run(ZIO.scoped(nap.forkScoped *> nap)))
    forgets("scope")(k => ZIO.scoped(asks(k).forkScoped *> nap))
    forgets("parent")(k => (asks(k).fork *> nap).fork.flatMap(_.join))
  }
}
