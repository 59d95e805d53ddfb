package testapp

import java.util.concurrent.{CompletableFuture, CompletionStage, LinkedBlockingQueue}
import java.util.function.Supplier
import org.apache.pekko.Done
import org.apache.pekko.actor.{ActorSystem, CoordinatedShutdown}
import scala.concurrent.{Await, Future}

/** Sends while it shuts down. The argument says what ends the JVM: `main`, an `actor`, or the `lastThread`. */
object ShutdownApp {
  def main(arguments: Array[String]): Unit = {
    val system = ActorSystem("shutdown", Scene.config("pekko.daemonic = on, pekko.jvm-shutdown-hooks = on, pekko.coordinated-shutdown.run-by-jvm-shutdown-hook = on"))
    val shared = new Shared(system)
    import shared.{mark, patience, step, take}
    val shutdown = CoordinatedShutdown(system)
    val (marks, lastWords, adders) = (new LinkedBlockingQueue[Note], new LinkedBlockingQueue[Note], new LinkedBlockingQueue[Note])
    val request = shared.request(shutdown.addTask("service-unbind", "scala") { () => marks.add(mark()); Future.successful(Done) })
    val javaTask: Supplier[CompletionStage[Done]] = () => { marks.add(mark()); CompletableFuture.completedFuture(Done) }
    val (adder, afterAdding) = step { val note = mark(); shutdown.addCancellableTask("service-stop", "java", javaTask); (note, mark()) }
    val hook = new Thread(() => {
      val (own, last, first, second) = (mark(), take(lastWords), take(marks), take(marks))
      Claims.precedes(take(adders), own)
      Claims.precedes(last, own)
      Claims.notBefore(adder, own)
      Claims.before(last, first)
      Claims.causes(request, first)
      Claims.before(adder, second)
      Claims.before(first, second)
      Claims.notBefore(adder, first)
      Claims.notBefore(afterAdding, second)
      Await.ready(system.whenTerminated, patience)
    })
    step { adders.add(mark()); Runtime.getRuntime.addShutdownHook(hook) }
    def exit(): Unit = { lastWords.add(mark()); System.exit(0) }
    arguments(0) match {
      case "main" => exit()
      case "actor" => step(exit())
      case _ => new Thread(() => lastWords.add(mark())).start()
    }
  }
}
