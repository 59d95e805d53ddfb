package testapp

import com.sun.net.httpserver.HttpServer
import java.net.{InetAddress, InetSocketAddress, Socket}
import java.util.concurrent.{CompletableFuture, LinkedBlockingQueue}
import org.apache.pekko.actor.{AbstractActor, ActorRef, ActorSystem, PoisonPill, Props}
import org.apache.pekko.pattern.Patterns
import scala.collection.mutable.ArrayBuffer
import scala.concurrent.{ExecutionContext, Future, Promise}
import scala.util.{Random, Try}

/**
 * Random programs of chained futures, whose callbacks mostly send nothing. One party runs at a time, and every callback runs
 * at once, so a seed gives the same run each time. Its arguments are the first seed and their number.
 */
object ChainsApp {
  private final case class Turn(deed: () => Unit)

  private final class Party extends AbstractActor {
    def createReceive(): AbstractActor.Receive = receiveBuilder().matchAny {
      case Turn(deed) => deed()
      case question: Note => question.`with`.asInstanceOf[LinkedBlockingQueue[ActorRef]].put(getSender())
      case _ =>
    }.build()
  }

  def main(arguments: Array[String]): Unit = Scene.main { () =>
    val shared = new Shared(ActorSystem("chains", Scene.config("")))
    val requests = new LinkedBlockingQueue[() => Unit]
    val server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress, 0), 0)
    server.createContext("/", exchange => { requests.take()(); exchange.sendResponseHeaders(204, -1); exchange.close() })
    server.start()
    def request(deed: () => Unit): Unit = {
      requests.put(deed)
      val socket = new Socket(InetAddress.getLoopbackAddress, server.getAddress.getPort)
      socket.getOutputStream.write("GET / HTTP/1.0\r\n\r\n".getBytes)
      socket.getInputStream.readAllBytes()
      socket.close()
    }
    for (seed <- arguments(0).toInt until arguments(0).toInt + arguments(1).toInt) {
      val program = if (seed % 2 == 0) new JavaChains(shared, seed, request) else new ScalaChains(shared, seed, request)
      program.play()
    }
    new JavaChains(shared, -1, request).playSilentCallbackOfACallback()
    new ScalaChains(shared, -2, request).playSilentCallbackOfACallback()
    server.stop(0)
  }

  private abstract class Chains[F](shared: Shared, seed: Int, request: (() => Unit) => Unit) {
    private val random = new Random(seed * 7919L)
    private val actors = Vector.tabulate(4)(number => party(s"actor$number"))
    private val sink = party("sink")
    private val futures = ArrayBuffer.empty[F]

    /** Each completes a future: some inside a turn, and some as a turn of their own. */
    private val completions, answers = ArrayBuffer.empty[() => Unit]
    private var notes = 0

    protected def promise(): (F, () => Unit)
    protected def constant(): F
    protected def of(reply: Future[AnyRef]): F
    protected def map(future: F, callback: () => Unit): F
    protected def flatMap(future: F, callback: () => F): F
    protected def both(one: F, other: F, callback: () => Unit): F
    protected def readIfDone(future: F): Unit

    def play(): Unit = {
      for (_ <- 0 until 3 + random.nextInt(3)) anyTurn(moves(2 + random.nextInt(6), 0))
      while (completions.nonEmpty || answers.nonEmpty)
        if (answers.nonEmpty && (completions.isEmpty || random.nextBoolean())) takeOne(answers)()
        else anyTurn { if (random.nextBoolean()) mark(); takeOne(completions)(); if (random.nextBoolean()) mark() }
      (actors :+ sink).foreach(_ ! PoisonPill)
    }

    /** A thread's callback sends, and sets up one that adds nothing. No random program has been seen to do that. */
    def playSilentCallbackOfACallback(): Unit = {
      turn(run => Scene.startOutside(new Thread(() => run()))) {
        mark()
        map(constant(), () => { mark(); futures += map(constant(), () => ()) })
      }
      turn(actors.head ! Turn(_))(map(futures.last, () => mark()))
      (actors :+ sink).foreach(_ ! PoisonPill)
    }

    private def party(name: String) = shared.system.actorOf(Props(new Party), s"$seed-$name")
    private def takeOne[T](list: ArrayBuffer[T]) = list.remove(random.nextInt(list.size))
    private def note(attachment: AnyRef) = { notes += 1; new Note(s"$seed/$notes", "", java.util.List.of(), "", attachment) }
    private def mark(): Unit = sink ! note(new LinkedBlockingQueue[ActorRef])

    private def anyTurn(deed: => Unit): Unit = random.nextInt(7) match {
      case 0 => turn(run => Scene.startOutside(new Thread(() => run())))(deed)
      case 1 | 2 => turn(request)(deed)
      case _ => val actor = actors(random.nextInt(actors.size)); turn(actor ! Turn(_))(deed)
    }

    private def turn(give: (() => Unit) => Unit)(deed: => Unit): Unit = {
      val ended = new LinkedBlockingQueue[Try[Unit]]
      give(() => ended.put(Try(deed)))
      shared.take(ended).get
    }

    private def moves(count: Int, depth: Int): Unit = for (_ <- 0 until count) random.nextInt(10) match {
      case 0 => mark()
      case 1 if futures.nonEmpty => readIfDone(any())
      case 2 if completions.nonEmpty => takeOne(completions)()
      case _ => futures += chain(depth)
    }

    /** Mostly the latest, as in real code. */
    private def any(): F = futures(if (random.nextInt(3) > 0) futures.size - 1 else random.nextInt(futures.size))

    private def chain(depth: Int): F = {
      def body(): Unit = if (random.nextInt(3) == 0) { if (depth < 2 && random.nextBoolean()) moves(2, depth + 1) else mark() }
      random.nextInt(if (futures.isEmpty) 2 else 9) match {
        case 0 => val (future, complete) = promise(); completions += complete; future
        case 1 => ask()
        case 2 => both(any(), any(), () => body())
        case 3 | 4 if depth < 2 => flatMap(any(), () => { body(); futures += chain(depth + 1); futures += chain(depth + 1); futures.last })
        case _ => map(any(), () => body())
      }
    }

    private def ask(): F = {
      val (askers, asked) = (new LinkedBlockingQueue[ActorRef], party(s"asked${notes + 1}"))
      answers += { () =>
        val asker = shared.take(askers)
        turn(asked ! Turn(_))(asker ! note(""))
        shared.system.stop(asked)
      }
      of(Patterns.ask(asked, note(askers), shared.patience.toMillis))
    }
  }

  private final class JavaChains(shared: Shared, seed: Int, request: (() => Unit) => Unit)
      extends Chains[CompletableFuture[AnyRef]](shared, seed, request) {
    private type F = CompletableFuture[AnyRef]
    protected def promise() = { val future = new F; (future, () => future.complete("")) }
    protected def constant() = CompletableFuture.completedFuture[AnyRef]("")
    protected def of(reply: Future[AnyRef]) = { val future = new F; reply.foreach(future.complete)(ExecutionContext.parasitic); future }
    protected def map(future: F, callback: () => Unit) = future.thenApply[AnyRef] { _ => callback(); "" }
    protected def flatMap(future: F, callback: () => F) = future.thenCompose[AnyRef](_ => callback())
    protected def both(one: F, other: F, callback: () => Unit) = one.thenCombine[AnyRef, AnyRef](other, (_, _) => { callback(); "" })
    protected def readIfDone(future: F): Unit = future.getNow("")
  }

  private final class ScalaChains(shared: Shared, seed: Int, request: (() => Unit) => Unit)
      extends Chains[Future[AnyRef]](shared, seed, request) {
    private type F = Future[AnyRef]
    private implicit val atOnce: ExecutionContext = ExecutionContext.parasitic
    protected def promise() = { val result = Promise[AnyRef](); (result.future, () => result.success("")) }
    protected def constant() = Future.successful("")
    protected def of(reply: F) = reply
    protected def map(future: F, callback: () => Unit) = future.map { _ => callback(); "" }
    protected def flatMap(future: F, callback: () => F) = future.flatMap(_ => callback())
    protected def both(one: F, other: F, callback: () => Unit) = one.zipWith(other) { (_, _) => callback(); "" }
    protected def readIfDone(future: F): Unit = future.value
  }
}
