import scala.concurrent.Future

/** Two tasks on a dispatcher with one thread. The control's has a pool of the JDK's. */
object Main extends Case {
  override def settings = s"""one {
    executor = ${if (control) "thread" else "affinity"}-pool-executor
    thread-pool-executor.fixed-pool-size = 1
    affinity-pool-executor { parallelism-min = 1, parallelism-max = 1 }
  }"""

  def play(): Unit = {
    val pool = system.dispatchers.lookup("one")
    flow("futures", held = "paid") { (k, _) => Future(dock() ! Ack(k))(pool); Future(release(k))(pool) }
    flow("tasks", held = "paid") { (k, _) => pool.execute(() => dock() ! Ack(k)); pool.execute(() => release(k)) }
  }
}
