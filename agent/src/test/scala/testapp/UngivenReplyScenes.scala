package testapp

import java.util.concurrent.{CompletableFuture, LinkedBlockingQueue}
import java.util.concurrent.CompletableFuture.allOf
import org.apache.pekko.pattern.Patterns

/** Callbacks that come after an ask's reply, and are not given it. */
final class UngivenReplyScenes(shared: Shared) {
  import shared._
  private type Stage = CompletableFuture[AnyRef]

  def playAll(): Unit = {
    play("runBesideAccept")(receivedOnce { (reply, use) => reply.thenRun(() => ()); reply.thenAccept(use(_)) })
    play("runBesideCombine")(receivedOnce { (reply, use) => allOf(reply).thenRun(() => ()); reply.thenAcceptBoth[Void](allOf(), (it, _) => use(it)) })
    play("runThatReads")(receivedOnce((reply, use) => reply.thenRun(() => use(reply.join()))))
    play("twoOnAllOf")(receivedOnce { (reply, use) =>
      val all = allOf(reply)
      withNoPast(all.whenComplete((_, _) => ()))
      all.thenRun(() => use(reply.join()))
    })
  }

  private def receivedOnce(attach: (Stage, AnyRef => Unit) => Any): Unit = {
    val used = new LinkedBlockingQueue[(Note, Note)]
    val asked = step(Patterns.ask(echo, Note.root("question"), java.time.Duration.ofSeconds(60)).toCompletableFuture)
    while (!Scene.isDone(asked)) Thread.sleep(1)
    step(attach(asked, it => used.add(it.asInstanceOf[Note] -> mark())))
    val (answer, after) = take(used)
    Claims.received(answer, 1)
    Claims.receivedBefore(answer, after)
    Claims.causes(answer, after)
  }
}
