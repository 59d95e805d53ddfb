package testapp

import java.util.concurrent.{ CountDownLatch, LinkedBlockingQueue }
import org.apache.pekko.actor.{ ActorRef, ActorSystem }
import org.apache.pekko.stream._
import org.apache.pekko.stream.scaladsl._
import org.apache.pekko.stream.stage.{ GraphStage, GraphStageLogic, InHandler, OutHandler }
import scala.concurrent.{ Await, Future, Promise }
import scala.concurrent.duration._

/** Each element lists the notes that have caused it, and no other note may. */
final class ElementScenes(shared: Shared) {
  import shared._
  import system.dispatcher

  private implicit val actors: ActorSystem = system
  private val Elements = 20

  private type Notes = Seq[Note]
  private type Stages = Flow[Notes, Notes, Any]
  private val flow = Flow[Notes]

  def playAll(): Unit = {
    for ((name, stages) <- followed ++ inSomeReleases; slow <- Seq(false, true)) {
      play(s"element-$name${if (slow) "-slowSink" else ""}")(exactly(sent(stages, slow)))
    }
    for (stages <- ifThereIs("kafka.ProducerSettings")(Seq(Transactions.flow[Notes](system).asScala))) {
      play("element-transactional")(exactly(sent(stages.take(Elements), slow = false)))
    }
    for ((name, stages) <- stateful) play(s"element-$name") {
      for ((notes, after) <- sent(stages, slow = false)._2) {
        Claims.causes(notes.last, after)
        notes.init.foreach(Claims.mayCause(_, after))
      }
    }
    for ((name, stages) <- unknown) play(s"element-$name") {
      val (all, results) = sent(stages, slow = true)
      for ((notes, after) <- results; note <- all) {
        if (notes.contains(note)) Claims.mayCause(note, after) else Claims.notKnownToCause(note, after)
      }
    }
    for ((name, sink) <- gathering; (way, stages) <- beforeEnd) play(s"element-$name-$way")(ends(stages, sink, Elements))
    for ((name, sink) <- concluding; (way, stages) <- beforeEnd) play(s"element-$name-$way")(ends(stages, sink, 5))
    play("element-failure")(failure())
    play("element-endOfMany")(endOfMany())
    play("element-endOutOfSight")(endOutOfSight())
    play("element-endOfOwnStage")(endOfOwnStage())
    play("element-endsEarly")(endsEarly())
    play("element-fixed")(fixedSources())
    play("element-completeFuture")(completeFutures())
    play("element-replies")(replies())
    play("element-overtaken")(overtaken())
    play("element-waits")(waits())
    play("element-waitsInGroups")(waitsInGroups())
    play("element-replacedOffer")(replacedOffer())
    play("element-silent")(silent())
    offered("queue") { out => val queue = Source.queue[Notes](4, OverflowStrategy.backpressure, 50).to(out).run(); queue.offer(_) }
    offered("boundedQueue") { out => val queue = Source.queue[Notes](50).to(out).run(); queue.offer(_) }
    offered("mergeHub") { out => val hub = MergeHub.source[Notes].to(out).run(); Source.single(_).runWith(hub) }
  }

  private def completeFutures(): Unit =
    for (source <- Seq[Future[Note] => Source[Note, Any]](Source.future, it => Source.single(0).flatMapConcat(_ => Source.future(it)))) {
      val reply = step(answered())
      val heard = new Marks(shared)
      step(source(reply).runForeach(_ => heard.add()))
      Claims.causes(step(reply.value.get.get), heard.next())
    }

  private def number(notes: Notes): Int = notes.head.id.hashCode.abs
  private def later(notes: Notes): Future[Notes] = Future { Thread.sleep(number(notes) % 3); notes }

