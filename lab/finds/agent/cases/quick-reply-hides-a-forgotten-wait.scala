import org.apache.pekko.actor.typed.{ActorRef, Behavior}
import org.apache.pekko.actor.typed.scaladsl.AskPattern._
import org.apache.pekko.actor.typed.scaladsl.adapter._
import org.apache.pekko.actor.typed.scaladsl.{ActorContext, Behaviors}

case class Pay(k: String, replyTo: ActorRef[Ack])

/**
 * A typed actor asks for the payment, has the answer piped to itself, and releases in the same step, before it can
 * have handled that answer. In the control the answers are slow.
 */
object Main extends Case {
  def play(): Unit = {
    val payments: Behavior[Pay] = Behaviors.receiveMessage { pay =>
      if (control) Thread.sleep(300)
      pay.replyTo ! Ack(pay.k)
      Behaviors.same
    }
    def hasty(name: String, keys: Int)(ask: (String, ActorRef[Pay], ActorContext[String]) => Any): Unit =
      for (i <- 1 to keys) {
        val k = s"$name/$i"
        expect(k, held = "unpaid", violated = "paid")
        val (payment, gate) = (system.spawnAnonymous(payments), dock())
        system.spawnAnonymous(Behaviors.receive[String] { (context, message) =>
          if (message == "go") { ask(k, payment, context); gate ! Release(k) }
          Behaviors.same
        }) ! "go"
        Thread.sleep(if (control) 20 else 5)
      }
    // Some other work lies between the ask and the pipe.
    hasty("pipeToSelf", 10) { (k, payment, context) =>
      val paid = payment.ask[Ack](Pay(k, _))(timeout, context.system.scheduler)
      Thread.sleep(50)
      context.pipeToSelf(paid)(_ => "paid")
    }
    // A plain CompletableFuture, as a Java client's is. That of an ask runs no callback at once.
    hasty("javaPipeToSelf", 10) { (k, payment, context) =>
      val paid = new java.util.concurrent.CompletableFuture[Ack]
      payment.ask[Ack](Pay(k, _))(timeout, context.system.scheduler).foreach(paid.complete)
      Thread.sleep(50)
      context.asJava.pipeToSelf[Ack](paid, (_, _) => "paid")
    }
    // The other way round: whoever completes a promise comes after each actor that has piped it to itself.
    if (!control) hasty("completer", 10) { (k, _, _) =>
      val (opened, ledger) = (scala.concurrent.Promise[String](), dock())
      system.spawnAnonymous(Behaviors.setup[String] { other => ledger ! Ack(k); other.pipeToSelf(opened.future)(_ => "open"); Behaviors.ignore })
      Thread.sleep(100)
      opened.success("open")
    }
    // With no work in between, it takes only a reply that is back within `context.ask`.
    hasty("contextAsk", 500)((k, payment, context) => context.ask[Pay, Ack](payment, Pay(k, _))(_ => "paid"))
  }
}
