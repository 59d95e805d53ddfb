package testapp

import io.reactivex.rxjava3.core.{BackpressureStrategy, Observable}
import io.smallrye.mutiny.Multi
import java.util.concurrent.{CompletableFuture, CountDownLatch}
import reactor.core.publisher.{Flux, Mono}

/** Calls that block until a reactive source has ended. The source ends while the caller waits, or while it handles an earlier element. */
final class BlockingWaits(shared: Shared) {
  import shared._

  private type Source = CompletableFuture[String]
  private val heard = new Marks(shared)

  private def observable(source: Source) = Observable.fromCompletionStage(source).startWithItem("")
  private def flowable(source: Source) = observable(source).toFlowable(BackpressureStrategy.BUFFER)
  private def old(source: Source) = io.reactivex.Single.create[String](to => source.thenAccept(to.onSuccess(_))).toObservable.startWith("")
  private def flux(source: Source) = Flux.concat(Mono.just(""), Mono.fromFuture(source))
  private def multi(source: Source) = Multi.createBy.concatenating.streams(Multi.createFrom.item(""), Multi.createFrom.completionStage(source))

  private def consumer(each: Runnable): io.reactivex.rxjava3.functions.Consumer[String] = _ => each.run()
  private def oldConsumer(each: Runnable): io.reactivex.functions.Consumer[String] = _ => each.run()

  private val ways = List[(String, (Source, Runnable) => Any)](
    "rx3-subscribe" -> ((source, each) => observable(source).blockingSubscribe(consumer(each))),
    "rx3-forEach" -> ((source, each) => observable(source).blockingForEach(consumer(each))),
    "rx3-iterable" -> ((source, each) => observable(source).blockingIterable.forEach(_ => each.run())),
    "rx3-stream" -> ((source, each) => observable(source).blockingStream.forEach(_ => each.run())),
    "rx3-last" -> ((source, each) => observable(source).doOnNext(consumer(each)).blockingLast()),
    "rx3-await" -> ((source, each) => observable(source).doOnNext(consumer(each)).ignoreElements.blockingAwait()),
    "rx3-singleSubscribe" -> ((source, each) => observable(source).doOnNext(consumer(each)).lastOrError.blockingSubscribe()),
    "rx3-flowableSubscribe" -> ((source, each) => flowable(source).blockingSubscribe(consumer(each))),
    "rx3-boundedSubscribe" -> ((source, each) => flowable(source).blockingSubscribe(consumer(each), 4)),
    "rx3-flowableForEach" -> ((source, each) => flowable(source).blockingForEach(consumer(each))),
    "rx2-subscribe" -> ((source, each) => old(source).blockingSubscribe(oldConsumer(each))),
    "rx2-forEach" -> ((source, each) => old(source).blockingForEach(oldConsumer(each))),
    "reactor-iterable" -> ((source, each) => flux(source).toIterable.forEach(_ => each.run())),
    "reactor-stream" -> ((source, each) => flux(source).toStream.forEach(_ => each.run())),
    "reactor-last" -> ((source, each) => flux(source).doOnNext(_ => each.run()).blockLast()),
    "mutiny-iterable" -> ((source, each) => multi(source).subscribe.asIterable.forEach(_ => each.run())),
    "mutiny-stream" -> ((source, each) => multi(source).subscribe.asStream.forEach(_ => each.run())))

  def playAll(): Unit = for ((name, block) <- ways; isSlow <- List(false, true)) play(s"blocking-$name-$isSlow") {
    val (source, handling, ended) = (new Source, new CountDownLatch(1), new CountDownLatch(1))
    val each: Runnable = () => if (handling.getCount > 0) { handling.countDown(); if (isSlow) ended.await() }
    step(system.dispatcher.execute { () => block(source, each); heard.add() })
    handling.await()
    // An unknown past's date is rounded up to 4 ms.
    Thread.sleep(10)
    val sent = step { val note = mark(); source.complete(""); note }
    ended.countDown()
    Claims.mayBeBefore(sent, heard.next())
  }
}
