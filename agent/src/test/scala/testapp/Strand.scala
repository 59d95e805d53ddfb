package testapp

import java.lang.reflect.Method
import java.time.Duration
import java.util.concurrent.{Callable, CompletableFuture, CompletionException, CompletionStage, ExecutionException, Executor}
import java.util.concurrent.TimeUnit.MILLISECONDS
import java.util.concurrent.locks.LockSupport
import org.apache.pekko.actor.{ActorRef, ActorSelection, Props}
import org.apache.pekko.actor.typed.scaladsl.Behaviors
import org.apache.pekko.actor.typed.scaladsl.adapter._
import org.apache.pekko.pattern.Patterns
import scala.concurrent.{Await, ExecutionContext, Future, Promise}
import scala.concurrent.duration._
import scala.jdk.FutureConverters._
import scala.util.{Random, Success, Try}

/**
 * A step, a continuation or a thread of a random program. It makes random moves, and keeps its own past as it goes.
 *
 * @param known the futures in its scope. All were made before it was set up, so no wait for one is circular
 * @param mayBlock whether it has a thread to itself
 * @param isThread whether it is a bare thread, or the task of a giver with no past. None if the program cannot tell
 */
final class Strand(program: Program, name: String, private var past: Past, seed: Long, private var known: Vector[Pending], depth: Int, mayBlock: Boolean,
    isThread: Option[Boolean]) {
  import Strand._
  import program.world
  import world.system

  private val random = new Random(new java.util.SplittableRandom(seed).nextLong())

  /** Chooses among the JDK's public ways. Their number depends on the JDK, which must not change the other moves. */
  private val wayChooser = new Random(new java.util.SplittableRandom(~seed).nextLong())

  /** A strand that has been set up, and has yet to run. */
  private final class Later(mayBlock: Boolean, isTask: Boolean = false, seeds: Random = random) {
    private val willBeThread =
      if (!isTask || past.before.must.nonEmpty || isThread.contains(false)) Some(false) else isThread.filter(_ => past.before.may.isEmpty)
    private val (setUp, scope, itsSeed) = (past, known, seeds.nextLong())
    val name: String = program.name("s")
    @volatile var ending: Option[Ending] = None
    private val done = program.expect(())

    def apply[T](received: => Past)(body: Strand => T): T = inStep(setUp ++ received)(body)

    def inStep[T](begins: => Past)(body: Strand => T): T = {
      val run = program.expect {
        val strand = new Strand(program, name, begins, itsSeed, scope, depth + 1, mayBlock, willBeThread)
        try strand.running(body(strand))
        finally Running.get.foreach(_.goOnAfter(strand.past, setUpBy = Strand.this))
      }
      try run()
      finally done()
    }

    /** Runs it as a callback or a task, with a new value. */
    def value(received: => Past, fails: Boolean = false): AnyRef = apply(received) { strand =>
      strand.play()
      val result = if (fails) new Planned else new Object
      ending = Some(Ending(strand.past, result))
      if (fails) throw result.asInstanceOf[Planned] else result
    }

    @volatile private var returned: Option[(Past, Pending)] = None

    /** Runs it as a callback that returns a future, which may be a new one or a shared one. */
    def future(received: => Past)(convert: (Strand, Pending) => Pending): AnyRef = apply(received) { strand =>
      strand.play()
      val inner = convert(strand, strand.valued())
      returned = Some(strand.past -> inner)
      inner.real
    }

    def composed(): Option[Ending] = for ((own, inner) <- returned; end <- inner.ending()) yield end.copy(past = own ++ end.past)
  }

  /** Runs code of this strand's, inside which a callback may run. */
  def running[T](code: => T): T = as(Some(this))(code)

  /** Whether it is handing a promise an incomplete future. If that ends just then, the promise's callbacks may run inside one of its own. */
  private var isRelaying = false

  /** A thread follows only the callbacks that it has set up, and nobody the tasks that they help a pool with. */
  private def goOnAfter(callback: Past, setUpBy: Strand): Unit = {
    val follows = if (isHelping) Some(false) else if (setUpBy eq this) Some(true) else isThread.map(!_).filter(_ || !isRelaying)
    past ++= follows.fold(callback.optional)(if (_) callback else Past.none).withoutCauses
  }

  private def leaves: List[(String, () => Unit)] = List(
    "mark" -> (() => mark()),
    "read" -> (() => read()),
    "read" -> (() => read()),
    "pause" -> (() => LockSupport.parkNanos(random.nextInt(500000).toLong)),
    "ask" -> (() => ask()))

  private def branches: List[(String, () => Unit)] = List(
    "task" -> (() => task()),
    "thread" -> (() => thread()),
    "timer" -> (() => timer()),
    "periodic" -> (() => periodic()),
    "promise" -> (() => promise()),
    "tell" -> (() => tell(pick(program.workers), held = false, None)),
    "stash" -> (() => stash()),
    "overflow" -> (() => overflow()),
    "pipe" -> (() => pipe()),
    "crash" -> (() => crash()),
    "gone" -> (() => gone()),
    "scalaCallback" -> (() => scalaCallback()),
    "scalaCompose" -> (() => scalaCompose()),
    "scalaAll" -> (() => scalaAll()),
    "scalaRace" -> (() => scalaRace()),
    "scalaRelay" -> (() => scalaRelay()),
    "javaCallback" -> (() => javaCallback()),
    "javaCompose" -> (() => javaCompose()),
    "javaAll" -> (() => javaAll()),
    "javaRace" -> (() => javaRace()),
    "javaRelay" -> (() => javaRelay()),
    "loop" -> (() => if (depth == 0) loop()))

  /** Many strands make no move at all, since the agent records those differently. */
  def play(moves: Int = random.nextInt(4)): Unit = {
    for (_ <- 1 to moves) {
      choose((if (depth < DepthMax) leaves ++ branches else leaves): _*)
      if (random.nextInt(3) == 0) mark()
    }
    if (depth == 0) known.foreach(observe)
    if (depth < DepthMax && moves > 0 && !world.without("anyWay")) giveInAnyWay()
  }

  private def choose[T](ways: (String, () => T)*): T = {
    val (way, take) = pick(ways.filterNot(way => world.without(way._1)))
    say(way)
    take()
  }

  private def pick[T](all: Seq[T]): T = all(random.nextInt(all.size))

  private def anyWay(ways: Vector[Method]): Method = {
    val way = ways(wayChooser.nextInt(ways.size))
    say(way.toString)
    way
  }

  private def say(what: String): Unit = program.list(s"$name: $what")

  // Sends

  /** A note that is about to be sent, and the past of its receive. */
  private def note(attachment: AnyRef): (Note, Past) = {
    val id = program.claim(past)
    say(s"sends $id")
    past = past.copy(before = past.before + id)
    (new Note(id, "", java.util.List.of(), "", attachment), past.copy(causes = past.causes + id))
  }

  private def mark(): Unit = world.sink ! note("")._1

  /** A note that has a worker take a step, and a job that stands for the step. */
  private def order(worker: Worker, held: Boolean, releases: Option[Job])(body: (Strand, ActorRef) => Unit): (Note, Job) = {
    val step = new Later(mayBlock = false)
    say(s"${worker.name} will run ${step.name}")
    var sent = Past.none
    val job = new Job(held, releases, sender =>
      step.inStep(worker.past.withoutCauses ++ sent) { strand => body(strand, sender); worker.past = strand.past },
      program.hesitation(held))
    val (message, itsPast) = note(job)
    program.claimSteps(message, 1)
    sent = itsPast
    (message, job)
  }

  private def tell(worker: Worker, held: Boolean, releases: Option[Job]): Job = {
    val (message, job) = order(worker, held, releases)((strand, _) => strand.play())
    worker.ref ! message
    job
  }

  private def stash(): Unit = {
    val worker = pick(program.workers)
    val job = tell(worker, held = true, None)
    val release = new Later(mayBlock = false, isTask = true)
    say(s"${release.name} will release it")
    world.cached.execute(() => release(Past.none)(_.tell(worker, held = false, Some(job))))
  }

  /** Sends a new actor one note more than its stash holds. Its handler takes a step for only the first or the last. */
  private def overflow(): Unit = {
    val (full, step) = (new FullStash(system, program.actorName()), new Later(mayBlock = false))
    val byHandler = random.nextInt(8) == 0
    val actor = program.keep(if (byHandler) full.ofHandler() else choose(full.ofFramework: _*))
    say(s"it will run ${step.name}")
    var received = Past.none
    val handled = new Job(held = false, None, _ => step.inStep(received)(_.mark()))
    val unhandled = new Job(held = false, None, _ => program.expect(sys.error("the wrong note was handled"))())
    val (first, firstSent) = note(if (byHandler) unhandled else handled)
    val (last, lastSent) = note(if (byHandler) handled else unhandled)
    // The actor comes after the last note if the framework answers it, or fails for it.
    received = if (byHandler) lastSent else firstSent ++ lastSent.withoutCauses.optional
    program.claimSteps(first, if (byHandler) 0 else 1)
    program.claimSteps(last, if (byHandler) 1 else 0)
    full.overflow(actor, first, last)
  }

  private def ask(): Pending = {
    val worker = program.workers.head
    val reply = new Cell
    val (question, _) = order(worker, held = false, None) { (strand, sender) =>
      val (answer, itsPast) = strand.note("")
      reply.ending = Some(Ending(itsPast, answer))
      as(None)(sender ! answer)
    }
    val real = choose[AnyRef](
      "scalaAsk" -> (() => Patterns.ask(worker.ref, question, Patience.toMillis)),
      "javaAsk" -> (() => Patterns.ask(worker.ref, question, Duration.ofMillis(Patience.toMillis)).toCompletableFuture))
    made(real, "the reply")(reply.ending)
  }

  private def pipe(): Unit = {
    val source = recent(_.result != Result.Null)
    val step = new Later(mayBlock = false)
    val setUp = past
    say(s"$source to ${step.name}")
    val target = program.actor(_ => step.inStep(setUp.withoutCauses ++ setUp.optional ++ source.past)(_.mark()))
    source.real match {
      case future: Future[_] => Patterns.pipe(future, system.dispatcher).to(target)
      case _                 => Patterns.pipe(stage(source), system.dispatcher).to(target)
    }
  }

  /** Has a new actor take a step that ends in a fatal error. The failure's past is claimed under the actor's name. */
  private def crash(): Unit = {
    val step = new Later(mayBlock = false)
    val (message, sent) = note("")
    val (id, thrown) = (program.actorName(), program.expect(()))
    say(s"$id will run ${step.name} and fail")
    def run(): Nothing = {
      step.inStep(sent) { strand => strand.play(); program.claim(strand.past, id) }
      FailuresApp.fatal(whenUncaught = thrown)
    }
    program.keep(choose(
      "classicCrash" -> (() => system.actorOf(Props(new Runner(_ => run())), id)),
      "typedCrash" -> (() => system.spawn(Behaviors.receiveMessage[Note](_ => run()), id).toClassic))) ! message
  }

  /** Has a new actor take a step and stop. Another strand then finds it gone. */
  private def gone(): Unit = {
    val (step, finder) = (new Later(mayBlock = false), new Later(mayBlock = true, isTask = true))
    say(s"${finder.name} will find the actor gone that runs ${step.name}")
    val (message, sent) = note("")
    val end = new Cell
    val actor = system.spawn(Behaviors.receiveMessage[Note] { _ =>
      step.inStep(sent) { strand => strand.play(); end.ending = Some(Ending(strand.past, message)) }
      Behaviors.stopped
    }, program.actorName()).toClassic
    val task: Runnable = () => finder(Past.none) { strand =>
      AbsenceScenes.awaitEnd(system, actor)
      strand.findGone(actor, end.ending.get.past.withoutCauses)
      strand.mark()
    }
    world.cached.execute(task)
    actor ! message
  }

  private def findGone(actor: ActorRef, end: Past): Unit = {
    def reference = choose("ownReference" -> (() => actor), "fromText" -> (() => AbsenceScenes.readFromText(system, actor)))
    def selection = choose(
      "wholePath" -> (() => system.actorSelection(actor.path)),
      "relativePath" -> (() => ActorSelection(world.sink, s"../${actor.path.name}")),
      "wildcard" -> (() => system.actorSelection(actor.path.parent / actor.path.name.replace('a', '?'))))
    def refused(answer: Future[_]): Unit = {
      val ending = Some(Ending(past ++ end, answer))
      observe(new Pending(program.name("f"), answer, Result.Failure, Set(name), () => ending))
      if (random.nextBoolean()) {
        Await.ready(answer, Patience)
        past ++= end
      }
    }
    def lost(send: Note => Unit): Unit = {
      val (letter, sent) = note("")
      program.claim(sent ++ end, s"lost ${letter.id}")
      send(letter)
    }
    choose[Unit](
      "refusedAsk" -> (() => refused(Patterns.ask(reference, "question", Patience.toMillis))),
      "notResolved" -> (() => refused(selection.resolveOne(Patience))),
      "letterToReference" -> (() => lost(reference ! _)),
      "letterToSelection" -> (() => lost(selection ! _)),
      "sameName" -> { () => program.keep(system.actorOf(Props.empty, actor.path.name)); past ++= end })
  }

  // Futures in scope

  private def made(real: AnyRef, from: String, result: Result = Result.Value, makers: Set[String] = Set.empty)(ending: => Option[Ending]): Pending = {
    // Futures share their sources, so an ending that is worked out each time would take exponential time.
    val cell = new Cell
    val pending = new Pending(program.name("f"), real, result, makers + name, () => cell.orElse(ending))
    say(s"$pending = $from${if (pending.fails) ", and fails" else ""}")
    known :+= pending
    pending
  }

  /** A future that only takes its source's result. */
  private def relayed(real: AnyRef, source: Pending, from: String): Pending = {
    val setUp = past.optional
    made(real, s"$from $source", source.result, source.makers)(source.ending().map(end => end.copy(past = end.past ++ setUp)))
  }

  private def recent(fits: Pending => Boolean): Pending = {
    val fitting = known.filter(it => fits(it) && (it.real.isInstanceOf[Future[_]] || it.real.isInstanceOf[CompletionStage[_]]))
    if (fitting.isEmpty || random.nextInt(5) == 0) ask() else pick(if (random.nextBoolean()) fitting.takeRight(2) else fitting)
  }

  private def any(): Pending = recent(_ => true)
  private def sound(): Pending = recent(!_.fails)
  private def valued(): Pending = recent(_.result == Result.Value)

  private def asScala(source: Pending): Pending =
    if (source.real.isInstanceOf[Future[_]]) source else relayed(stage(source).asScala, source, "asScala")

  private def asJava(source: Pending): Pending =
    if (source.real.isInstanceOf[Future[_]]) relayed(future(source).asJava.toCompletableFuture, source, "asJava") else source

  private def future(source: Pending) = source.real.asInstanceOf[Future[AnyRef]]
  private def stage(source: Pending) = source.real.asInstanceOf[CompletableFuture[AnyRef]]

  /** Sends a note from a callback, so that the future's past is checked. */
  private def observe(source: Pending): Unit = {
    def observer(): () => Unit = {
      val callback = new Later(mayBlock = false)
      say(s"${callback.name} observes $source")
      () => callback(source.past)(_.mark())
    }
    source.real match {
      case future: Future[_]           => val run = observer(); future.onComplete(_ => run())(ExecutionContext.parasitic)
      case stage: CompletableFuture[_] => val run = observer(); stage.whenComplete((_, _) => run())
      case _                           =>
    }
  }

  // Waits

  private def read(): Unit = if (known.nonEmpty) {
    val source = pick(known)
    val first = random.nextBoolean()
    val (done, take) = source.real match {
      case task: java.util.concurrent.Future[_] if Scene.isDone(task) && !task.isInstanceOf[Future[_]] && wayChooser.nextBoolean() =>
        (true, () => PublicWays.call(task, anyWay(PublicWays.toRead(task, source.fails))))
      case future: Future[_] if mayBlock => (true, () => if (first) Await.result(future, Patience) else Await.ready(future, Patience))
      case future: Future[_]             => (Scene.isDone(future), () => future.value)
      case stage: CompletableFuture[_]   => (mayBlock || Scene.isDone(stage), () => if (first) stage.join() else stage.get())
      case task: java.util.concurrent.Future[_] => (mayBlock || Scene.isDone(task), () => task.get())
      case other =>
        val thread = other.asInstanceOf[Thread]
        (mayBlock || Scene.isDone(thread), () => thread.join())
    }
    if (done) {
      try take()
      catch { case _: Planned | _: CompletionException | _: ExecutionException if source.fails => }
      say(s"has read $source")
      val asState = source.past.withoutCauses
      past ++= (if (!source.makers(name)) asState else if (source.makers.size == 1) source.past else source.past.or(asState))
    }
  }

  // Tasks, threads and timers

  private def executor(): (Executor, Boolean) = choose[(Executor, Boolean)](
    "onCachedPool" -> (() => (world.cached, true)),
    "onOneThread" -> (() => (world.single, false)),
    "onForkJoin" -> (() => (world.forkJoin, false)),
    "onDispatcher" -> (() => (system.dispatcher, false)))

  private def context(): (ExecutionContext, Boolean) = choose[(ExecutionContext, Boolean)](
    "parasitic" -> (() => (ExecutionContext.parasitic, false)),
    "global" -> (() => (ExecutionContext.global, false)),
    "dispatcher" -> (() => (system.dispatcher, false)),
    "fromExecutor" -> { () => val (pool, mayBlock) = executor(); (ExecutionContext.fromExecutor(pool), mayBlock) })

  /** An executor for one of the JDK's callbacks, or none. */
  private def async(): (Option[Executor], Boolean) =
    if (random.nextBoolean()) (None, false) else executor() match { case (pool, mayBlock) => (Some(pool), mayBlock) }

  private def task(): Unit = {
    val fails = random.nextInt(4) == 0
    def start(mayBlock: Boolean, isTask: Boolean = false)(give: (() => AnyRef) => AnyRef): Unit = {
      val body = new Later(mayBlock, isTask)
      made(give(() => body.value(Past.none, fails)), body.name, Result.failureIf(fails))(body.ending)
    }
    def callable(run: () => AnyRef): Callable[AnyRef] = () => run()
    choose(
      "Future" -> { () => val (on, mayBlock) = context(); start(mayBlock)(run => Future(run())(on)) },
      "supplyAsync" -> { () => val (on, mayBlock) = executor(); start(mayBlock)(run => CompletableFuture.supplyAsync(() => run(), on)) },
      "completeAsync" -> { () => val (on, mayBlock) = executor(); start(mayBlock)(run => new CompletableFuture[AnyRef].completeAsync(() => run(), on)) },
      "submit" -> (() => start(mayBlock = true, isTask = true)(run => world.cached.submit(callable(run)))),
      "submitForked" -> (() => start(mayBlock = false, isTask = true)(run => world.forkJoin.submit(callable(run)))),
      "schedule" -> (() => start(mayBlock = false, isTask = true)(run => world.scheduled.schedule(callable(run), 1, MILLISECONDS))),
      "delayedExecutor" -> (() => start(mayBlock = true)(run =>
        CompletableFuture.supplyAsync(() => run(), CompletableFuture.delayedExecutor(1, MILLISECONDS, world.cached)))))
  }

  private def giveInAnyWay(): Unit = {
    val pool = world.pools(wayChooser.nextInt(world.pools.size))
    val way = anyWay(PublicWays.toGive(pool).filter(mayBlock || !PublicWays.blocks(_)))
    val fails = wayChooser.nextInt(3) == 0
    val body = new Later(mayBlock = false, isTask = true, wayChooser)
    val work: Callable[AnyRef] = () => body(Past.none) { strand =>
      strand.mark()
      body.ending = Some(Ending(strand.past, Unseen))
      if (fails) throw new Planned else Unseen
    }
    def allowingFailure[T](call: => T): Option[T] =
      try Some(call)
      catch { case _: Planned | _: ExecutionException if fails => None }
    val future = allowingFailure(PublicWays.give(pool, way, work)).flatten.map(_.asInstanceOf[java.util.concurrent.Future[_]])
    if (mayBlock) {
      for (task <- future) {
        while (!Scene.isDone(task)) LockSupport.parkNanos(100000)
        allowingFailure(PublicWays.call(task, anyWay(PublicWays.toRead(task, fails))))
      }
      past ++= body.ending.get.past
      mark()
    }
  }

  private def thread(): Unit = {
    val body = new Later(mayBlock = true, isTask = true)
    val thread = choose(
      "ofRunnable" -> (() => new Thread(() => body.value(Past.none))),
      "subclass" -> (() => new Thread { override def run(): Unit = body.value(Past.none) }))
    thread.start()
    made(thread, body.name)(body.ending)
  }

  private def timer(): Unit = {
    val (on, mayBlock) = context()
    val body = new Later(mayBlock, isTask = true)
    val task: Runnable = () => body.value(Past.none)
    say(body.name)
    choose(
      "scheduleOnce" -> (() => system.scheduler.scheduleOnce(1.milli, task)(on)),
      "after" -> { () =>
        val real = org.apache.pekko.pattern.after(1.milli, system.scheduler)(body.future(Past.none)(_.asScala(_)).asInstanceOf[Future[AnyRef]])(on)
        made(real, body.name)(body.composed())
      })
  }

  /** A periodic task, which cancels itself after a few runs. */
  private def periodic(): Unit = {
    val runs = Vector.fill(2 + random.nextInt(3))(new Later(mayBlock = false, isTask = true))
    val left = runs.iterator
    var earlier = Past.none
    @volatile var cancel = () => false
    val task: Runnable = () =>
      if (left.hasNext) left.next()(earlier.withoutCauses) { run => run.play(); earlier = run.past } else cancel()
    def onJdk(it: java.util.concurrent.Future[_]) = () => it.cancel(false)
    def onFramework(it: org.apache.pekko.actor.Cancellable) = () => it.cancel()
    say(runs.map(_.name).mkString(" then "))
    cancel = choose(
      "poolRate" -> (() => onJdk(world.scheduled.scheduleAtFixedRate(task, 1, 1, MILLISECONDS))),
      "poolDelay" -> (() => onJdk(world.scheduled.scheduleWithFixedDelay(task, 1, 1, MILLISECONDS))),
      "schedulerRate" -> (() => onFramework(system.scheduler.scheduleAtFixedRate(1.milli, 1.milli)(task)(context()._1))),
      "schedulerDelay" -> (() => onFramework(system.scheduler.scheduleWithFixedDelay(1.milli, 1.milli)(task)(context()._1))))
  }

  /** A promise that a task completes in the middle of its moves. */
  private def promise(): Unit = {
    val (on, mayBlock) = executor()
    val body = new Later(mayBlock, isTask = true)
    val cell = new Cell
    def completing(real: AnyRef)(complete: (Strand, AnyRef) => Unit): Unit = {
      on.execute(() => body(Past.none) { strand =>
        strand.play()
        val value = new Object
        strand.say("completes its promise")
        complete(strand, value)
        strand.play()
      })
      made(real, s"a promise of ${body.name}")(cell.orElse(cell.follows()))
    }
    val (promise, stage) = (Promise[AnyRef](), new CompletableFuture[AnyRef])
    choose(
      "success" -> (() => completing(promise.future) { (by, value) => cell.ending = Some(Ending(by.past, value)); promise.success(value) }),
      "complete" -> (() => completing(stage) { (by, value) => cell.ending = Some(Ending(by.past, value)); stage.complete(value) }),
      "completeWith" -> (() => completing(promise.future) { (by, _) =>
        val source = by.asScala(by.valued())
        val call = by.past
        by.say(s"with $source")
        cell.follows = () => source.ending().map(end => end.copy(past = end.past ++ call))
        by.isRelaying = !Scene.isDone(future(source))
        promise.completeWith(future(source))
        by.isRelaying = false
      }))
  }

  // Scala's futures

  /** A callback on one source, which runs only if it is for that outcome. */
  private def callback(source: Pending, runs: Boolean, mayBlock: Boolean)(attach: (() => AnyRef) => AnyRef): Unit =
    if (runs) {
      val (body, fails) = (new Later(mayBlock), random.nextInt(6) == 0)
      made(attach(() => body.value(source.past, fails)), s"${body.name} after $source", Result.failureIf(fails))(body.ending)
    } else relayed(attach(() => throw new AssertionError), source, "passes by")

  /** The same for a callback that returns a future. */
  private def compose(source: Pending, runs: Boolean, mayBlock: Boolean, convert: (Strand, Pending) => Pending)(attach: (() => AnyRef) => AnyRef): Unit =
    if (runs) {
      val body = new Later(mayBlock)
      made(attach(() => body.future(source.past)(convert)), s"the future of ${body.name} after $source")(body.composed())
    } else relayed(attach(() => throw new AssertionError), source, "passes by")

  /** A callback whose future has its source's result. */
  private def sideEffect(source: Pending, mayBlock: Boolean)(attach: (() => AnyRef) => AnyRef): Unit = {
    val body = new Later(mayBlock)
    val real = attach(() => body.value(source.past))
    made(real, s"$source, after ${body.name}", source.result)(body.ending.map(_.copy(value = source.ending().get.value)))
  }

  private def scalaCallback(): Unit = {
    val source = asScala(any())
    val ((on, mayBlock), real) = (context(), future(source))
    choose(
      "map" -> (() => callback(source, !source.fails, mayBlock)(run => real.map(_ => run())(on))),
      "recover" -> (() => callback(source, source.fails, mayBlock)(run => real.recover { case _ => run() }(on))),
      "transform" -> (() => callback(source, runs = true, mayBlock)(run => real.transform((_: Try[AnyRef]) => Success(run()))(on))),
      "andThen" -> (() => sideEffect(source, mayBlock)(run => real.andThen { case _ => run() }(on))))
  }

  private def scalaCompose(): Unit = {
    val source = asScala(any())
    val ((on, mayBlock), real) = (context(), future(source))
    def way(runs: Boolean)(attach: (() => Future[AnyRef]) => AnyRef) =
      () => compose(source, runs, mayBlock, _.asScala(_))(run => attach(() => run().asInstanceOf[Future[AnyRef]]))
    choose(
      "flatMap" -> way(!source.fails)(run => real.flatMap(_ => run())(on)),
      "recoverWith" -> way(source.fails)(run => real.recoverWith { case _ => run() }(on)),
      "transformWith" -> way(runs = true)(run => real.transformWith(_ => run())(on)))
  }

  private def scalaRelay(): Unit = {
    val source = asScala(sound())
    val real = future(source)
    val result = choose(
      "mapTo" -> (() => real.mapTo[AnyRef]),
      "fallbackTo" -> (() => real.fallbackTo(Future.never)),
      "flatten" -> (() => Future.successful(real).flatten),
      "delegate" -> (() => Future.delegate(real)(context()._1)))
    relayed(result, source, "the result of")
  }

  private def all(sources: Seq[Pending], real: AnyRef, result: Result = Result.Value): Unit = {
    val setUp = past.optional
    made(real, sources.mkString(" and "), result) {
      val endings = sources.map(_.ending())
      if (endings.contains(None)) None else Some(Ending(endings.flatten.map(_.past).fold(setUp)(_ ++ _), Unseen))
    }
  }

  /** Now and then more than the agent keeps in one list. */
  private def several(): Seq[Pending] = Vector.fill(if (depth == 0 && random.nextInt(8) == 0) 40 else 1 + random.nextInt(3))(sound())

  private def both(first: Pending, second: Pending, mayBlock: Boolean)(attach: (() => AnyRef) => AnyRef): Unit = {
    val body = new Later(mayBlock)
    made(attach(() => body.value(first.past ++ second.past)), s"${body.name} after $first and $second")(body.ending)
  }

  private def scalaAll(): Unit = {
    val (on, mayBlock) = context()
    def two() = (asScala(sound()), asScala(sound()))
    choose(
      "zip" -> { () => val (a, b) = two(); all(List(a, b), future(a).zip(future(b))) },
      "zipWith" -> { () => val (a, b) = two(); both(a, b, mayBlock)(run => future(a).zipWith(future(b))((_, _) => run())(on)) },
      "sequence" -> { () => val parts = several().map(asScala); all(parts, Future.sequence[AnyRef, Seq, Seq[AnyRef]](parts.map(future))(implicitly, on)) },
      "traverse" -> { () => val parts = several().map(asScala); all(parts, Future.traverse[Pending, AnyRef, Seq](parts)(future)(implicitly, on)) })
  }

  /** A callback on the first of two futures. Its argument tells which that was, unless both may have that value. */
  private def race(first: Pending, second: Pending, mayBlock: Boolean, looksAgain: Boolean)(attach: (AnyRef => AnyRef) => AnyRef): Unit = {
    val body = new Later(mayBlock)
    def winner(value: AnyRef): Past = {
      val ended = List(first, second).flatMap(_.ending())
      val won = ended.filter(end => (end.value eq value) || (end.value eq Unseen)).map(_.past).reduce(_.or(_))
      (if (looksAgain) ended.map(_.past.optional).fold(won)(_ ++ _) else won).copy(raced = true)
    }
    made(attach(value => body.value(winner(value))), s"${body.name} after $first or $second")(body.ending)
  }

  private def scalaRace(): Unit = {
    val (a, b) = (asScala(sound()), asScala(sound()))
    val (on, mayBlock) = context()
    race(a, b, mayBlock, looksAgain = false)(run => Future.firstCompletedOf(List(future(a), future(b)))(on).map(run)(on))
  }

  // The JDK's futures

  private def javaCallback(): Unit = {
    val source = asJava(any())
    val ((on, mayBlock), real) = (async(), stage(source))
    choose(
      "thenApply" -> (() => callback(source, !source.fails, mayBlock)(run =>
        on.fold(real.thenApply[AnyRef](_ => run()))(real.thenApplyAsync[AnyRef](_ => run(), _)))),
      "exceptionally" -> (() => callback(source, source.fails, mayBlock)(run =>
        on.fold(real.exceptionally(_ => run()))(real.exceptionallyAsync(_ => run(), _)))),
      "handle" -> (() => callback(source, runs = true, mayBlock)(run =>
        on.fold(real.handle[AnyRef]((_, _) => run()))(real.handleAsync[AnyRef]((_, _) => run(), _)))),
      "whenComplete" -> (() => sideEffect(source, mayBlock)(run =>
        on.fold(real.whenComplete((_, _) => run()))(real.whenCompleteAsync((_, _) => run(), _)))))
  }

  private def javaCompose(): Unit = {
    val source = asJava(any())
    val ((on, mayBlock), real) = (async(), stage(source))
    def way(runs: Boolean)(attach: (() => CompletionStage[AnyRef]) => AnyRef) =
      () => compose(source, runs, mayBlock, _.asJava(_))(run => attach(() => run().asInstanceOf[CompletionStage[AnyRef]]))
    choose(
      "thenCompose" -> way(!source.fails)(run => on.fold(real.thenCompose[AnyRef](_ => run()))(real.thenComposeAsync[AnyRef](_ => run(), _))),
      "exceptionallyCompose" -> way(source.fails)(run =>
        on.fold(real.exceptionallyCompose(_ => run()))(real.exceptionallyComposeAsync(_ => run(), _))))
  }

  private def javaRelay(): Unit = {
    val source = asJava(any())
    val real = stage(source)
    val result = choose(
      "copy" -> (() => real.copy()),
      "minimalStage" -> (() => real.minimalCompletionStage().toCompletableFuture),
      "orTimeout" -> (() => real.copy().orTimeout(Patience.toMillis, MILLISECONDS)))
    relayed(result, source, "the result of")
  }

  private def javaAll(): Unit = choose(
    "allOf" -> { () => val parts = several().map(asJava); all(parts, CompletableFuture.allOf(parts.map(stage): _*), Result.Null) },
    "thenCombine" -> { () =>
      val (a, b, (on, mayBlock)) = (asJava(sound()), asJava(sound()), async())
      both(a, b, mayBlock)(run =>
        on.fold(stage(a).thenCombine[AnyRef, AnyRef](stage(b), (_, _) => run()))(stage(a).thenCombineAsync[AnyRef, AnyRef](stage(b), (_, _) => run(), _)))
    })

  private def javaRace(): Unit = {
    val (a, b, (on, mayBlock)) = (asJava(sound()), asJava(sound()), async())
    // Scala's converted future runs every callback on an executor, where the JDK looks at both sources again.
    val looksAgain = on.isDefined || a.real.getClass != classOf[CompletableFuture[_]]
    choose(
      "anyOf" -> (() => race(a, b, mayBlock = false, looksAgain = false)(run => CompletableFuture.anyOf(stage(a), stage(b)).thenApply[AnyRef](run(_)))),
      "applyToEither" -> (() => race(a, b, mayBlock, looksAgain)(run =>
        on.fold(stage(a).applyToEither[AnyRef](stage(b), run(_)))(stage(a).applyToEitherAsync[AnyRef](stage(b), run(_), _)))))
  }

  /** A loop of futures, in which each round returns the next. The agent shortens such a past. */
  private def loop(): Unit = {
    val rounds = pick(List(2, 3, 5, 9, 40))
    choose("scalaLoop" -> (() => round(rounds, Some(context()._1))), "javaLoop" -> (() => round(rounds, None)))
  }

  private def round(left: Int, scala: Option[ExecutionContext]): Pending = {
    val source = if (scala.isDefined) asScala(valued()) else asJava(valued())
    if (left == 0) source
    else {
      val body = new Later(mayBlock = false)
      def next(): AnyRef = body.future(source.past) { (strand, _) =>
        val rest = strand.round(left - 1, scala)
        if (strand.random.nextInt(4) == 0) strand.observe(rest)
        if (strand.random.nextInt(4) == 0) strand.mark()
        rest
      }
      val real = scala.fold[AnyRef](stage(source).thenCompose[AnyRef](_ => next().asInstanceOf[CompletionStage[AnyRef]]))(
        future(source).flatMap(_ => next().asInstanceOf[Future[AnyRef]])(_))
      made(real, s"the future of ${body.name} after $source")(body.composed())
    }
  }
}

private object Strand {
  val DepthMax = 2
  val Patience: FiniteDuration = 60.seconds

  /** The strand that each thread is in. The transport of an ask's reply is in none. */
  val Running: ThreadLocal[Option[Strand]] = ThreadLocal.withInitial(() => None)

  def as[T](strand: Option[Strand])(code: => T): T = {
    val outer = Running.get
    Running.set(strand)
    try code
    finally Running.set(outer)
  }

  /** Whether a fork-join pool has begun a task on this thread, inside the strand that is running. */
  def isHelping: Boolean = StackWalker.getInstance.walk { calls =>
    calls.map[String](_.getMethodName).takeWhile(_ != "running").anyMatch(_ == "doExec")
  }

  /** In place of a value that a library makes. */
  val Unseen = new Object

  final class Cell {
    @volatile var ending: Option[Ending] = None
    @volatile var follows: () => Option[Ending] = () => None

    def orElse(found: => Option[Ending]): Option[Ending] = ending.orElse { val now = found; if (now.isDefined) ending = now; now }
  }
}
