package testapp

import java.util.concurrent.{CompletableFuture, Semaphore}
import reactor.core.publisher.{Flux, Mono, Sinks}

/** Reactor's operators that wait for two sources. */
final class ReactorScenes(shared: Shared) {
  import shared._

  private val heard = new Marks(shared)

  private def markAnd(act: => Any): Note = step { val note = mark(); act; note }

  private val joins = List[(String, (Mono[String], Mono[String]) => Mono[_])](
    "monoZip" -> (Mono.zip(_, _)),
    "zipDelayError" -> (Mono.zipDelayError(_, _)),
    "when" -> (Mono.when(_, _)),
    "fluxZip" -> (Flux.zip(_, _).next()),
    "zipWithScalar" -> (Flux.zip(_, _, Mono.just("")).next()),
    "merge" -> (Flux.merge(_, _).collectList()))

  def playAll(): Unit = {
    for ((name, join) <- joins) play(s"reactor-$name") {
      val (one, other) = (new CompletableFuture[String], new CompletableFuture[String])
      step(join(Mono.fromFuture(one), Mono.fromFuture(other)).doOnSuccess(_ => heard.add()).subscribe())
      val (completions, after) = (List(one, other).map(future => markAnd(future.complete(""))), heard.next())
      completions.foreach(Claims.before(_, after))
    }
    play("reactor-eachTuple") {
      val sinks = List.fill(2)(Sinks.many().multicast().directBestEffort[String]())
      step(Flux.zip(sinks.head.asFlux, sinks.last.asFlux).subscribe(_ => heard.add()))
      val early = List.fill(2)(markAnd(sinks.head.tryEmitNext("")))
      val tuples = List.fill(2) { step(sinks.last.tryEmitNext("")); heard.next() }
      early.zip(tuples).foreach { case (element, tuple) => Claims.before(element, tuple) }
      Claims.notBefore(early.last, tuples.head)
    }
    play("reactor-endOfZip") {
      val (work, ticks) = (Sinks.many().multicast().directBestEffort[String](), Sinks.many().multicast().directBestEffort[String]())
      step { Flux.zip(work.asFlux, ticks.asFlux).doOnComplete(() => heard.add()).subscribe(); work.tryEmitNext("") }
      val ended = markAnd(work.tryEmitComplete())
      step(ticks.tryEmitNext(""))
      Claims.before(ended, heard.next())
    }
    play("reactor-failureOfZip") {
      val (sources, busy) = (List.fill(2)(Sinks.many().multicast().directBestEffort[String]()), new Semaphore(0))
      val (work, ticks, failed) = (sources.head, sources.last, new Semaphore(0))
      step { Flux.zip(work.asFlux, ticks.asFlux).subscribe(_ => { busy.release(); failed.acquire() }, _ => heard.add()); work.tryEmitNext("") }
      step(system.dispatcher.execute(() => ticks.tryEmitNext("")))
      busy.acquire()
      val failure = markAnd(work.tryEmitError(new IllegalStateException))
      failed.release()
      Claims.before(failure, heard.next())
    }
    val waits = List[(String, Mono[String] => Any)](
      "block" -> (_.block()), "blockOptional" -> (_.blockOptional()), "blockFirst" -> (_.flux.blockFirst()), "blockLast" -> (_.flux.blockLast()))
    for ((name, waitFor) <- waits) play(s"reactor-$name") {
      val result = new CompletableFuture[String]
      step(system.dispatcher.execute { () => waitFor(Mono.fromFuture(result)); heard.add() })
      while (result.getNumberOfDependents == 0) Thread.sleep(1)
      Claims.before(markAnd(result.complete("")), heard.next())
    }
  }
}
