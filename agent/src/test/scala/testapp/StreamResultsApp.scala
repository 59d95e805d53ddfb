package testapp

import java.util.concurrent.LinkedBlockingQueue
import org.apache.pekko.NotUsed
import org.apache.pekko.actor.{Actor, ActorSystem, Props}
import org.apache.pekko.stream.{Materializer, OverflowStrategy}
import org.apache.pekko.stream.scaladsl.{Flow, Keep, Sink, Source}
import scala.concurrent.duration._
import scala.concurrent.{ExecutionContext, Future, Promise}
import scala.util.{Random, Try}

/**
 * Draws streams from the public operators, and claims what their results are caused by. Each element is a number that a step of its
 * own has offered. No operator here reorders, so a result comes of all numbers up to the greatest that it has seen.
 * The arguments are the first seed and the number of streams. With the property `lenient`, any causes may be unknown.
 */
object StreamResultsApp {
  private val Elements = 7
  private val lenient = sys.props.contains("lenient")
  private type Numbers = Flow[Int, Int, NotUsed]

  /** @param endsEarly whether it may end before its input does */
  private final case class Operator(name: String, flow: Numbers, endsEarly: Boolean = false)
  private final case class Terminal(name: String, sink: Sink[Int, Future[Int]], endsEarly: Boolean = false)

  private implicit val inline: ExecutionContext = ExecutionContext.parasitic
  private def numbers: Numbers = Flow[Int]
  private def failAt(last: Int) = numbers.map(n => if (n == last) throw new IllegalStateException("as planned") else n)
  private def greatest(all: Iterable[Int]) = all.maxOption.getOrElse(0)

  private val passing = List(
    Operator("map", numbers.map(identity)),
    Operator("async", numbers.map(identity).async),
    Operator("buffer", numbers.buffer(4, OverflowStrategy.backpressure)),
    Operator("mapAsync", numbers.mapAsync(3)(Future.successful)),
    Operator("mapAsyncUnordered", numbers.mapAsyncUnordered(1)(n => Future(n)(ExecutionContext.global))),
    Operator("flatMapConcat", numbers.flatMapConcat(n => Source(List(n, n)).map(identity))))

  private val dropping = List(
    Operator("filter", numbers.filter(_ % 3 == 0)),
    Operator("collect", numbers.collect { case n if n > 2 => n }),
    Operator("drop", numbers.drop(2)),
    Operator("dropWhile", numbers.dropWhile(_ < 3)),
    Operator("mapConcat", numbers.mapConcat(n => List.fill(n / 3)(n))),
    Operator("innerFilter", numbers.flatMapConcat(n => Source(List(n)).filter(_ > 2))),
    Operator("groupByFilter", numbers.groupBy(1, _ => 0).filter(_ > 2).mergeSubstreams),
    Operator("splitFilter", numbers.splitAfter(_ % 4 == 0).filter(_ > 2).concatSubstreams),
    Operator("grouped", numbers.grouped(3).map(_.max)),
    Operator("lastGroup", numbers.filter(_ < 3).grouped(100).map(_ => Elements)),
    Operator("lastTimedGroup", numbers.filter(_ < 3).groupedWithin(100, 1.minute).map(_ => Elements)),
    Operator("lastWindow", numbers.filter(_ < 3).sliding(100).map(_ => Elements)),
    Operator("lastPrefix", numbers.filter(_ < 3).prefixAndTail(100).map(_ => Elements)),
    Operator("sliding", numbers.sliding(2, 3).map(_.max)),
    Operator("conflate", numbers.conflate(_ max _)),
    Operator("fold", numbers.fold(0)(_ max _)),
    Operator("scan", numbers.scan(0)(_ max _).drop(3)),
    Operator("dropHead", numbers.buffer(2, OverflowStrategy.dropHead)),
    Operator("dropTail", numbers.buffer(2, OverflowStrategy.dropTail)),
    Operator("dropBuffer", numbers.buffer(2, OverflowStrategy.dropBuffer)),
    Operator("merge", numbers.filter(_ > 2).merge(Source.empty)),
    Operator("concatOne", numbers.filter(_ => false).concat(Source.single(Elements))),
    Operator("concat", numbers.filter(_ => false).concat(Source(List(Elements)).map(identity))))

  private val ending = List(
    Operator("take", numbers.take(2), endsEarly = true),
    Operator("takeWhile", numbers.takeWhile(_ < 4, inclusive = true), endsEarly = true),
    Operator("zip", numbers.filter(_ > 2).zip(Source(List(1, 2))).map(_._1), endsEarly = true),
    Operator("recover", failAt(5).buffer(8, OverflowStrategy.backpressure).recover { case _ => 4 }, endsEarly = true))

  private val terminals = List(
    Terminal("head", Sink.headOption[Int].mapMaterializedValue(_.map(greatest(_))), endsEarly = true),
    Terminal("seq", Sink.seq[Int].mapMaterializedValue(_.map(greatest))),
    Terminal("last", Sink.lastOption[Int].mapMaterializedValue(_.map(greatest(_)))),
    Terminal("fold", Sink.fold(0)(_ max _)))

