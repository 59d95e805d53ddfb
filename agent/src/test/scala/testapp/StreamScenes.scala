package testapp

import java.util.concurrent.{CountDownLatch, LinkedBlockingQueue}
import org.apache.pekko.NotUsed
import org.apache.pekko.actor.{ActorRef, ActorSystem}
import org.apache.pekko.stream.{Attributes, Inlet, KillSwitches, OverflowStrategy, SinkShape}
import org.apache.pekko.stream.scaladsl._
import org.apache.pekko.stream.stage.{GraphStage, GraphStageLogic}
import org.apache.pekko.util.ByteString
import scala.concurrent.{Await, ExecutionContext, Future, Promise}
import scala.concurrent.duration._
import scala.util.Try

/** Elements reach a stream while it is busy, so that no message wakes it for them. */
final class StreamScenes(shared: Shared) {
  import shared._
  private implicit val actors: ActorSystem = system
  private val Elements = 10

  private type Out = Sink[Note, NotUsed]
  private def mailbox: Source[Note, ActorRef] =
    Source.actorRef[Note](PartialFunction.empty, PartialFunction.empty, 100, OverflowStrategy.fail)

  def playAll(): Unit = {
    // These are offered a note that was sent elsewhere before, and that send causes nothing here.
    through("boundedQueue", Claims.precedes) { out => val queue = Source.queue[Note](100).to(out).run(); queue.offer(_) }
    through("queue", Claims.precedes) { out => val queue = Source.queue[Note](100, OverflowStrategy.fail).to(out).run(); queue.offer(_) }
    through("mergeHub", Claims.precedes) { out => val hub = MergeHub.source[Note].to(out).run(); Source.single(_).runWith(hub) }
    through("asyncBoundary") { out => val in = mailbox.async.to(out).run(); in ! _ }
    through("broadcastHub") { out =>
      val (in, hub) = mailbox.toMat(BroadcastHub.sink[Note](256))(Keep.both).run()
      hub.runWith(out)
      in ! _
    }
    through("partitionHub") { out =>
      val (in, hub) = mailbox.toMat(PartitionHub.sink[Note]((_, _) => 0, 1, 256))(Keep.both).run()
      hub.runWith(out)
      in ! _
    }
    for ((name, flow) <- operators) play(name)(afterReplies(flow))
    play("completeFutures")(completeFutures())
    play("foldAsync")(foldAsync())
    play("lateFutures")(lateFutures())
    play("shortCircuit")(shortCircuit())
    play("beforeStart")(beforeStart())
    play("queueEnd")(queueEnd())
    play("killSwitch")(killSwitch())
    play("inputStream")(inputStream())
    play("offerAfterEnd")(offerAfterEnd())
    play("feedAfterEnd")(feedAfterEnd())
    play("feedWhileDraining")(feedWhileDraining())
    play("watchAfterEnd")(watchAfterEnd())
    play("stageActor")(stageActor())
  }

  /** Messages to a stage's own actor, which come while it handles the first. */
  private def stageActor(): Unit = {
    val (actor, heard, gate) = (new LinkedBlockingQueue[ActorRef], new LinkedBlockingQueue[Note], new CountDownLatch(1))
    Source.never[Note].runWith(new GraphStage[SinkShape[Note]] {
      val shape: SinkShape[Note] = SinkShape(Inlet("in"))
      def createLogic(attributes: Attributes): GraphStageLogic = new GraphStageLogic(shape) {
        setHandler(shape.in, eagerTerminateInput)
        override def preStart(): Unit = actor.add(getStageActor { _ => gate.await(); heard.add(mark()) }.ref)
      }
    })
    val stage = take(actor)
    val sent = Seq.fill(Elements)(step { val note = mark(); stage ! "hello"; note })
    gate.countDown()
    sent.foreach(Claims.before(_, take(heard)))
  }

  /** Runs the source until a step ends it. Returns what that step sent before, once it has ended. */
  private def ended[M](source: Source[Note, M]): (M, Note) = {
    val ends = new LinkedBlockingQueue[Any]
    val (made, switch) = step(source.viaMat(KillSwitches.single)(Keep.both).to(Sink.onComplete(ends.add(_))).run())
    val ending = step { val sent = mark(); switch.shutdown(); sent }
    take(ends)
    (made, ending)
  }