  private def followed: Seq[(String, Stages)] = Seq(
    "map" -> flow.map(identity).log("log").drop(1).take(50).takeWhile(_ => true).collect { case it => it },
    "watched" -> flow.via(KillSwitches.shared("unused").flow).watchTermination()(Keep.none).idleTimeout(patience).detach,
    "filter" -> flow.filter(number(_) % 3 != 0),
    "mapConcat" -> flow.mapConcat(it => Seq.fill(number(it) % 3)(it)),
    "buffer" -> flow.buffer(5, OverflowStrategy.backpressure),
    "dropHead" -> flow.buffer(3, OverflowStrategy.dropHead),
    "dropTail" -> flow.buffer(4, OverflowStrategy.dropTail),
    "dropBuffer" -> flow.buffer(7, OverflowStrategy.dropBuffer),
    "async" -> flow.map(identity).async.map(identity).async,
    "mapAsync" -> flow.mapAsync(4)(it => if (number(it) % 2 == 0) later(it) else Future.successful(it)),
    "unordered" -> flow.mapAsyncUnordered(4)(it => if (number(it) % 2 == 0) later(it) else Future.successful(it)),
    "throttle" -> flow.take(5).throttle(1, 5.millis),
    "delay" -> flow.delay(15.millis, DelayOverflowStrategy.backpressure),
    "grouped" -> flow.grouped(3).map(_.flatten),
    "largeGroup" -> flow.grouped(19).map(_.flatten),
    "groupedWithin" -> flow.groupedWithin(3, 5.millis).map(_.flatten),
    "groupedWeighted" -> flow.groupedWeightedWithin(5, patience)(_ => 2L).map(_.flatten),
    "lastIsPending" -> flow.take(5).groupedWeightedWithin(5, patience)(_ => 2L).map(_.flatten),
    "batch" -> flow.batch(4, identity)(_ ++ _),
    "conflate" -> flow.conflate(_ ++ _),
    "scan" -> flow.scan(Seq.empty[Note])(_ ++ _).drop(1),
    "scanAsync" -> flow.scanAsync(Seq.empty[Note])((all, it) => if (number(it) % 2 == 0) later(all ++ it) else Future.successful(all ++ it)).drop(1),
    "sliding" -> flow.sliding(3).map(_.flatten),
    "slidingWithGaps" -> flow.sliding(2, 3).map(_.flatten),
    "prefix" -> flow.prefixAndTail(3).map(_._1.flatten),
    "tail" -> flow.prefixAndTail(3).flatMapConcat(_._2),
    "fold" -> flow.fold(Seq.empty[Note])(_ ++ _),
    "foldByKey" -> flow.groupBy(Elements, number(_) % 4).take(2).reduce(_ ++ _).mergeSubstreams.filter(_.size == 2),
    "groupBy" -> flow.groupBy(4, number(_) % 4).map(identity).mergeSubstreams,
    "groupByAsync" -> flow.groupBy(4, number(_) % 4).mapAsync(1)(later).async.mergeSubstreams,
    "splitWhen" -> flow.splitWhen(number(_) % 3 == 0).concatSubstreams,
    "splitAfter" -> flow.splitAfter(number(_) % 3 == 0).async.concatSubstreams,
    "flatMapConcat" -> flow.flatMapConcat(it => Source(List(it, it))),
    "flatMapSingle" -> flow.flatMapMerge(4, Source.single(_)),
    "flatMapFuture" -> flow.flatMapMerge(4, it => Source.future(later(it))),
    "flatMapComplete" -> flow.flatMapMerge(4, { it => val done = Promise[Notes](); try Source.future(done.future) finally done.success(it) }),
    "flatMapList" -> flow.flatMapMerge(4, it => Source(List(it, it))),
    "innerStream" -> flow.mapAsync(4)(Source.single(_).runWith(Sink.head)),
    "restarting" -> RestartFlow.onFailuresWithBackoff(RestartSettings(patience, patience, 0))(() => flow),
    "partition" -> Flow.fromGraph(GraphDSL.create() { implicit builder =>
      import GraphDSL.Implicits._
      val (split, merge) = (builder.add(Partition[Notes](2, number(_) % 2)), builder.add(MergePreferred[Notes](1)))
      split ~> flow.mapAsync(2)(later) ~> merge.preferred
      split ~> merge.in(0)
      FlowShape(split.in, merge.out)
    }),
    "zip" -> Flow.fromGraph(GraphDSL.create() { implicit builder =>
      import GraphDSL.Implicits._
      val (copy, zip) = (builder.add(Broadcast[Notes](2)), builder.add(ZipWith[Notes, Notes, Notes](_ ++ _)))
      copy ~> flow.buffer(4, OverflowStrategy.backpressure) ~> zip.in0
      copy ~> flow.drop(2) ~> zip.in1
      FlowShape(copy.in, zip.out)
    }),
    "balance" -> Flow.fromGraph(GraphDSL.create() { implicit builder =>
      import GraphDSL.Implicits._
      val (balance, merge) = (builder.add(Balance[Notes](2)), builder.add(Merge[Notes](2)))
      for (_ <- 1 to 2) balance ~> flow.map(identity).async ~> merge
      FlowShape(balance.in, merge.out)
    }))

