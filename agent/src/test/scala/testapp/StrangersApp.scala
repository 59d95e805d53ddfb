package testapp

import cats.effect.IO
import cats.effect.unsafe.implicits.global
import com.google.common.util.concurrent.{Futures, MoreExecutors}
import io.netty.util.concurrent.{DefaultEventExecutor, DefaultEventExecutorGroup}
import io.reactivex.rxjava3.core.{Completable, Observable}
import io.reactivex.rxjava3.schedulers.{Schedulers => Rx}
import io.smallrye.mutiny.Uni
import java.time.Duration.ofMillis
import java.util.concurrent.TimeUnit.MILLISECONDS
import java.util.concurrent.{Callable, CompletableFuture, Executor, Executors, LinkedBlockingQueue}
import kotlinx.coroutines.ExecutorsKt
import org.apache.pekko.actor.ActorSystem
import org.apache.pekko.actor.typed.scaladsl.adapter._
import org.apache.pekko.persistence.typed.PersistenceId
import org.apache.pekko.persistence.typed.scaladsl.{Effect, EventSourcedBehavior}
import reactor.core.publisher.{Flux, Mono}
import reactor.core.scheduler.Schedulers
import scala.concurrent.duration.DurationInt
import scala.concurrent.{Await, ExecutionContext, Future}
import scala.sys.process.{Process, ProcessLogger}
import scala.util.Random
import testlibrary.web.Filters
import testlibrary.{Dispatchers, OwnPool, Workers}
import zio.{Runtime, Unsafe, ZIO}

/** Flows that share nothing but a library. Each sends a note, goes through some hops, and sends another. */
object StrangersApp {
  private val Flows = 6

  /** @param isFollowed whether a flow's past must still be known after it */
  private final case class Hop(name: String, isFollowed: Boolean = true)(val run: Runnable => Any)

  private def zio(name: String, pause: => ZIO[Any, Any, Any]) =
    Hop(s"zio-$name")(work => Unsafe.unsafe(implicit unsafe => Runtime.default.unsafe.fork(pause.flatMap(_ => ZIO.succeed(work.run())))))
  private def cats(name: String, pause: => IO[Any]) = Hop(s"cats-$name")(work => pause.flatMap(_ => IO(work.run())).unsafeRunAndForget())
  private def reactor(name: String, pause: => Flux[_]) = Hop(s"reactor-$name")(work => pause.subscribe(_ => work.run()))
  private def rx(name: String, pause: => Completable) = Hop(s"rx3-$name")(work => pause.subscribe(() => work.run()))
  private lazy val guavas = MoreExecutors.listeningDecorator(Executors.newScheduledThreadPool(2))
  private var ownPool, ownLoop: OwnPool = _
  private lazy val nettys = new DefaultEventExecutorGroup(2)

