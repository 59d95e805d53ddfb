import java.lang.reflect.InvocationTargetException
import java.util.concurrent.{Callable, FutureTask}

/** A structured task scope of JDK 25. It is a preview, so it is called by reflection. */
class Scope(timeoutMillis: Int) {
  private def api(part: String) = Class.forName("java.util.concurrent.StructuredTaskScope" + part)
  private val configure: java.util.function.Function[AnyRef, AnyRef] =
    api("$Configuration").getMethod("withTimeout", classOf[java.time.Duration]).invoke(_, java.time.Duration.ofMillis(timeoutMillis))
  private val scope = api("").getMethod("open", api("$Joiner"), classOf[java.util.function.Function[_, _]])
    .invoke(null, api("$Joiner").getMethod("awaitAll").invoke(null), configure)

  def fork(work: => Any): AnyRef = api("").getMethod("fork", classOf[Callable[_]]).invoke(scope, (() => work): Callable[Any])
  def join(): Unit = try api("").getMethod("join").invoke(scope) catch { case _: InvocationTargetException => }
  def get(subtask: AnyRef): Unit = api("$Subtask").getMethod("get").invoke(subtask)
  def close(): Unit = api("").getMethod("close").invoke(scope)
}

/** The control reads a future in place of the subtask, and sleeps in place of the join that times out. */
object Main extends Case {
  def play(): Unit = {
    flow("subtask-result", held = "paid paid-cause") { (k, _) =>
      val scope = new Scope(10000)
      val future = new FutureTask[Any](() => javaCapture(k).join())
      val subtask = scope.fork(if (control) future.run() else javaCapture(k).join())
      scope.join()
      if (control) future.get() else scope.get(subtask)
      release(k)
      scope.close()
    }
    flow("join-times-out", violated = "paid paid-cause") { (k, _) =>
      val scope = new Scope(300)
      scope.fork(javaCapture(k).join())
      scope.fork(Thread.sleep(2000))
      if (control) Thread.sleep(300) else scope.join()
      release(k)
      if (control) scope.join()
      scope.close()
    }
  }
}