  private def inSomeReleases: Seq[(String, Stages)] = {
    def wide(inner: Notes => Source[Notes, Any]) = WideConcat(inner)
    ifThereIs("stream.impl.fusing.FlattenConcat")(Seq(
      "wideList" -> wide(it => Source(List(it, it))),
      "wideSingle" -> wide(Source.single(_)),
      "wideStream" -> wide(Source.single(_).mapAsync(1)(later)),
      "wideFuture" -> wide(it => Source.future(later(it))),
      "wideComplete" -> wide { it => val done = Promise[Notes](); try Source.future(done.future) finally done.success(it) }))
  }

  private def stateful: Seq[(String, Stages)] = Seq(
    "supervisedScan" -> flow.scan(Seq.empty[Note])(_.takeRight(1) ++ _).drop(1).withAttributes(resuming),
    "statefulMapConcat" -> flow.statefulMapConcat { () =>
      var before = Seq.empty[Note]
      notes => { val both = before ++ notes; before = notes; Seq(both) }
    })

  private def unknown: Seq[(String, Stages)] = Seq(
    "ownStage" -> flow.via(new OneBehind),
    "supervisedGroup" -> flow.grouped(2).map(_.flatten).withAttributes(resuming))

  private def resuming = ActorAttributes.supervisionStrategy(Supervision.resumingDecider)

  private type Result = Sink[Notes, Future[Any]]

  private def gathering: Seq[(String, Result)] = Seq(
    "sinkFold" -> Sink.fold(0)((count, _: Notes) => count + 1),
    "sinkFoldAsync" -> Sink.foldAsync(0)((count, it: Notes) => if (count % 2 == 0) later(it).map(_ => count + 1) else Future.successful(count + 1)),
    "sinkReduce" -> Sink.reduce[Notes](_ ++ _),
    "sinkSeq" -> Sink.seq[Notes])

  private def concluding: Seq[(String, Result)] = Seq(
    "sinkIgnore" -> Sink.ignore,
    "sinkLast" -> Sink.lastOption[Notes],
    "sinkHead" -> flow.filter(_ => false).toMat(Sink.headOption)(Keep.right),
    "termination" -> flow.watchTermination()(Keep.right).to(Sink.ignore))

  private def beforeEnd: Seq[(String, Stages)] = Seq(
    "buffered" -> flow.buffer(3, OverflowStrategy.backpressure).mapAsync(3)(later).grouped(2).map(_.flatten),
    "dropped" -> flow.mapAsyncUnordered(3)(later).grouped(2).map(_.flatten).drop(1).mapConcat(it => Seq.fill(it.size - 1)(it)),
    "skipped" -> flow.drop(2),
    "async" -> flow.async.map(identity).async,
    "split" -> flow.groupBy(4, number(_) % 4).reduce(_ ++ _).mergeSubstreams.flatMapConcat(it => Source(List(it))))

  /** Returns the notes that offered elements, the one that ended the stream, and the result's. */
  private def ended(stages: Stages, sink: Result, count: Int): (Notes, Note, Note) = {
    val heard = new LinkedBlockingQueue[Note]
    val (queue, result) = Source.queue[Notes](count, OverflowStrategy.fail).via(stages).toMat(sink)(Keep.both).run()
    withNoPast(result.foreach(_ => heard.add(mark())) -> ())
    val notes = Seq.fill(count)(caused(go => queue.offer(Seq(go))))
    val end = caused(_ => queue.complete())
    (notes, end, take(heard))
  }

  private def ends(stages: Stages, sink: Result, count: Int): Unit = {
    val unrelated = caused(_ => ())
    val (notes, end, after) = ended(stages, sink, count)
    (notes :+ end).foreach(Claims.causes(_, after))
    Claims.doesNotCause(unrelated, after)
  }

  /** A stream that may be endless keeps only a few of its elements' causes. */
  private def endOfMany(): Unit = {
    val (notes, end, after) = ended(flow, Sink.ignore, 40)
    Seq(notes.head, notes.last, end).foreach(Claims.causes(_, after))
    Claims.mayCause(notes(30), after)
  }