  /** No library is used before its first flow, so that flow's code runs the static initialisers. */
  private def hops(system: ActorSystem) = Vector(
    zio("yield", ZIO.yieldNow),
    zio("sleep", ZIO.sleep(ofMillis(1))),
    zio("timeout", ZIO.never.timeout(ofMillis(1))),
    zio("blocking", ZIO.attemptBlocking(())),
    Hop("zio-executor")(Runtime.defaultExecutor.asJava.execute(_)),
    Hop("cats-compute")(global.compute.execute(_)),
    Hop("cats-scheduler")(global.scheduler.sleep(scala.concurrent.duration.FiniteDuration(5, "ms"), _)),
    cats("cede", IO.cede),
    cats("sleep", IO.sleep(1.milli)),
    cats("timeout", IO.never[Unit].timeoutTo(1.milli, IO.unit)),
    cats("blocking", IO.blocking(())),
    reactor("delay", Mono.delay(ofMillis(1)).flux),
    reactor("interval", Flux.interval(ofMillis(1)).take(1)),
    reactor("parallel", Flux.just(1).hide.publishOn(Schedulers.parallel)),
    reactor("elastic", Flux.just(1).hide.subscribeOn(Schedulers.boundedElastic)),
    rx("timer", Completable.timer(1, MILLISECONDS)),
    rx("io", Completable.complete.subscribeOn(Rx.io)),
    rx("computation", Observable.just(1).observeOn(Rx.computation).ignoreElements),
    rx("delay", Observable.empty[Int].delay(1, MILLISECONDS).ignoreElements),
    Hop("rx2-timer")(work => io.reactivex.Completable.timer(1, MILLISECONDS).subscribe((() => work.run()): io.reactivex.functions.Action)),
    Hop("mutiny-delay")(work => Uni.createFrom.item("").onItem.delayIt.by(ofMillis(1)).subscribe.`with`(_ => work.run())),
    Hop("guava")(work => Futures.immediateFuture("").addListener(work, guavas)),
    Hop("jdk-timeout")(new CompletableFuture[String]().completeOnTimeout("", 1, MILLISECONDS).thenRun(_)),
    Hop("jdk-delayed")(CompletableFuture.delayedExecutor(1, MILLISECONDS).execute(_)),
    Hop("scala")(work => Future(work.run())(ExecutionContext.global)),
    Hop("scheduler")(system.scheduler.scheduleOnce(1.milli, _)(system.dispatcher)),
    Hop("unlisted-pool")(Dispatchers.onPool),
    Hop("unlisted-twoTasks")(Dispatchers.byTwoTasks),
    Hop("unlisted-clock", isFollowed = false)(Dispatchers.onClock),
    Hop("unlisted-timer", isFollowed = false)(Dispatchers.onTimer),
    Hop("unlisted-inTurn", isFollowed = false)(Dispatchers.inTurn),
    Hop("unlisted-call", isFollowed = false)(Dispatchers.call),
    Hop("unlisted-ownPool")(ownPool.execute(_)),
    Hop("unlisted-ownLoop", isFollowed = false)(ownLoop.execute(_)),
    Hop("netty-execute", isFollowed = false)(nettys.execute(_)),
    Hop("netty-call", isFollowed = false)(work => nettys.submit((() => work.run()): Callable[Unit])),
    Hop("netty-schedule", isFollowed = false)(nettys.schedule(_, 1, MILLISECONDS)),
    Hop("coroutines-executor", isFollowed = false)(ExecutorsKt.asExecutor(kotlinx.coroutines.Dispatchers.getIO).execute(_)),
    Hop("journal") { work =>
      val id = PersistenceId.ofUniqueId(Scene.newId("account"))
      val account = EventSourcedBehavior[String, String, String](id, "", (_, event) => Effect.persist(event).thenRun(_ => work.run()), (state, _) => state)
      system.spawnAnonymous(account.withJournalPluginId("pinned-journal")) ! "book"
    },
    Hop("affinity")(system.dispatchers.lookup("affinity").execute(_)),
    Hop("process")(work => Process("echo line").run(ProcessLogger(_ => work.run()))))

  def main(arguments: Array[String]): Unit = Scene.main { () =>
    val shared = new Shared(ActorSystem("strangers", Scene.config("pinned-journal.class = testapp.PinnedJournal")))
    ownPool = shared.withNoPast(new OwnPool(2))
    ownLoop = shared.withNoPast(new OwnPool(1))
    val all = hops(shared.system)
    val random = new Random(1)
    val routes = all.map(List(_)) ++ List.fill(Integer.getInteger("programs.drawn").intValue)(List.fill(2 + random.nextInt(2))(all(random.nextInt(all.size))))
    for (route <- routes; overlap <- List(false, true)) shared.play(route.map(_.name).mkString("+")) {
      val begun = List.fill(Flows) {
        val notes = new LinkedBlockingQueue[Note]
        val work = route.foldRight[Runnable](() => notes.add(shared.mark()))((hop, rest) => () => hop.run(rest))
        shared.system.actorOf(Doer.props { (_, _) => notes.add(shared.mark()); work.run() }) ! Note.root("go")
        while (!overlap && notes.size < 2) Thread.sleep(1)
        notes
      }
      val flows = begun.map(notes => (shared.take(notes), shared.take(notes)))
      for ((first, last) <- flows) {
        if (route.forall(_.isFollowed)) {
          Claims.before(first, last)
          Claims.hasKnownPast(last, true)
        } else Claims.mayBeBefore(first, last)
        for ((strangers, _) <- flows if strangers != first) Claims.notBefore(strangers, last)
      }
    }
    keepsItsOwnOrder(shared)
    new OneThreadScenes(shared).playOn(
      "guavasSequence" -> (() => MoreExecutors.newSequentialExecutor(Executors.newCachedThreadPool())),
      "netty" -> (() => new DefaultEventExecutor))
    followsGivers(shared)
    servesRequests(shared)
    keepsItsOwnBooks(shared)
  }

