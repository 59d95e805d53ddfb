package testapp

import io.reactivex.rxjava3.core.{BackpressureStrategy, Completable, Flowable, Observable, Single}
import io.reactivex.rxjava3.schedulers.Schedulers
import io.reactivex.rxjava3.subjects.{AsyncSubject, BehaviorSubject, PublishSubject}
import io.smallrye.mutiny.{Multi, Uni}
import java.util.concurrent.{CompletableFuture, CountDownLatch, Executor}
import reactor.core.publisher.{Flux, Mono, Sinks}

/** Joins that are not followed one by one, and pipelines of the same libraries that join nothing. */
final class JoinScenes(shared: Shared) {
  import shared._

  private type Source = CompletableFuture[String]
  private val heard = new Marks(shared)

  private def markAnd(act: => Any): Note = step { val note = mark(); act; note }

  /** An unknown past's date is rounded up to 4 ms. */
  private def markLater(): Note = { Thread.sleep(10); step(mark()) }

  private def single(source: Source) = Single.fromCompletionStage(source)
  private def observable(source: Source) = Observable.fromCompletionStage(source)
  private def flowable(source: Source) = Flowable.fromCompletionStage(source)
  private def oldSingle(source: Source) = io.reactivex.Single.create[String](to => source.thenAccept(to.onSuccess(_)))
  private def uni(source: Source) = Uni.createFrom().completionStage(source)
  private def multi(source: Source) = Multi.createFrom().completionStage(source)
  private def mono(source: Source) = Mono.fromFuture(source)
  private def vertx(source: Source) = io.vertx.core.Future.fromCompletionStage(source)
  private def hear(any: Any): Unit = heard.add()

  private val joins = List[(String, (Source, Source) => Any)](
    "rx3-zip" -> ((a, b) => Single.zip[String, String, String](single(a), single(b), _ + _).subscribe(hear(_))),
    "rx3-observableZip" -> ((a, b) => Observable.zip[String, String, String](observable(a), observable(b), (x: String, y: String) => x + y).subscribe(hear(_))),
    "rx3-flowableZip" -> ((a, b) => Flowable.zip[String, String, String](flowable(a), flowable(b), (x: String, y: String) => x + y).subscribe(hear(_))),
    "rx3-combineLatest" -> ((a, b) => Observable.combineLatest[String, String, String](observable(a), observable(b), (x: String, y: String) => x + y).subscribe(hear(_))),
    "rx3-withLatestFrom" -> ((a, b) => observable(b).withLatestFrom[String, String](observable(a), (x: String, y: String) => x + y).subscribe(hear(_))),
    "rx3-mergeAll" -> ((a, b) => Completable.mergeArray(single(a).ignoreElement, single(b).ignoreElement).subscribe(() => heard.add())),
    "rx3-mergeTwo" -> ((a, b) => flowable(a).mergeWith(flowable(b)).buffer(2).subscribe(hear(_))),
    "rx3-hop" -> ((a, b) => Single.zip[String, String, String](single(a), single(b), _ + _).observeOn(Schedulers.io).subscribe(hear(_))),
    "rx2-zip" -> ((a, b) => io.reactivex.Single.zip[String, String, String](oldSingle(a), oldSingle(b), _ + _).subscribe((s: String) => hear(s))),
    "rx2-merge" -> ((a, b) => oldSingle(a).mergeWith(oldSingle(b)).toList.subscribe((s: java.util.List[String]) => hear(s))),
    "reactor-combineLatest" -> ((a, b) => Flux.combineLatest[String, String, String](mono(a), mono(b), (x: String, y: String) => x + y).subscribe(hear(_))),
    "reactor-mergeSequential" -> ((a, b) => Flux.mergeSequential(mono(b), mono(a)).last.subscribe(hear(_))),
    "reactor-withLatestFrom" -> ((a, b) => mono(b).flux.withLatestFrom[String, String](mono(a), _ + _).subscribe(hear(_))),
    "reactor-mergeTwo" -> ((a, b) => Flux.merge(mono(a), mono(b), Mono.never[String]).buffer(2).subscribe(hear(_))),
    "mutiny-combine" -> ((a, b) => Uni.combine.all.unis(uni(a), uni(b)).asTuple.subscribe.`with`(hear(_))),
    "mutiny-join" -> ((a, b) => Uni.join.all(uni(a), uni(b)).andFailFast.subscribe.`with`(hear(_))),
    "mutiny-merge" -> ((a, b) => Multi.createBy.merging.streams(multi(a), multi(b)).collect.asList.subscribe.`with`(hear(_))),
    "vertx-all" -> ((a, b) => io.vertx.core.Future.all(vertx(a), vertx(b)).onSuccess(hear(_))))

  private val waits = List[(String, Source => Any)](
    "rx3-blockingGet" -> (single(_).blockingGet()),
    "rx3-blockingAwait" -> (single(_).ignoreElement.blockingAwait()),
    "rx3-blockingSubscribe" -> (observable(_).blockingSubscribe()),
    "rx3-blockingIterable" -> (flowable(_).blockingIterable.iterator.next()),
    "reactor-toIterable" -> (mono(_).flux.toIterable.iterator.next()),
    "mutiny-await" -> (uni(_).await.indefinitely()))