  def main(arguments: Array[String]): Unit = Scene.main { () =>
    val shared = new Shared(ActorSystem("results", Scene.config("")))
    val all = passing ++ dropping ++ ending
    def named(names: String*) = names.toList.map(name => all.find(_.name == name).get)
    val List(head, seq, _*) = terminals: @unchecked
    for (operators <- List(named("filter"), named("collect", "map"), named("drop"), named("lastGroup"), named("lastWindow")))
      play(shared, "exact", operators, head, held = false, exact = true)
    play(shared, "exact", named("filter", "take"), seq, held = false, exact = true)
    for (operator <- dropping) play(shared, "apart", operator :: named("async", "map"), head, held = false)
    for (name <- List("dropHead", "dropTail", "dropBuffer", "recover")) play(shared, "exact", named(name), seq, held = true, exact = true)
    for (operator <- passing) play(shared, "exact", List(operator), head, held = false, exact = true)
    for (operator <- all; terminal <- List(head, seq); held <- List(false, true)) play(shared, "one", List(operator), terminal, held)
    for (seed <- arguments(0).toInt until arguments(0).toInt + arguments(1).toInt) {
      val dice = new Random(new Random(seed).nextLong())
      def pick[T](choices: List[T]) = choices(dice.nextInt(choices.size))
      play(shared, s"seed $seed", List.fill(2 + dice.nextInt(3))(pick(all)), pick(terminals), dice.nextBoolean())
    }
    for (slow <- List(false, true)) answered(shared, slow)
    val later = (n: Int) => Future(n)(ExecutionContext.global)
    val whole = List(
      Operator("mapAsync async take", numbers.mapAsync(1)(later).async.take(3), endsEarly = true),
      Operator("unordered async take", numbers.mapAsyncUnordered(1)(later).async.take(3), endsEarly = true),
      Operator("throttle async take", numbers.filter(_ > 0).throttle(1000, 1.milli).async.take(3), endsEarly = true))
    for (operator <- whole) play(shared, "exact", List(operator), seq, held = false, exact = true)
    play(shared, "exact", List(Operator("polling", numbers.mapAsync(1)(later).filter(_ > 38))), head, held = false, exact = true, count = 40)
  }

  /**
   * @param held whether the sink takes nothing until all is offered, so that the stages before it fill up
   * @param exact whether all the causes must be known
   */
  private def play(shared: Shared, label: String, operators: List[Operator], terminal: Terminal, held: Boolean, exact: Boolean = false, count: Int = Elements): Unit = {
    import shared._
    shared.play(s"$label: ${operators.map(_.name).mkString(" ")} ${if (held) "held " else ""}${terminal.name}") {
      implicit val materializer: Materializer = Materializer.matFromSystem(system)
      val gate = withNoPast(Promise[Unit]())
      val last = if (held) numbers.mapAsync(1)(n => gate.future.map(_ => n)) else numbers
      val source = operators.foldLeft(Source.queue[Int](count, OverflowStrategy.backpressure))(_ via _.flow)
      val results = new LinkedBlockingQueue[(Try[Int], Note)]
      val (bystander, queue) = step {
        val (queue, result) = source.via(last).toMat(terminal.sink)(Keep.both).run()
        result.onComplete(n => results.add(n -> mark()))(system.dispatcher)
        (mark(), queue)
      }
      val offers = (1 to count).map { n =>
        val taken = new LinkedBlockingQueue[Future[Any]]
        val offer = request(taken.add(queue.offer(n)))
        // A stream that has ended may never answer.
        val answer = take(taken)
        while (!Scene.isDone(answer) && results.isEmpty) Thread.sleep(1)
        offer
      }
      withNoPast(gate.success(()))
      request(queue.complete())
      val (seen, result) = Option(results.poll(patience.toSeconds, SECONDS)).getOrElse(sys.error(s"${Scene.named("stream")} has no result"))
      val endsEarly = terminal.endsEarly || operators.exists(_.endsEarly)
      // These make up a number, which says nothing where another stage has ended the stream.
      val isTrue = !operators.exists(_.endsEarly) || !operators.exists(it => it.name.startsWith("last") || it.name.startsWith("concat"))
      // Pekko's own splitAfter fails now and then.
      for (offer <- offers.take(if (seen.isFailure) 0 else if (!endsEarly) count else if (isTrue) seen.get else 0))
        if (exact && !lenient) Claims.causes(offer, result) else Claims.causesIfKnown(offer, result)
      if (exact && !lenient) Claims.doesNotCause(bystander, result) else Claims.notKnownToCause(bystander, result)
    }
  }

  /** A sink that sends an actor the next element only when that has answered. */
  private def answered(shared: Shared, slow: Boolean): Unit = shared.play(s"answered slow $slow") {
    import shared._
    implicit val materializer: Materializer = Materializer.matFromSystem(system)
    val (marks, open) = (new LinkedBlockingQueue[Note], new LinkedBlockingQueue[String])
    val taker = system.actorOf(Props(new Actor {
      def receive = {
        case "begin" => if (slow) take(open); sender() ! "more"
        case _ => marks.add(mark()); sender() ! "more"
      }
    }))
    val sink = Sink.actorRefWithBackpressure[Int](taker, "begin", "more", "end", (_: Throwable) => "failure")
    val queue = step(Source.queue[Int](4).to(sink).run())
    val offers = (1 to 3).map(n => request(queue.offer(n)))
    request(queue.complete())
    open.add("now")
    for ((offer, sent) <- offers.map(_ -> take(marks)); other <- offers)
      if (other != offer) (if (lenient) Claims.notKnownToCause _ else Claims.doesNotCause _)(other, sent)
      else (if (lenient) Claims.causesIfKnown _ else Claims.causes _)(offer, sent)
    val end = take(marks)
    offers.foreach(if (lenient) Claims.causesIfKnown(_, end) else Claims.causes(_, end))
  }
}
