package testapp

import java.util.concurrent.{ConcurrentLinkedQueue, CountDownLatch, ExecutorService, Executors, ForkJoinPool, ScheduledExecutorService}
import java.util.concurrent.TimeUnit.SECONDS
import java.util.concurrent.atomic.AtomicInteger
import org.apache.pekko.actor.{AbstractActor, AbstractActorWithStash, ActorRef, ActorSystem, Props}
import org.apache.pekko.actor.typed.Behavior
import org.apache.pekko.actor.typed.scaladsl.Behaviors
import org.apache.pekko.actor.typed.scaladsl.adapter._
import scala.jdk.CollectionConverters._

/** Runs the random programs of some seeds. Its arguments are the first seed, their number, and the moves to leave out. */
object RandomApp {
  val AtOnce = 8

  def main(arguments: Array[String]): Unit = Scene.main { () =>
    // An actor that restarts during its recovery keeps a permit for good.
    val config = """pekko.actor.default-dispatcher.fork-join-executor { parallelism-min = 16, parallelism-max = 16 }
      pekko.persistence.max-concurrent-recoveries = 1000000"""
    val world = new World(ActorSystem("random", Scene.config(config)), arguments.drop(2).toSet)
    val first = arguments(0).toInt
    for (seeds <- (first until first + arguments(1).toInt).grouped(AtOnce)) {
      val programs = seeds.map(new Program(world, _))
      programs.foreach(_.start())
      programs.foreach(_.finish())
    }
  }
}

/** What all the programs of a run share. None of it orders anything. */
final class World(val system: ActorSystem, val without: Set[String]) {
  val sink: ActorRef = system.actorOf(Props(new Runner), "sink")
  val cached: ExecutorService = Executors.newCachedThreadPool()
  val single: ExecutorService = Executors.newFixedThreadPool(2, WaitScenes.oneThreadOnly())
  val forkJoin: ForkJoinPool = new ForkJoinPool(2)
  val scheduled: ScheduledExecutorService = Executors.newScheduledThreadPool(2)
  val pools: Vector[ExecutorService] = Vector(cached, forkJoin, scheduled) ++
    classOf[Executors].getMethods.filter(_.getName == "newVirtualThreadPerTaskExecutor").map(_.invoke(null).asInstanceOf[ExecutorService])
}

/** One seed's program: its actors, its listing, and what it claims of each note that it sends. */
final class Program(val world: World, seed: Int) {
  private val names = new AtomicInteger
  private val slowSteps = Map(true -> new AtomicInteger, false -> new AtomicInteger)
  private val running = new AtomicInteger
  private val ended = new CountDownLatch(1)
  private val lines = new ConcurrentLinkedQueue[String]
  private val spawned = new ConcurrentLinkedQueue[ActorRef]
  @volatile private var failure: Option[Throwable] = None

  val workers: Vector[Worker] = Vector(
    new Worker("classic", keep(world.system.actorOf(Props(new ClassicWorker), actorName()))),
    new Worker("typed", keep(world.system.spawnAnonymous(TypedWorker()).toClassic)))

  def start(): Unit = {
    val main = new Strand(this, "main", Past.none, seed, Vector.empty, depth = 0, mayBlock = true, isThread = Some(seed % 3 == 0))
    val begin = expect(main.running(main.play(3 + seed % 5)))
    if (seed % 3 == 0) Scene.startOutside(new Thread(() => begin())) else actor(_ => begin()) ! "go"
  }

  def finish(): Unit = {
    if (!ended.await(60, SECONDS)) failure = failure.orElse(Some(new IllegalStateException("no end")))
    failure.foreach(cause => throw new IllegalStateException(s"seed $seed\n${lines.asScala.filter(_.startsWith("LINE")).mkString("\n")}", cause))
    spawned.forEach(world.system.stop(_))
    lines.forEach(println(_))
  }

  /** Code that the program will run once, and does not end without. */
  def expect[T](code: => T): () => T = {
    running.incrementAndGet()
    () =>
      try code
      catch { case problem: Throwable if !problem.isInstanceOf[Planned] => failure = Some(problem); ended.countDown(); throw problem }
      finally if (running.decrementAndGet() == 0) ended.countDown()
  }

  def actor(deed: Any => Unit): ActorRef = keep(world.system.actorOf(Props(new Runner(deed))))

  def name(prefix: String): String = prefix + names.incrementAndGet()

  def list(line: String): Unit = lines.add(s"LINE\t$seed\t$line")

  /** The plan names the receives of half of these actors, since the agent records those differently. */
  def actorName(): String = s"$seed-${name("a")}${if (seed % 2 == 0) "" else "-named"}"

  /** How long a handler waits before it sends or stashes. The slow programs run together, which saves time. */
  def hesitation(stashes: Boolean): Int =
    if (seed / RandomApp.AtOnce % 4 == 0 && slowSteps(stashes).getAndIncrement() == 0) 250 else 0

  def claimSteps(note: Note, steps: Int): Unit = lines.add(s"STEPS\t$seed\t${note.id}\t$steps")

  def claim(past: Past, id: String = s"$seed/${name("n")}"): String = {
    val sets = List(past.before.must, past.before.may, past.causes.must, past.causes.may).map(_.mkString(","))
    lines.add((List("PAST", seed.toString, id, past.raced.toString) ++ sets).mkString("\t"))
    id
  }

  def keep(actor: ActorRef): ActorRef = { spawned.add(actor); actor }
}

/** A failure that a program means to have. */
final class Planned extends RuntimeException("as planned", null, false, false)

final class Runner(deed: Any => Unit = _ => ()) extends AbstractActor {
  def createReceive(): AbstractActor.Receive = receiveBuilder().matchAny(deed(_)).build()
}

/** An actor that a program's strands share, with the past of its latest step. */
final class Worker(val name: String, val ref: ActorRef) {
  var past: Past = Past.none
}

/** A step that a note asks of a worker, which stashes it for as long as it is held. */
final class Job(var held: Boolean, val releases: Option[Job], val run: ActorRef => Unit, private var slowMillis: Int = 0) {
  def hesitate(): Unit = if (slowMillis > 0) { Thread.sleep(slowMillis); slowMillis = 0 }
}

final class ClassicWorker extends AbstractActorWithStash {
  def createReceive(): AbstractActor.Receive = receiveBuilder().matchAny { message =>
    val job = message.asInstanceOf[Note].`with`.asInstanceOf[Job]
    job.hesitate()
    if (job.held) stash()
    else {
      job.run(getSender())
      job.releases.foreach { other => other.held = false; unstashAll() }
    }
  }.build()
}

object TypedWorker {
  def apply(): Behavior[Note] = Behaviors.withStash(10000) { stash =>
    lazy val working: Behavior[Note] = Behaviors.receiveMessage { note =>
      val job = note.`with`.asInstanceOf[Job]
      job.hesitate()
      if (job.held) stash.stash(note) else job.run(ActorRef.noSender)
      job.releases.fold(Behaviors.same[Note]) { other => other.held = false; stash.unstashAll(working) }
    }
    working
  }
}
