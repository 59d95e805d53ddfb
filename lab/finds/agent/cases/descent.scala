import java.util.concurrent.CompletableFuture
import org.apache.pekko.actor._
import org.apache.pekko.pattern.pipe
import scala.concurrent._
import scala.concurrent.duration._

object Main extends Case {
  val all = "paid paid-cause via"
  def ack(k: String): Unit = dock() ! Ack(k)
  def long(f: Future[Any], n: Int): Future[Any] = (1 to n).foldLeft(f)((g, _) => g.flatMap(_ => Future(1)).map(_ + 1))
  def play(): Unit = {
    // The Ack is far up a chain that overflows a descent.
    flow("long", held = all) { (k, _) => long(capture(k), 20).foreach(_ => release(k)) }
    // A sibling has the Ack.
    flow("sibling", violated = all) { (k, _) =>
      val a = Future(1).map(_ + 1)
      a.flatMap(_ => capture(k))
      long(a, 3).flatMap(_ => lookUp(150)).map(_ => 1).foreach(_ => release(k))
    }
    // The step learns of the Ack between two callbacks of one chain.
    flow("wait-between", held = "paid via") { (k, _) =>
      val a = Future(1).map(_ + 1).map(_ + 1)
      Await.result(capture(k), 5.seconds)
      a.map(_ + 1).foreach(_ => release(k))
    }
    // ... or only after the last one was set up.
    flow("wait-after", violated = all) { (k, _) =>
      val a = lookUp(200).map(_ + 1)
      val b = Future(1).map(_ + 1)
      a.map(_ + 1).foreach(_ => release(k))
      Await.result(b, 5.seconds)
      Await.result(capture(k), 5.seconds)
    }
    // A twin, then a second wait with the Ack.
    flow("twin-then-ack", held = "paid via") { (k, _) =>
      val a = Future(1).map(_ + 1)
      val c = Future(1).flatMap(_ => capture(k)).map(_ => 1)
      Await.result(a, 5.seconds)
      Await.result(c, 5.seconds)
      a.map(_ + 1).foreach(_ => release(k))
    }
    flow("ack-then-twin", held = "paid via") { (k, _) =>
      val a = Future(1).map(_ + 1)
      val c = Future(1).flatMap(_ => capture(k)).map(_ => 1)
      Await.result(c, 5.seconds)
      Await.result(a, 5.seconds)
      a.map(_ + 1).foreach(_ => release(k))
    }
    // The step sends the Ack itself, between two callbacks.
    flow("send-between", held = "paid via") { (k, _) =>
      val a = Future(1).map(_ + 1)
      ack(k)
      a.map(_ + 1).map(_ + 1).foreach(_ => release(k))
    }
    flow("send-after", violated = all) { (k, _) =>
      lookUp(100).map(_ + 1).map(_ + 1).foreach(_ => release(k))
      ack(k)
    }
    // A callback completes a promise, and only then sends the Ack.
    flow("promise-first", violated = all) { (k, _) =>
      val p = Promise[Int]()
      p.future.map(_ + 1).flatMap(_ => lookUp(100)).foreach(_ => release(k))
      Future(1).map { _ => p.success(1); ack(k) }
    }
    flow("promise-last", held = "paid via") { (k, _) =>
      val p = Promise[Int]()
      p.future.map(_ + 1).foreach(_ => release(k))
      Future(1).map { _ => ack(k); p.success(1) }
    }
    // Two completions by one strand, with the Ack between them.
    flow("two-promises", held = "paid via") { (k, _) =>
      val p, q = Promise[Int]()
      Future(1).map { _ => p.success(1); ack(k); q.success(1) }
      q.future.zip(p.future).map(_ => 1).foreach(_ => release(k))
    }
    flow("recovered", held = all) { (k, _) =>
      capture(k).map(_ => throw new IllegalStateException).map((_: Any) => 1).filter(_ > 0).recover { case _ => 1 }.foreach(_ => release(k))
    }
    flow("sequence", held = all) { (k, _) =>
      val a = Future(1).map(_ + 1)
      Future.sequence(List(a, a.flatMap(_ => capture(k)), a.map(_ + 1), long(a, 8))).foreach(_ => release(k))
    }
    // A later step of the same actor takes up an earlier step's chain.
    flow("later-step", held = "paid via") { (k, c) =>
      val a = lookUp(200).map(_ + 1).map(_ + 1)
      c.self ! Go(k, (_, d) => { ack(k); d.self ! Go(k, (_, _) => a.map(_ + 1).foreach(_ => release(k))) })
    }
    // Another actor waits for the chain, learns the Ack, and goes on with it.
    flow("other-actor", held = "paid via") { (k, _) =>
      val a = Future(1).map(_ + 1)
      system.actorOf(Props(new Shipment(dock()))) ! Go(k, (_, _) => {
        Await.result(a, 5.seconds); Await.result(capture(k), 5.seconds); a.map(_ + 1).foreach(_ => release(k))
      })
    }
    flow("java-combine", held = all) { (k, _) =>
      val a = CompletableFuture.supplyAsync[Int](() => 1).thenApplyAsync[Int](_ => 2)
      val b = a.thenCompose[AnyRef](_ => javaCapture(k)).thenApply[Int](_ => 1)
      a.thenApplyAsync[Int](_ => 2).thenCombine[Int, Int](b, (_, _) => 2).thenApply[Int](_ => 2).thenRun(() => release(k))
    }
    flow("java-either", violated = all) { (k, _) =>
      val a = CompletableFuture.supplyAsync[Int](() => 1).thenApplyAsync[Int](_ => 2)
      val b = a.thenCompose[AnyRef](_ => javaCapture(k, 1500)).thenApply[Int](_ => 1)
      b.applyToEither[Int](a.thenApplyAsync[Int](_ => 2), _ => 2).thenRun(() => release(k))
    }
    Thread.sleep(2000)
  }
}
