package testapp

import java.util.concurrent._
import java.util.concurrent.TimeUnit.SECONDS
import org.apache.pekko.actor.ActorSystem

/** Takes a task out of a pool's queue in each way, and then has the very same object run. It prints the note that each run sends. */
object DiscardsApp {
  private type Queue = BlockingQueue[Runnable]

  private val queues = List[() => Queue](
    () => new ArrayBlockingQueue(4),
    () => new LinkedBlockingQueue,
    () => new LinkedBlockingDeque,
    () => new LinkedTransferQueue,
    () => new PriorityBlockingQueue[Runnable](4, (_: Runnable, _: Runnable) => 0))

  private val removals = Map[String, (Queue, Runnable) => Any](
    "clear" -> ((queue, _) => queue.clear()),
    "drainTo" -> ((queue, _) => queue.drainTo(new java.util.ArrayList[Runnable], 1)),
    "poll" -> ((queue, _) => queue.poll()),
    "timedPoll" -> ((queue, _) => queue.poll(1, SECONDS)),
    "take" -> ((queue, _) => queue.take()),
    "remove" -> ((queue, task) => queue.remove(task)),
    "removeEqual" -> ((queue, task) => queue.remove(new Runnable { def run(): Unit = (); override def equals(other: Any): Boolean = other == task })),
    "removeIf" -> ((queue, task) => queue.removeIf(_ eq task)),
    "iterator" -> { (queue, _) => val all = queue.iterator; all.next(); all.remove() })

  def main(arguments: Array[String]): Unit = Scene.main { () =>
    val shared = new Shared(ActorSystem("discards", Scene.config("")))
    import shared._
    println(s"copies ${copiesWhileDraining()}")
    for (newQueue <- queues; (way, remove) <- removals; story <- List("root", "step", "future", "givenAgain")) {
      val (queue, gate, ran) = (newQueue(), new CountDownLatch(1), new Semaphore(0))
      val pool = new ThreadPoolExecutor(1, 1, 1, SECONDS, queue)
      def reporting(past: String): Runnable = { () =>
        println(s"RUN\t${mark().id}\t$past\t${queue.getClass.getSimpleName} $way $story")
        ran.release()
      }
      val plain = reporting(if (story == "givenAgain") "root" else "unknown")
      val task = if (story == "future") new FutureTask(plain, "") else plain
      val bystanders = if (way == "clear") Nil else List(reporting("step"))

      withNoPast(pool.execute(() => gate.await()))
      if (story == "root") withNoPast(pool.execute(task)) else step(pool.execute(task))
      step(bystanders.foreach(pool.execute))
      remove(queue, task)
      if (story == "givenAgain") withNoPast(pool.execute(task)) else step(queue.put(task))
      gate.countDown()
      require(ran.tryAcquire(1 + bystanders.size, 60, SECONDS))
      pool.shutdown()
    }
  }

  /** How often a pool's queue is copied while tasks are taken from its head. */
  private def copiesWhileDraining(): Int = {
    var copies = 0
    val queue = new LinkedBlockingQueue[Runnable] { override def toArray: Array[AnyRef] = { copies += 1; super.toArray } }
    val pool = new ThreadPoolExecutor(1, 1, 1, SECONDS, queue)
    (1 to 20).foreach(number => queue.add(Chore(number)))
    require(queue.remove(Chore(1)))
    val drained = new java.util.ArrayList[Runnable]
    while (queue.drainTo(drained, 2) > 0) {}
    require(drained.size == 19 && drained.get(0) == Chore(2))
    pool.shutdown()
    copies
  }

  private final case class Chore(number: Int) extends Runnable { def run(): Unit = () }
}