  private val pool: Executor = system.dispatcher
  private val pipelines = List[(String, Source => Any)](
    "rx3" -> (single(_).map[String](_ + "").subscribe(hear(_))),
    "rx3-flatMap" -> (flowable(_).flatMap[String](Flowable.just(_: String)).toList.subscribe((s: java.util.List[String]) => hear(s))),
    "rx3-hop" -> (single(_).doOnSuccess(_ => mark()).observeOn(Schedulers.newThread).doOnSuccess(_ => mark()).observeOn(Schedulers.computation).subscribe(hear(_))),
    "rx2" -> (oldSingle(_).map[String](_ + "").subscribe((s: String) => hear(s))),
    "reactor" -> (mono(_).flatMap[String](Mono.just(_: String)).subscribe(hear(_))),
    "reactor-hop" -> (mono(_).doOnNext(_ => mark()).publishOn(reactor.core.scheduler.Schedulers.parallel).subscribe(hear(_))),
    "mutiny" -> (uni(_).map[String](_ + "").emitOn(pool).subscribe.`with`(hear(_))),
    "vertx" -> (vertx(_).compose[String]((s: String) => io.vertx.core.Future.succeededFuture(s)).onSuccess(hear(_))))

  def playAll(): Unit = {
    for ((name, join) <- joins) play(s"joins-$name") {
      val (one, other) = (new Source, new Source)
      step(join(one, other))
      val first = markAnd(one.complete(""))
      val between = markLater()
      val last = markAnd(other.complete(""))
      val after = heard.next()
      Claims.mayBeBefore(first, after)
      Claims.cannotBeBefore(between, after)
      Claims.before(last, after)
    }
    for ((name, waitFor) <- waits) play(s"joins-$name") {
      val result = new Source
      step(pool.execute { () => waitFor(result); heard.add() })
      while (result.getNumberOfDependents == 0) Thread.sleep(1)
      Claims.mayBeBefore(markAnd(result.complete("")), heard.next())
    }
    for ((name, pipe) <- pipelines) play(s"joins-plain-$name") {
      val source = new Source
      markAnd(pipe(source))
      val (completion, after) = (markAnd(source.complete("")), heard.next())
      Claims.before(completion, after)
      Claims.hasKnownPast(after, true)
    }
    play("joins-plain-interval") {
      step(Flux.interval(java.time.Duration.ofMillis(5)).take(3).subscribe(hear(_)))
      for (_ <- 1 to 3) Claims.hasKnownPast(heard.next(), true)
    }
    play("joins-cached") {
      val result = step(AsyncSubject.create[String]())
      val completion = markAnd { result.onNext(""); result.onComplete() }
      step(result.subscribe(hear(_)))
      Claims.mayBeBefore(completion, heard.next())
    }
    val gates = List[(String, (Source, Source) => Any)](
      "rx3" -> ((gate, source) => observable(source).skipUntil(observable(gate)).subscribe(hear(_))),
      "reactor" -> ((gate, source) => mono(source).flux.skipUntilOther(mono(gate)).subscribe(hear(_))))
    for ((name, gated) <- gates) play(s"joins-gate-$name") {
      val (gate, source) = (new Source, new Source)
      step(gated(gate, source))
      val opened = markAnd(gate.complete(""))
      step(source.complete(""))
      Claims.mayBeBefore(opened, heard.next())
    }
    play("joins-mutiny-cache") {
      val source = new Source
      val completion = step {
        val kept = uni(source).toMulti.cache
        kept.subscribe.`with`((_: String) => ())
        val completion = withNoPast(markAnd(source.complete("")))
        kept.subscribe.`with`(hear(_: String))
        completion
      }
      Claims.mayBeBefore(completion, heard.next())
    }
    val replays = List[(String, () => (() => Any, () => Any))](
      "rx3" -> { () => val it = BehaviorSubject.create[String](); (() => it.onNext(""), () => it.subscribe((_: String) => ())) },
      "reactor" -> { () => val it = Sinks.many.replay.latest[String](); (() => it.tryEmitNext(""), () => it.asFlux.subscribe((_: String) => ())) })
    for ((name, make) <- replays) play(s"joins-replayed-$name") {
      val (give, subscribe) = step(make())
      Claims.mayBeBefore(markAnd(give()), step { subscribe(); mark() })
    }
    play("joins-drainedByAnother") {
      val (elements, busy) = (step(PublishSubject.create[String]()), new CountDownLatch(1))
      step(elements.toFlowable(BackpressureStrategy.BUFFER).observeOn(Schedulers.io).subscribe { _ => busy.await(); heard.add() })
      val emissions = List.fill(2)(markAnd(elements.onNext("")))
      busy.countDown()
      emissions.foreach(Claims.mayBeBefore(_, heard.next()))
    }
    play("joins-plain-sharedSinks") {
      val (subject, sink) = step((PublishSubject.create[String]().toSerialized, Sinks.many().unicast().onBackpressureBuffer[String]()))
      for (_ <- 1 to 3) Claims.hasKnownPast(step { mark(); subject.onNext(""); sink.tryEmitNext(""); mark() }, true)
    }
    play("joins-plain-mergeToItsEnd") {
      val sources = List.fill(3)(new Source)
      step(Flux.merge(sources.map(mono): _*).collectList.subscribe(hear(_)))
      sources.foreach(source => markAnd(source.complete("")))
      Claims.hasKnownPast(heard.next(), true)
    }
  }
}
