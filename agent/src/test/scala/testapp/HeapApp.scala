package testapp

import java.lang.management.ManagementFactory
import java.util.concurrent.{CompletableFuture, CountDownLatch, Executors}
import org.apache.pekko.actor.ActorSystem
import org.apache.pekko.pattern.Patterns
import scala.concurrent.{ExecutionContext, Future, Promise}

/** Runs programs that keep one future or a few, and prints by how many bytes each has grown the heap. */
object HeapApp {
  private type Stage = CompletableFuture[AnyRef]
  private implicit val direct: ExecutionContext = ExecutionContext.parasitic
  private val kept = new java.util.ArrayList[Any]

  private def bulk(): AnyRef = new Array[Byte](20000)

  def main(arguments: Array[String]): Unit = Scene.main { () =>
    queueWithNoPast()
    clearedUnseen()
    val shared = new Shared(ActorSystem("heap", Scene.config("")))
    import shared._
    def measure(name: String)(program: => Any): Unit = {
      val before = heapInUse()
      kept.add(step(program))
      println(s"$name ${heapInUse() - before}")
    }

    /** Prints how many bytes a program allocates at one size, and at ten times that. */
    def scales(name: String)(program: Int => Any): Unit = {
      val threads = ManagementFactory.getThreadMXBean.asInstanceOf[com.sun.management.ThreadMXBean]
      def allocated(size: Int) = step {
        val before = threads.getCurrentThreadAllocatedBytes
        program(size)
        threads.getCurrentThreadAllocatedBytes - before
      }
      // The first run loads the classes.
      allocated(100)
      println(s"ALLOCATED $name ${allocated(500)} ${allocated(5000)}")
    }

    /** Each round makes the next future of the last one, and of one that is completed before or after. */
    def chain(name: String, rounds: Int = 1000, value: => AnyRef = bulk())(next: (Stage, Stage) => CompletableFuture[_]): Unit = {
      def run(rounds: Int, value: => AnyRef) =
        (1 to rounds).foldLeft(CompletableFuture.completedFuture[AnyRef]("first")) { (last, round) =>
          val fresh = new Stage
          if (round % 2 == 0) fresh.complete(value)
          val made = next(last, fresh)
          fresh.complete(value)
          made.asInstanceOf[Stage]
        }
      measure(name)(run(rounds, value))
      scales(name)(run(_, "small"))
    }

    step(mark())
    chain("lastValue")((last, fresh) => fresh.exceptionallyCompose(_ => last))
    chain("exceptionally")((last, fresh) => fresh.exceptionally(_ => last.join()))
    chain("allOf")(CompletableFuture.allOf(_, _))
    chain("longAllOf", 200000, "small")(CompletableFuture.allOf(_, _))
    chain("anyOf")((last, fresh) => CompletableFuture.anyOf(fresh, last))
    chain("either")((last, fresh) => fresh.applyToEither[AnyRef](last, value => value))
    chain("compose")((last, fresh) => fresh.thenCompose[AnyRef] { _ => last.thenApply[AnyRef](_ => bulk()) })
    chain("copy", 200000, "small")((last, _) => last.copy())
    chain("failing") { (last, fresh) => fresh.thenApply[AnyRef](_ => throw Planned).thenCombine[AnyRef, AnyRef](last, (a, _) => a) }
    for (failsFirst <- List(true, false)) measure(s"combinedFailure_$failsFirst") {
      val failing = new Stage
      if (failsFirst) failing.completeExceptionally(Planned)
      val last = (1 to 20).foldLeft(failing) { (last, _) =>
        val other = new Stage
        other.complete("small")
        last.thenCombine[AnyRef, AnyRef](last.thenCombine[AnyRef, AnyRef](other, (a, _) => a), (a, _) => a)
      }
      failing.completeExceptionally(Planned)
      last
    }
    chain("cancelled") { (last, fresh) =>
      val never = new Stage().thenApply[AnyRef](_ => (last, fresh))
      never.cancel(false)
      never
    }
    chain("abandoned") { (last, fresh) => new Stage().thenApply[AnyRef](_ => (last, fresh)) }
    measure("replies") {
      val bulky = Doer.spawn(system, "bulky", (got, context) => context.sender() ! (if (got.note.is("ask")) bulk() else ""))
      List.fill(500) {
        val all = CompletableFuture.allOf(Patterns.ask(bulky, Note.root("ask"), java.time.Duration.ofSeconds(1)).toCompletableFuture)
        val done = new CountDownLatch(1)
        all.whenComplete((_, _) => done.countDown())
        done.await()
        all
      }
    }
    measure("unreadReplies") {
      val bulky = Doer.spawn(system, "unread", (_, context) => context.sender() ! bulk())
      List.fill(500) {
        val all = CompletableFuture.allOf(Patterns.ask(bulky, Note.root("ask"), java.time.Duration.ofSeconds(1)).toCompletableFuture)
        while (!Scene.isDone(all)) Thread.`yield`()
        all
      }
    }
    measure("scalaLoop") {
      var gate = Promise[Unit]()
      // Each callback sets up the next before it waits, so that neither stands for the other.
      def loop(): Future[Unit] = gate.future.flatMap { _ =>
        gate = Promise()
        val next = loop()
        val read = Promise[Unit]()
        Future.unit.foreach(_ => read.success(()))
        read.future.value
        next
      }
      val held = loop()
      val outer = Future.unit.flatMap(_ => held)
      for (_ <- 1 to 200000) gate.success(())
      (outer, held, gate)
    }
    measure("scalaQueue") {
      (1 to 200000).foldLeft(Future.unit) { (last, _) =>
        val gate = Promise[Unit]()
        val next = gate.future.flatMap(_ => last)
        gate.success(())
        next
      }
    }
    // Each part has a send of its own before it, so that no two have the same past.
    for (fails <- List(false, true); early <- List(false, true)) {
      def wide[T](name: String, make: => T)(complete: T => Any)(gather: Seq[T] => Any): Unit = scales(s"${name}_${fails}_$early") { size =>
        val parts = Vector.fill(size)(make)
        def completeAll() = parts.foreach { part => mark(); complete(part) }
        if (early) { completeAll(); gather(parts) } else { gather(parts); completeAll() }
      }
      def jdk(name: String) = wide(name, new Stage)(it => if (fails) it.completeExceptionally(Planned) else it.complete("")) _
      def scala(name: String)(gather: Seq[Future[String]] => Any) =
        wide(name, Promise[String]())(it => if (fails) it.failure(Planned) else it.success(""))(parts => gather(parts.map(_.future)))
      jdk("allOf")(CompletableFuture.allOf(_: _*))
      jdk("anyOf")(CompletableFuture.anyOf(_: _*))
      jdk("thenCombine")(_.reduce((a, b) => a.thenCombine[AnyRef, AnyRef](b, (value, _) => value)))
      jdk("thenCompose")(_.reduce((a, b) => a.thenCompose[AnyRef](_ => b)))
      scala("sequence")(Future.sequence(_))
      scala("firstCompletedOf")(Future.firstCompletedOf(_))
      scala("flatMap")(_.reduce((a, b) => a.flatMap(_ => b)))
      scala("fallbackTo")(_.reduce(_.fallbackTo(_)))
    }
  }