  /** The sink sees neither an element that was diverted, nor the end that let the alternative in. */
  private def endOutOfSight(): Unit = {
    val (notes, end, after) = ended(flow.divertTo(Sink.ignore, _ => true), Sink.seq, 1)
    Claims.mayCause(notes.head, after)
    Claims.causes(end, after)
    val (_, emptyEnd, afterOther) = ended(flow.orElse(Source(List(Nil))), Sink.head, 0)
    Claims.mayCause(emptyEnd, afterOther)
  }

  /** A function's exception is for its element. A future's failure is not followed. */
  private def failure(): Unit = {
    def failed(stages: Stages): (Note, Note) = {
      val heard = new LinkedBlockingQueue[Note]
      val (queue, result) = Source.queue[Notes](1, OverflowStrategy.fail).via(stages).toMat(Sink.ignore)(Keep.both).run()
      withNoPast(result.failed.foreach(_ => heard.add(mark())) -> ())
      (caused(go => queue.offer(Seq(go))), take(heard))
    }
    val unrelated = caused(_ => ())
    val (thrown, after) = failed(flow.map[Notes](_ => throw new IllegalStateException("as planned")).map(identity))
    Claims.causes(thrown, after)
    Claims.doesNotCause(unrelated, after)
    val (awaited, afterFuture) = failed(flow.mapAsync(1)(_ => Future[Notes](throw new IllegalStateException("as planned"))))
    Claims.mayCause(awaited, afterFuture)
  }

  private def endOfOwnStage(): Unit = {
    val (notes, _, after) = ended(flow.via(new OneBehind).filter(_ => false), Sink.seq[Notes], 3)
    notes.foreach(Claims.mayCause(_, after))
  }

  /** The elements that wait behind the last one that is taken cause nothing, and nor does the end. */
  private def endsEarly(): Unit = {
    val (gate, heard) = (Promise[Unit](), new LinkedBlockingQueue[Note])
    val stream = Source.queue[Notes](9, OverflowStrategy.fail).mapAsync(1)(it => gate.future.map(_ => it))
    val (queue, result) = stream.take(2).toMat(Sink.seq)(Keep.both).run()
    withNoPast(result.foreach(_ => heard.add(mark())) -> ())
    val notes = Seq.fill(4)(caused(go => queue.offer(Seq(go)))) :+ caused(_ => queue.complete())
    withNoPast(gate.success(()))
    val after = take(heard)
    notes.take(2).foreach(Claims.causes(_, after))
    notes.drop(2).foreach(Claims.doesNotCause(_, after))
  }

  /** Gives out each element when the next one comes. */
  private final class OneBehind extends GraphStage[FlowShape[Notes, Notes]] {
    val shape: FlowShape[Notes, Notes] = FlowShape(Inlet("in"), Outlet("out"))

    def createLogic(attributes: Attributes): GraphStageLogic = new GraphStageLogic(shape) with InHandler with OutHandler {
      private var kept = Option.empty[Notes]
      def onPull(): Unit = pull(shape.in)
      def onPush(): Unit = {
        val before = kept
        kept = Some(grab(shape.in))
        before.fold(onPull())(push(shape.out, _))
      }
      setHandlers(shape.in, shape.out, this)
    }
  }

  /** Sends notes through the stages. A slow sink takes nothing until they have all queued up. */
  private def sent(stages: Stages, slow: Boolean): (Notes, Seq[(Notes, Note)]) = {
    val gate = Promise[Unit]()
    val (in: ActorRef, results) = Source
      .actorRef[Note](PartialFunction.empty, PartialFunction.empty, Elements, OverflowStrategy.fail)
      .take(Elements).map(Seq(_)).via(stages)
      .via(if (slow) flow.mapAsync(1)(notes => gate.future.map(_ => notes)) else flow)
      .map(_ -> mark()).toMat(Sink.seq)(Keep.both).run()
    val notes = Seq.fill(Elements)(Note.root("element"))
    notes.foreach(in ! _)
    if (slow) Thread.sleep(20)
    gate.success(())
    (notes, Await.result(results, patience))
  }

  private def exactly(run: (Notes, Seq[(Notes, Note)])): Unit = {
    require(run._2.nonEmpty)
    for ((notes, after) <- run._2; note <- run._1) {
      if (notes.contains(note)) Claims.causes(note, after) else Claims.doesNotCause(note, after)
    }
  }

