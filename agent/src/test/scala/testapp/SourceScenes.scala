package testapp

import java.util.concurrent.SubmissionPublisher
import org.apache.pekko.actor.ActorSystem
import org.apache.pekko.stream.{Attributes, Outlet, OverflowStrategy, SourceShape}
import org.apache.pekko.stream.scaladsl.{JavaFlowSupport, MergeHub, Source}
import org.apache.pekko.stream.stage.{GraphStage, GraphStageLogic, OutHandler}
import scala.concurrent.Future
import scala.concurrent.duration._

/** Sources that may bring order from outside, and others that cannot. */
final class SourceScenes(shared: Shared) {
  import shared._
  private implicit val actors: ActorSystem = system

  private object Own extends GraphStage[SourceShape[Int]] {
    val shape: SourceShape[Int] = SourceShape(Outlet("own"))
    def createLogic(attributes: Attributes): GraphStageLogic = new GraphStageLogic(shape) {
      setHandler(shape.out, new OutHandler { def onPull(): Unit = push(shape.out, 1) })
    }
  }

  def playAll(): Unit = {
    val publisher = new SubmissionPublisher[Int] {
      override def subscribe(subscriber: java.util.concurrent.Flow.Subscriber[_ >: Int]): Unit = {
        super.subscribe(subscriber)
        submit(1)
      }
    }
    check(outside = true)(
      "iterator" -> Source.fromIterator(() => Iterator(1)),
      "tick" -> Source.tick(1.milli, 1.hour, 1),
      "unfold" -> Source.unfold(1)(n => Some(n -> n)),
      "unfoldAsync" -> Source.unfoldAsync(1)(n => Future.successful(Some(n -> n))),
      "resource" -> Source.unfoldResource[Int, Int](() => 1, Some(_), _ => ()),
      "publisher" -> JavaFlowSupport.Source.fromPublisher(publisher),
      "own" -> Source.fromGraph(Own),
      "appendedIterator" -> Source(List.empty[Int]).map(identity).concatLazy(Source.fromIterator(() => Iterator(1))),
      "mergedIterator" -> Source.single(1).flatMapMerge(2, _ => Source.fromIterator(() => Iterator(1))),
      "nested" -> Source.single(1).flatMapConcat(_ => Source.fromGraph(Own)))
    check(outside = true)(ifThereIs("stream.impl.fusing.FlattenConcat")(Seq(
      "wideIterator" -> Source.single(1).via(WideConcat((_: Int) => Source.fromIterator(() => Iterator(1)))),
      "wideJavaStream" -> Source.single(1).via(WideConcat((_: Int) => Source.fromJavaStream(() => java.util.stream.IntStream.of(1)))))): _*)
    check(outside = false)(
      "single" -> Source.single(1),
      "list" -> Source(List(1, 2)).async.map(identity),
      "appendedList" -> Source.single(1).drop(1).concatLazy(Source(List(1, 2))),
      "javaList" -> org.apache.pekko.stream.javadsl.Source.from(java.util.List.of(1, 2)).asScala,
      "repeat" -> Source.repeat(1),
      "future" -> Source.future(ask()),
      "queue" -> Source.queue[Int](1).mapMaterializedValue(_.offer(1)),
      "actorRef" -> Source.actorRef[Int](PartialFunction.empty, PartialFunction.empty, 1, OverflowStrategy.fail).mapMaterializedValue(_ ! 1),
      "hub" -> MergeHub.source[Int].mapMaterializedValue(Source.single(1).runWith(_)))
  }

  private def check(outside: Boolean)(sources: (String, Source[Any, Any])*): Unit =
    for ((name, source) <- sources) play(s"source-$name") {
      val marks = new Marks(shared)
      source.take(1).runForeach(_ => marks.add())
      CallClaims.fromOutside(marks.next(), outside)
    }
}