  /** The application's tasks on pools that have loops of their own. */
  private def followsGivers(shared: Shared): Unit = {
    val heard = new Marks(shared)
    def own(threads: Int) = () => shared.withNoPast(new OwnPool(threads))
    val loops = List[(String, () => Executor)]("unlisted" -> own(1), "netty" -> (() => new DefaultEventExecutor))
    val pools = List[(String, () => Executor)]("unlisted-pool" -> own(2), "netty-group" -> (() => new DefaultEventExecutorGroup(2)))
    for ((name, make) <- loops ++ pools) {
      shared.play(s"$name-causedByItsGiver") {
        val pool = make()
        Claims.causes(shared.request(pool.execute(() => heard.add())), heard.next())
      }
      for (byRoot <- List(false, true)) shared.play(s"$name-wrappedAndAwaited-$byRoot") {
        val timed = new Workers.Timed(make())
        for (_ <- 1 to 4) {
          val future = if (byRoot) shared.withNoPast(timed.submit(() => heard.add())) else shared.step(timed.submit(() => heard.add()))
          Claims.before(heard.next(), shared.step { future.get(); shared.mark() })
        }
      }
      for ((way, call) <- List[(String, Runnable => Unit)]("itself" -> (_.run()), "byALibrary" -> (Workers.wrap(_).run()))) shared.play(s"$name-runAgain-$way") {
        val (pool, task) = (make(), (() => heard.add()): Runnable)
        val gave = shared.step { val note = shared.mark(); pool.execute(task); note }
        heard.next()
        val (before, again) = (shared.withNoPast { val note = shared.mark(); call(task); note }, heard.next())
        Claims.before(before, again)
        Claims.notBefore(gave, again)
      }
      shared.play(s"$name-oneTaskOfTwoGivers") {
        val (pool, task) = (make(), (() => heard.add()): Runnable)
        val runs = List.fill(2)((shared.step { val note = shared.mark(); pool.execute(task); note }, heard.next()))
        runs.foreach { case (gave, ran) => Claims.before(gave, ran) }
        if (name != "netty") Claims.notBefore(runs.head._1, runs.last._2)
      }
    }
    for ((name, make) <- loops) {
      def give(loop: Executor) = loop.execute(() => heard.add())
      shared.play(s"$name-tasksOfOneGiver") {
        val loop = make()
        shared.step { give(loop); give(loop) }
        Claims.precedes(heard.next(), heard.next())
      }
      shared.play(s"$name-oneTaskOfTwoAtOnce") {
        val (loop, gate, task) = (make(), new java.util.concurrent.Semaphore(0), (() => heard.add()): Runnable)
        shared.withNoPast { loop.execute(() => gate.acquire()); true }
        val gave = List.fill(2)(shared.step { val note = shared.mark(); loop.execute(task); note })
        gate.release()
        val ran = List.fill(2)(heard.next())
        gave.lazyZip(ran).foreach(Claims.mayBeBefore(_, _))
        Claims.notBefore(gave.last, ran.head)
      }
      shared.play(s"$name-tasksOfRoots") {
        val loop = make()
        for (_ <- 1 to 2) shared.withNoPast { give(loop); true }
        Claims.precedes(heard.next(), heard.next())
      }
      shared.play(s"$name-rootsAndActors") {
        val loop = make()
        val before = shared.withNoPast { give(loop); heard.next() }
        val gave = shared.step { val note = shared.mark(); give(loop); note }
        val (actors, after) = (heard.next(), shared.withNoPast { give(loop); heard.next() })
        Claims.mayBeBefore(before, actors)
        Claims.mayBeBefore(actors, after)
        if (name == "netty") Claims.precedes(gave, after) else Claims.notBefore(gave, after)
      }
    }
    shared.play("netty-listener") {
      val group = new DefaultEventExecutorGroup(2)
      for (isLate <- List(false, false, false, true, true)) {
        val gate = new java.util.concurrent.Semaphore(0)
        val future = shared.step(group.submit((() => { gate.acquire(); heard.add() }): Runnable))
        if (isLate) { gate.release(); while (!Scene.isDone(future)) Thread.sleep(1) }
        shared.withNoPast(future.asInstanceOf[io.netty.util.concurrent.Future[Any]].addListener((_: io.netty.util.concurrent.Future[Any]) => heard.add()))
        gate.release()
        if (isLate) Claims.mayBeBefore(heard.next(), heard.next()) else Claims.before(heard.next(), heard.next())
      }
    }
    shared.play("netty-loopOfAGroup") {
      val loop = new DefaultEventExecutorGroup(1).next()
      val runs = List.fill(2)((shared.step { val note = shared.mark(); loop.execute(() => heard.add()); note }, heard.next()))
      Claims.mayBeBefore(runs.head._2, runs.last._2)
      Claims.notBefore(runs.head._1, runs.last._2)
    }
    shared.play("netty-periodic") {
      val runs = new java.util.concurrent.atomic.AtomicInteger
      val gave = shared.step { val note = shared.mark(); nettys.scheduleAtFixedRate(() => if (runs.incrementAndGet() <= 2) heard.add(), 0, 5, MILLISECONDS); note }
      val first = heard.next()
      Claims.before(gave, first)
      Claims.precedes(first, heard.next())
    }
  }