  /** Runs this in a step, and returns the note that has caused it. */
  private def caused(body: Note => Any): Note = {
    val (go, done) = (Note.root("go"), new CountDownLatch(1))
    system.actorOf(Doer.props((_, _) => { body(go); done.countDown() })) ! go
    done.await()
    go
  }

  private def offered(name: String)(start: Sink[Notes, Any] => Notes => Any): Unit = play(s"element-$name") {
    val (results, gate) = (new LinkedBlockingQueue[(Notes, Note)], new CountDownLatch(1))
    val offer = start(Sink.foreach { notes => gate.await(); results.add(notes -> mark()) })
    val notes = Seq.fill(Elements)(caused(go => offer(Seq(go))))
    gate.countDown()
    exactly((notes, notes.map(_ => take(results))))
  }

  private def fixedSources(): Unit =
    for (source <- Seq(Source.single(1), Source(1 to 3), Source(List(1, 2)).async, Source.future(Future.successful(1)),
        Source(1 to 2).concat(Source.single(3)))) {
      val results = new LinkedBlockingQueue[Seq[Note]]
      val go = caused(_ => source.map(_ => mark()).runWith(Sink.seq).foreach(results.add))
      take(results).foreach(Claims.causes(go, _))
    }

  /** Whoever completes a future causes its element, also if it was made elsewhere and is complete. */
  private def replies(): Unit =
    for (stage <- Seq(Flow[Future[Note]].mapAsync(4)(identity), Flow[Future[Note]].mapAsyncUnordered(4)(identity))) {
      def linked() = Future(Thread.sleep(5)).flatMap(_ => ask())
      val complete = List.fill(4)(linked())
      while (!complete.forall(Scene.isDone)) Thread.sleep(1)
      val futures = complete ++ List.fill(4)(answered()) ++ List.fill(8)(linked())
      val pairs = Await.result(Source(futures).via(stage).map(Seq(_) -> mark()).runWith(Sink.seq), patience)
      exactly((pairs.flatMap(_._1), pairs))
    }

  /** The first result goes out in the handler that finds the second complete. */
  private def overtaken(): Unit = {
    val (first, second) = (Promise[Note](), step(answered()))
    val stream = Source(1 to 2).mapAsync(4) { number => if (number == 1) first.future else { caused(first.success); second } }
    val pairs = Await.result(stream.map(Seq(_) -> mark()).runWith(Sink.seq), patience)
    exactly((pairs.flatMap(_._1), pairs))
  }

  private def waits(): Unit = {
    val asking = Source(1 to 4).mapConcat { _ => val reply = Await.result(ask(), patience); Seq(reply, reply) }
    val pairs = Await.result(asking.map(Seq(_) -> mark()).runWith(Sink.seq), patience)
    exactly((pairs.flatMap(_._1), pairs))
  }

  /** The first element goes out at once. Of the others, each third is left pending. */
  private def waitsInGroups(): Unit = {
    def reply() = Await.result(ask(), patience)
    val groups = Source(1 to 7).batch(2, _ => Seq(reply()))((notes, _) => notes :+ reply())
    val slow = groups.mapAsync(1)(notes => Future { Thread.sleep(50); notes })
    val pairs = Await.result(slow.map(_ -> mark()).runWith(Sink.seq), patience)
    exactly((pairs.flatMap(_._1), pairs))
  }

  private def replacedOffer(): Unit = {
    val gate = Promise[Unit]()
    val (queue, results) = Source.queue[Notes](0, OverflowStrategy.dropHead)
      .mapAsync(1)(notes => gate.future.map(_ => notes))
      .map(_ -> mark()).toMat(Sink.seq)(Keep.both).run()
    val offers = new LinkedBlockingQueue[Future[Any]]
    val notes = Seq.fill(3)(caused(go => offers.add(queue.offer(Seq(go)))))
    for (_ <- 1 to 2) Await.ready(take(offers), patience)
    gate.success(())
    queue.complete()
    exactly((notes, Await.result(results, patience)))
  }

  private def silent(): Unit = {
    val stream = Source(1 to 500).map(_ + 1).filter(_ % 2 == 0).buffer(8, OverflowStrategy.backpressure).grouped(3)
    Claims.sendersRecordsAtMost(Await.result(stream.drop(83).map(_ => mark()).runWith(Sink.head), patience), 30)
  }
}