  private def offerAfterEnd(): Unit = {
    val (queue, ending) = ended(Source.queue[Note](2, OverflowStrategy.backpressure))
    def refusal() = step(Await.ready(queue.offer(Note.root("late")), patience).value.get.failed.toOption.map(_ => mark()))
    Claims.before(ending, Iterator.continually(refusal()).flatten.next())
    Claims.notBefore(ending, step { queue.offer(Note.root("unread")); mark() })
  }

  private def feedAfterEnd(): Unit = {
    val (hub, ending) = ended(MergeHub.source[Note])
    val producer = Source.never[Note].watchTermination()(Keep.right).to(hub)
    Claims.before(ending, step { Await.ready(producer.run(), patience); mark() })
  }

  /** One producer keeps the hub from ending. Others come until one is turned away. */
  private def feedWhileDraining(): Unit = {
    val fed = new LinkedBlockingQueue[Note]
    val (hub, control) = step(MergeHub.sourceWithDraining[Note](4).to(Sink.foreach(fed.add(_))).run())
    step(Source.single(Note.root("first")).concat(Source.never).runWith(hub))
    take(fed)
    val draining = step { val sent = mark(); control.drainAndComplete(); sent }
    def refusal() = step {
      val end = Source.never[Note].watchTermination()(Keep.right).to(hub).run()
      Try(Await.ready(end, 200.millis)).toOption.map(_ => mark())
    }
    Claims.before(draining, Iterator.continually(refusal()).flatten.next())
  }

  private def watchAfterEnd(): Unit = {
    val (reference, ending) = ended(mailbox)
    Claims.before(ending, step { Await.ready(Source.never.watch(reference).run(), patience); mark() })
  }

  private def operators: Seq[(String, Flow[Future[Note], Note, Any])] = {
    val futures = Flow[Future[Note]]
    val replies = futures.mapAsync(8)(identity)
    Seq(
      "mapAsync" -> replies,
      "mapAsyncUnordered" -> futures.mapAsyncUnordered(8)(identity),
      "scanAsync" -> futures.scanAsync(Option.empty[Note])((_, next) => next.map(Some(_))(system.dispatcher)).mapConcat(_.toList),
      "flatMapConcat" -> futures.flatMapConcat(Source.future),
      "flatMapMerge" -> futures.flatMapMerge(8, Source.future(_).async),
      "futureSource" -> futures.flatMapMerge(8, reply => Source.futureSource(reply.map(Source.single)(system.dispatcher))),
      "groupBy" -> replies.groupBy(4, _.id.hashCode & 3).async.mergeSubstreams,
      "splitWhen" -> replies.splitWhen(_.id.hashCode % 3 == 0).async.concatSubstreams,
      "prefixAndTail" -> replies.prefixAndTail(1).flatMapConcat { case (head, tail) => Source(head).concat(tail.async) },
      "publisher" -> futures.flatMapMerge(8, reply => Source.fromPublisher(Source.future(reply).runWith(Sink.asPublisher(false)))),
      "fanOutPublisher" -> futures.flatMapMerge(8, reply => Source.fromPublisher(Source.future(reply).runWith(Sink.asPublisher(true)))),
      "sinkQueue" -> futures.mapAsync(8)(Source.future(_).runWith(Sink.queue[Note]()).pull()).mapConcat(_.toList),
      "innerStream" -> futures.mapAsync(8)(Source.future(_).runWith(Sink.head)))
  }

  /** The replies race with the stream, which finds some complete and is woken for others. */
  private def afterReplies(flow: Flow[Future[Note], Note, Any]): Unit = {
    val pairs = Source(1 to 100).map(_ => ask()).via(flow).map(_ -> mark()).runWith(Sink.seq)
    for ((reply, sent) <- Await.result(pairs, patience)) Claims.before(reply, sent)
  }

  private def through(name: String, claim: (Note, Note) => Unit = Claims.causes)(start: Out => Note => Any): Unit = play(name) {
    val allGiven = new CountDownLatch(1)
    val pairs = new LinkedBlockingQueue[(Note, Note)]
    val out = Flow[Note].map { element => allGiven.await(); Thread.sleep(2); element }
    val give = start(out.to(Sink.foreach(element => pairs.add(element -> mark()))))
    for (_ <- 1 to Elements) { give(mark()); Thread.sleep(1) }
    val racing = mark()
    allGiven.countDown()
    for (_ <- 1 to Elements) {
      val (element, sent) = take(pairs)
      claim(element, sent)
      Claims.notBefore(racing, sent)
    }
  }