  private def queueWithNoPast(): Unit = {
    val (pool, gate) = (Executors.newSingleThreadExecutor(), new CountDownLatch(1))
    pool.execute(() => gate.await())
    val before = heapInUse()
    for (i <- 1 to 200000) pool.execute(() => require(i > 0))
    println(s"longQueue ${heapInUse() - before}")
    gate.countDown()
    pool.shutdown()
    require(pool.awaitTermination(1, java.util.concurrent.TimeUnit.MINUTES))
  }

  /** No hook sees the tasks leave this queue. */
  private def clearedUnseen(): Unit = {
    val held = new java.util.ArrayList[Runnable]
    val queue = new java.util.concurrent.LinkedBlockingQueue[Runnable] { override def offer(task: Runnable): Boolean = held.add(task) }
    val pool = new java.util.concurrent.ThreadPoolExecutor(1, 1, 1, java.util.concurrent.TimeUnit.SECONDS, queue)
    val before = heapInUse()
    for (_ <- 1 to 1000) { val load = bulk(); pool.execute(() => require(load != null)) }
    held.clear()
    println(s"clearedUnseen ${heapInUse() - before}")
    pool.shutdown()
  }

  private object Planned extends java.util.concurrent.CompletionException("as planned", null)

  private def heapInUse(): Long = {
    System.gc()
    ManagementFactory.getMemoryPoolMXBeans.stream
      .filter(pool => pool.getType == java.lang.management.MemoryType.HEAP)
      .mapToLong(_.getCollectionUsage.getUsed)
      .sum
  }
}
