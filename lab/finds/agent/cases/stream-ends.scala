import org.apache.pekko.stream._
import org.apache.pekko.stream.scaladsl._
import scala.concurrent._
import scala.concurrent.duration._

/** A reply decides how or when a stream ends, and the stream's result sends the release. */
object Main extends Case {
  def play(): Unit = {
    def ends(name: String)(run: (() => Future[Ack]) => Future[Any]) =
      flow(name, held = "caused")((k, _) => run(() => capture(k, 5)).onComplete(_ => release(k)))
    def replies(ask: () => Future[Ack]) = Source.single(1).mapAsync(1)(_ => ask())
    val never = Source.maybe[Any]
    ends("takeWhile")(ask => replies(ask).concat(never).takeWhile(_ => false).runWith(Sink.seq))
    ends("dropWhile")(ask => replies(ask).dropWhile(_ => true).runWith(Sink.seq))
    ends("emptyConcat")(ask => replies(ask).mapConcat(_ => Nil).runWith(Sink.seq))
    ends("emptyInner")(ask => replies(ask).flatMapConcat(_ => Source.empty).runWith(Sink.seq))
    ends("innerReply")(ask => Source.single(1).flatMapConcat(_ => Source.future(ask()).filter(_ => false)).runWith(Sink.seq))
    ends("mergeEnd")(ask => replies(ask).filter(_ => false).merge(Source.single(1).delay(40.millis)).runWith(Sink.seq))
    ends("concatEnd")(ask => replies(ask).filter(_ => false).concat(Source.single(1)).runWith(Sink.seq))
    ends("orElse")(ask => replies(ask).filter(_ => false).orElse(Source.single(1)).runWith(Sink.head))
    ends("zipEnd")(ask => replies(ask).filter(_ => false).zip(never).runWith(Sink.seq))
    ends("limit")(ask => replies(ask).limit(0).runWith(Sink.seq))
    ends("recover")(ask => replies(ask).map[Int](_ => throw new Exception).recover { case _ => 1 }.runWith(Sink.head))
    ends("recoverWith")(ask => replies(ask).map[Int](_ => throw new Exception).recoverWithRetries(1, { case _ => Source.empty }).runWith(Sink.seq))
    ends("resume")(ask => replies(ask).map[Int](_ => throw new Exception).withAttributes(ActorAttributes.supervisionStrategy(Supervision.resumingDecider)).runWith(Sink.seq))
    ends("nullReply")(ask => Source.single(1).mapAsync(1)(_ => ask().map(_ => null)).runWith(Sink.seq))
    ends("failedReply")(ask => Source.single(1).mapAsync(1)(_ => ask().map(_ => throw new Exception)).runWith(Sink.seq))
    ends("foldAsync")(ask => Source.single(1).foldAsync(0)((_, _) => ask().map(_ => 1)).runWith(Sink.head))
    ends("foreachAsync")(ask => Source.single(1).runWith(Sink.foreachAsync(1)(_ => ask().map(_ => ()))))
    ends("unfoldAsync")(ask => Source.unfoldAsync(0)(_ => ask().map(_ => None)).runWith(Sink.seq))
    ends("futureSource")(ask => Source.futureSource(ask().map(_ => Source.empty)).runWith(Sink.seq))
    ends("divert")(ask => replies(ask).divertTo(Sink.ignore, _ => true).runWith(Sink.seq))
    ends("tail")(ask => replies(ask).prefixAndTail(1).flatMapConcat(_._2).runWith(Sink.seq))
    ends("asyncFilter")(ask => replies(ask).async.filter(_ => false).async.runWith(Sink.lastOption))
    ends("takeLast")(ask => replies(ask).concat(Source(1 to 40)).runWith(Sink.takeLast(1)))
    ends("manyDropped")(ask => replies(ask).concat(Source(1 to 40).mapAsync(1)(Future(_))).filter(_ => false).runWith(Sink.ignore))
    ends("killSwitch") { ask =>
      val (switch, done) = never.viaMat(KillSwitches.single)(Keep.right).toMat(Sink.seq)(Keep.both).run()
      ask().foreach(_ => switch.shutdown()); done
    }
    ends("sharedSwitch") { ask =>
      val switch = KillSwitches.shared("s"); val done = never.via(switch.flow).runWith(Sink.seq)
      ask().foreach(_ => switch.abort(new Exception)); done
    }
    ends("maybe") { ask =>
      val (end, done) = never.toMat(Sink.seq)(Keep.both).run()
      ask().foreach(_ => end.success(None)); done
    }
    ends("cancelled") { ask =>
      val (ended, out) = never.watchTermination()(Keep.right).toMat(Sink.queue())(Keep.both).run()
      ask().foreach(_ => out.cancel()); ended
    }
    ends("cancelledByTake")(ask => never.watchTermination()(Keep.right).merge(replies(ask)).take(1).to(Sink.ignore).run())
    flow("apart", violated = "caused") { (k, _) => capture(k); Source.single(1).delay(20.millis).runWith(Sink.seq).onComplete(_ => release(k)) }
  }
}