  /** The requests on a library's own pool come from outside. */
  private def servesRequests(shared: Shared): Unit = for (threads <- List(1, 2)) shared.play(s"unlisted-ownPool-$threads") {
    val (started, pool, heard) = (shared.mark(), new OwnPool(threads), new Marks(shared))
    val handler: Runnable = () => { Await.result(Future(shared.mark())(ExecutionContext.global), shared.patience); heard.add() }
    val requests = List.fill(Flows) { pool.execute(Filters.request(java.util.List.of(handler, handler))); (heard.next(), heard.next()) }
    val afterAll = shared.step { pool.close(); shared.mark() }
    for (((first, last), at) <- requests.zipWithIndex) {
      Claims.before(started, first)
      Claims.before(first, last)
      Claims.before(last, afterAll)
      for ((_, earlier) <- requests.take(at)) {
        Claims.notBefore(earlier, first)
        if (threads == 1) Claims.mayBeBefore(earlier, first)
      }
      if (threads > 1) Claims.hasKnownPast(last, true)
    }
  }

  /** A library's callback runs at once on a future that is complete. Only one that may tell the application orders its caller. */
  private def keepsItsOwnBooks(shared: Shared): Unit = shared.play("librarysCallback") {
    val call = new CompletableFuture[String]
    val answered = shared.step { val note = shared.mark(); call.complete(""); note }
    Claims.notBefore(answered, shared.step { io.aeron.mock.OpenCalls.count(call); shared.mark() })
    Claims.before(answered, shared.step { Filters.adapt(call).get(); shared.mark() })
  }

  /** What a library does promise stays ordered: the tasks of one worker, and of a scheduler that has one thread. */
  private def keepsItsOwnOrder(shared: Shared): Unit = {
    val (reactors, rxs) = (Schedulers.parallel.createWorker(), Rx.computation.createWorker())
    val (newThread, loop) = (Rx.newThread.createWorker(), shared.withNoPast(new OwnPool(1)))
    val (parallel, elastic) = (Schedulers.newParallel("one", 1), Schedulers.newBoundedElastic(1, 9, "one"))
    val (mixed, delays) = (Rx.computation.createWorker(), Iterator(false, true))
    val nettysLoop = new DefaultEventExecutor
    val serial = List(
      Hop("reactor-worker")(reactors.schedule(_)),
      Hop("reactor-single")(Schedulers.single.schedule(_)),
      Hop("reactor-parallelOfOne")(parallel.schedule(_)),
      Hop("reactor-elasticOfOne")(elastic.schedule(_)),
      Hop("rx3-worker")(rxs.schedule(_)),
      Hop("rx3-workerWithDelays")(work => if (delays.next()) mixed.schedule(work, 1, MILLISECONDS) else mixed.schedule(work)),
      Hop("rx3-newThread")(newThread.schedule(_)),
      Hop("rx3-single")(Rx.single.scheduleDirect(_)),
      Hop("netty-loop")(nettysLoop.execute),
      Hop("unlisted-eventLoop", isFollowed = false)(loop.execute),
      Hop("unlisted-serial", isFollowed = false)(Dispatchers.onClock))
    for (hop <- serial) shared.play(hop.name) {
      val heard = new Marks(shared)
      val notes = List.fill(2) { shared.step(hop.run(() => heard.add())); heard.next() }
      if (hop.isFollowed) Claims.precedes(notes.head, notes.last) else Claims.mayBeBefore(notes.head, notes.last)
    }
  }
}