  private def completeFutures(): Unit = {
    val sources = Seq(
      Source(1 to 3).mapAsync(2)(_ => answered()),
      Source(1 to 3).mapAsyncUnordered(2)(_ => answered()),
      Source.lazyFuture(() => answered()),
      Source.future(answered()))
    for (source <- sources; (reply, sent) <- Await.result(source.map(_ -> mark()).runWith(Sink.seq), patience)) {
      Claims.causes(reply, sent)
      Claims.received(reply, 1)
    }
  }

  /** The operator sets a second callback on its last future when its input ends. */
  private def foldAsync(): Unit = {
    val reply = Promise[Note]()
    val result = Source.single(1).foldAsync(Note.root("zero"))((_, _) => reply.future).runWith(Sink.head)
    Thread.sleep(100)
    reply.completeWith(ask())
    Claims.received(Await.result(result, patience), 1)
  }

  /** Each future completes after its callback was set, while the stream is busy with the next. */
  private def lateFutures(): Unit = {
    val gates = Seq.fill(3)(Promise[Unit]())
    val replies = gates.map(_.future.flatMap(_ => ask())(ExecutionContext.parasitic))
    val source = Source(replies.indices).mapAsync(4) { at =>
      if (at == 0) replies.head
      else {
        gates(at - 1).success(())
        while (!Scene.isDone(replies(at - 1))) Thread.sleep(1)
        Thread.sleep(20)
        if (at == replies.size - 1) gates.last.success(())
        replies(at)
      }
    }
    val pairs = source.map(_ -> mark()).runWith(Sink.seq)
    for ((reply, sent) <- Await.result(pairs, patience)) Claims.causes(reply, sent)
  }

  /** The stream itself completes the last thing that the result waits for, and so runs its callback. */
  private def shortCircuit(): Unit = {
    val gate = Promise[Unit]()
    val reply = answered()
    val result = gate.future.flatMap(_ => reply)(ExecutionContext.parasitic)
    val source = Source(1 to 2).mapAsyncUnordered(2) { n =>
      if (n == 1) result else { gate.success(()); Future.never }
    }
    val (first, sent) = Await.result(source.map(_ -> mark()).runWith(Sink.head), patience)
    Claims.causes(first, sent)
  }

  /** Another thread writes to the stream while it is still being put together. */
  private def beforeStart(): Unit = {
    val early = Note.root("early")
    val source = mailbox.mapMaterializedValue { in =>
      val writer = new Thread(() => in ! early)
      Scene.startOutside(writer)
      while (!Scene.isDone(writer)) Thread.sleep(1)
    }
    Claims.causes(early, Await.result(source.map(_ => mark()).runWith(Sink.head), patience))
  }

  private def queueEnd(): Unit = {
    val busy, ended = new CountDownLatch(1)
    val (queue, last) = Source.queue[Int](8).map { n => busy.countDown(); ended.await(); n }
      .fold(0)(_ + _).map(_ => mark()).toMat(Sink.head)(Keep.both).run()
    queue.offer(1)
    busy.await()
    val before = mark()
    queue.complete()
    ended.countDown()
    Claims.mayCause(before, Await.result(last, patience))
  }

  private def killSwitch(): Unit = {
    val switch = KillSwitches.shared("switch")
    val before = new LinkedBlockingQueue[Note]
    val closer = new Thread(() => { before.add(mark()); switch.shutdown() })
    Scene.startOutside(closer)
    while (!Scene.isDone(closer)) Thread.sleep(1)
    val last = Source.never[Int].via(switch.flow).fold(0)(_ + _).map(_ => mark()).runWith(Sink.head)
    Claims.mayCause(take(before), Await.result(last, patience))
  }

  private def inputStream(): Unit = {
    val sent = new LinkedBlockingQueue[Note]
    val in = Source(1 to 3).map { _ => sent.add(mark()); ByteString("x") }.runWith(StreamConverters.asInputStream(patience))
    for (_ <- 1 to 3) {
      in.read()
      Claims.mayCause(take(sent), mark())
    }
  }
}
