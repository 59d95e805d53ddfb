package testapp

import java.util.concurrent.{Executors, LinkedBlockingQueue, TimeoutException}
import org.apache.pekko.actor.{Actor, ActorContext, ActorRef, ActorSelection, ActorSystem, DeadLetter, InvalidActorNameException, Props}
import org.apache.pekko.actor.typed.ActorRefResolver
import org.apache.pekko.actor.typed.scaladsl.AskPattern._
import org.apache.pekko.actor.typed.scaladsl.Behaviors
import org.apache.pekko.actor.typed.scaladsl.adapter._
import org.apache.pekko.pattern.{BackoffOpts, BackoffSupervisor, Patterns}
import org.apache.pekko.routing.{ActorRefRoutee, AddRoutee, GetRoutees, RoundRobinGroup, RoundRobinPool, Routees}
import scala.concurrent.{Await, ExecutionContext, Future}
import scala.concurrent.duration._

/** The framework says that an actor is gone, though nobody watches it. */
final class AbsenceScenes(shared: Shared) {
  import shared._

  def playAll(): Unit = {
    play("childGone")(childGone(_.child("child").isEmpty))
    play("childrenGone")(childGone(_.children.isEmpty))
    play("childsNameFree")(childGone(context => spawns(context.actorOf(Props.empty, "child"))))
    play("topNameFree")(gone("free")(_ => spawns(system.actorOf(Props.empty, "free"))))
    play("notResolved")(gone("unresolved")(it => fails(system.actorSelection(it.path).resolveOne(patience))))
    play("askRefused")(askRefused())
    play("notResolvedBesideSibling")(gone("sibling")(_ => fails(ActorSelection(sink, "../sibling").resolveOne(patience))))
    play("notResolvedBelow")(gone("above") { it => awaitEnd(it); fails(system.actorSelection(it.path / "below").resolveOne(patience)) })
    play("refusalIsNoEffect")(refusalIsNoEffect())
    play("resolvedReference")(resolvedReference())
    play("adapterAsked")(adapterAsked())
    play("unrelatedTimeOut")(unrelatedTimeOut())
    play("letterToActor") { val (actor, last) = ended(); lostAfter(last)(actor ! _) }
    play("letterToPath") { val (actor, last) = ended(); awaitEnd(actor); lostAfter(last)(system.actorSelection(actor.path) ! _) }
    play("letterToAdapter") { val (adapter, last) = endedAdapter(); lostAfter(last)(adapter ! _) }
    play("letterToPool")(letterToRelay(RoundRobinPool(1).props(brief)))
    play("letterInBackoff")(letterToRelay(backoff))
    play("letterByHand")(letterByHand())
    play("frameworksLetter")(frameworksLetter())
    play("lettersLeftInStash")(lettersLeftInStash())
    play("saysTerminated")(saysTerminated())
    play("childrenListedElsewhere")(childrenListedElsewhere())
    play("wildcard")(wildcard())
    play("wildcardBelowGoneParent")(belowGoneParent("left", "left-1", "w*"))
    play("wildcardAboveGoneActor")(belowGoneParent("shut", "shut-*", "worker"))
    play("wildcardPastLivingParent") { system.actorOf(Props.empty, "half-2"); belowGoneParent("half", "half-*", "w*") }
    play("askWithReplyToRefused")(askWithReplyToRefused())
    play("addedToPool")(addedRoutee(RoundRobinPool(1).props(Props.empty)))
    play("addedToGroup")(addedRoutee(RoundRobinGroup(List(sink.path.toString)).props()))
    play("earlierNamesake")(earlierNamesake())
    play("systemAsked")(systemAsked())
    play("stopsWhatHasEnded")(stopsWhatHasEnded())
    play("backingOff")(backingOff())
  }

  private val lastWords = new LinkedBlockingQueue[Note]

  private def brief = Props(new Actor {
    context.stop(self)
    def receive: Receive = Actor.ignoringBehavior
    override def postStop(): Unit = lastWords.add(mark())
  })

  private def spawns(spawn: => ActorRef) = try { spawn; true } catch { case _: InvalidActorNameException => false }

  private def fails(future: Future[_]) = Await.ready(future, patience).value.get.isFailure

  private def once(look: => Option[Note]): Note = Iterator.continually { Thread.sleep(5); look }.flatten.next()

  private def childGone(isGone: ActorContext => Boolean): Unit = {
    val answers = new LinkedBlockingQueue[Option[Note]]
    val parent = system.actorOf(Props(new Actor {
      context.actorOf(brief, "child")
      def receive: Receive = { case look: Note =>
        val found = if (look.is("other")) context.child("other").isEmpty else isGone(context)
        answers.add(Option.when(found)(mark()))
      }
    }))
    def look(at: String) = { parent ! Note.root(at); take(answers) }
    val last = take(lastWords)
    Thread.sleep(50)
    Claims.notBefore(last, look("other").get)
    Claims.before(last, once(look("child")))
  }

  private def gone(name: String)(isGone: ActorRef => Boolean): Unit = {
    val actor = step(system.actorOf(brief, name))
    val last = take(lastWords)
    Claims.before(last, once(step(Option.when(isGone(actor))(mark()))))
    Claims.notBefore(last, step { system.actorOf(Props.empty, name + "-other"); mark() })
  }

  /** An actor that has ended, and its last words. This thread is not after them. */
  private def ended(): (ActorRef, Note) = {
    val actor = step(system.actorOf(brief))
    val last = take(lastWords)
    once(step(Option.when(fails(system.actorSelection(actor.path).resolveOne(patience)))(mark())))
    (actor, last)
  }

  private def backoff = BackoffSupervisor.props(BackoffOpts.onStop(brief, "child", patience * 9, patience * 9, 0))

  private def backingOff(): Unit = {
    val supervisor = step(system.actorOf(backoff))
    def child = Await.result(Patterns.ask(supervisor, BackoffSupervisor.GetCurrentChild, patience.toMillis), patience)
    Claims.before(take(lastWords), once(step(Option.when(child == BackoffSupervisor.CurrentChild(None))(mark()))))
  }

  private def askRefused(): Unit = {
    val (actor, last) = ended()
    def refused() = Patterns.ask(actor, Note.root("question"), patience.toMillis)
    Claims.before(last, step { fails(refused()); mark() })
    Claims.notBefore(last, step { refused(); mark() })
    val typedAsk = actor.toTyped[Any]
    Claims.before(last, step { fails(typedAsk.ask[Any](_ => Note.root("typed"))(patience, system.toTyped.scheduler)); mark() })
  }

  private def refusal(actor: ActorRef) = Patterns.ask(actor, Note.root("question"), patience.toMillis)

  private def readFromText(actor: ActorRef) = AbsenceScenes.readFromText(system, actor)

  private def awaitEnd(actor: ActorRef): Unit = AbsenceScenes.awaitEnd(system, actor)

  private def refusalIsNoEffect(): Unit = {
    val actor = step(system.actorOf(Props(new Actor {
      def receive: Receive = { case _ => context.stop(self) }
    })))
    val stop = Note.root("stop")
    step(actor ! stop)
    awaitEnd(actor)
    val marks = new LinkedBlockingQueue[Note]
    step(refusal(actor).failed.foreach(_ => marks.add(mark()))(system.dispatcher))
    Claims.precedes(stop, take(marks))
    Claims.precedes(stop, step { fails(refusal(actor)); mark() })
  }

  private def resolvedReference(): Unit = {
    val (actor, last) = ended()
    awaitEnd(actor)
    Claims.notBefore(last, step { readFromText(actor); mark() })
    Claims.before(last, step { fails(refusal(readFromText(actor))); mark() })
    Claims.before(last, step { fails(Patterns.gracefulStop(readFromText(actor), patience)); mark() })
  }

  /** The message adapter of an actor that has ended, and that actor's last words. */
  private def endedAdapter(): (ActorRef, Note) = {
    val made = new LinkedBlockingQueue[(ActorRef, Note)]
    awaitEnd(step(system.spawnAnonymous(Behaviors.setup[Note] { context =>
      made.add(context.messageAdapter[Note](identity).toClassic -> mark())
      Behaviors.stopped
    })).toClassic)
    take(made)
  }

  private def adapterAsked(): Unit = {
    val (adapter, last) = endedAdapter()
    Claims.before(last, step { fails(refusal(adapter)); mark() })
    Claims.before(last, step { fails(refusal(readFromText(adapter))); mark() })
  }

  /** The scheduler finds the actor stopped, on the thread that later makes a time-out. */
  private def unrelatedTimeOut(): Unit = {
    val (actor, last) = ended()
    val thread = ExecutionContext.fromExecutorService(Executors.newSingleThreadExecutor())
    step(system.scheduler.scheduleWithFixedDelay(Duration.Zero, 10.millis, actor, "poll")(thread))
    Thread.sleep(100)
    val timeOut = step(Future(Future.failed(new TimeoutException))(thread))
    Claims.notBefore(last, step { fails(timeOut.flatten); mark() })
    thread.shutdown()
  }

  /** What a listener does about a dead letter is caused by its send, and comes after the end. */
  private def lostAfter(last: Note)(send: Note => Unit): Unit = {
    val (letter, heard) = lose(send)
    Claims.causes(letter, heard)
    Claims.precedes(last, heard)
  }

  private def frameworksLetter(): Unit = {
    val ((actor, last), marks) = (ended(), new LinkedBlockingQueue[Note])
    val listener = system.actorOf(Props(new Runner({ case DeadLetter(GetRoutees, _, `actor`) => marks.add(mark()); case _ => })))
    system.eventStream.subscribe(listener, classOf[DeadLetter])
    awaitEnd(actor)
    withNoPast(actor ! GetRoutees)
    Claims.precedes(last, take(marks))
    system.eventStream.unsubscribe(listener)
  }

  /** The application names a recipient that it never tried. */
  private def letterByHand(): Unit = {
    val (actor, last) = ended()
    val discarder = step(system.actorOf(Props(new Actor with org.apache.pekko.actor.Stash {
      def receive: Receive = { case letter => system.deadLetters ! DeadLetter(letter, sink, actor) }
    })))
    Claims.notBefore(last, lose(discarder ! _)._2)
  }

  /** The actor stops at the first message that it unstashes. The letter is the next, or the one after. */
  private def lettersLeftInStash(): Unit = for (ahead <- 1 to 2) {
    val open = Behaviors.receiveMessage[Note] { _ => lastWords.add(mark()); Behaviors.stopped }
    val actor = step(system.spawnAnonymous(Behaviors.withStash[Note](3) { stash =>
      Behaviors.receiveMessage { note =>
        if (note.is("open")) stash.unstashAll(open) else { stash.stash(note); Behaviors.same }
      }
    }))
    (1 to ahead).foreach(_ => actor ! Note.root("early"))
    val (letter, heard) = lose { it => actor ! it; actor ! Note.root("open") }
    Claims.causes(letter, heard)
    Claims.precedes(take(lastWords), heard)
  }

  private def saysTerminated(): Unit = {
    // Java can call it, and Scala cannot.
    def after(it: => ActorRef) = step { assert(classOf[ActorRef].getMethod("isTerminated").invoke(it) == true); mark() }
    val ((actor, last), (adapter, ownersLast)) = (ended(), endedAdapter())
    awaitEnd(actor)
    Claims.precedes(last, after(actor))
    Claims.precedes(last, after(readFromText(actor)))
    Claims.precedes(ownersLast, after(adapter))
  }

  private def childrenListedElsewhere(): Unit = {
    val made = new LinkedBlockingQueue[(ActorContext, ActorRef)]
    step(system.actorOf(Props(new Actor {
      made.add(context -> context.actorOf(brief))
      def receive: Receive = Actor.ignoringBehavior
    })))
    val (context, child) = take(made)
    awaitEnd(child)
    Claims.precedes(take(lastWords), step { assert(context.children.isEmpty); mark() })
  }

  /** A letter, and what a listener did on hearing that it is dead. */
  private def lose(send: Note => Unit): (Note, Note) = {
    val (letter, marks) = (Note.root("lost"), new LinkedBlockingQueue[Note])
    val listener = step(system.actorOf(Props(new Actor {
      def receive: Receive = { case DeadLetter(`letter`, _, _) => marks.add(mark()); case _ => }
    })))
    system.eventStream.subscribe(listener, classOf[DeadLetter])
    step(send(letter))
    val heard = take(marks)
    system.eventStream.unsubscribe(listener)
    (letter, heard)
  }

  private def letterToRelay(props: Props): Unit = {
    val relay = step(system.actorOf(props))
    val last = take(lastWords)
    once(step(Option.when(fails(system.actorSelection(relay.path / "*").resolveOne(patience)))(mark())))
    lostAfter(last)(relay.tell(_, sink))
  }

  private def wildcard(): Unit = {
    def lastOf(name: String) = { awaitEnd(step(system.actorOf(brief, name))); take(lastWords) }
    val (first, second, other) = (lastOf("wild-1"), lastOf("wild-2"), lastOf("wild-33"))
    val found = step { fails(system.actorSelection(sink.path.parent / "wild-?").resolveOne(patience)); mark() }
    Claims.precedes(first, found)
    Claims.precedes(second, found)
    Claims.notBefore(other, found)
  }

  /** The child's end must be found by itself, and not by way of its parent's last steps. */
  private def belowGoneParent(family: String, parents: String, children: String): Unit = {
    awaitEnd(step(system.actorOf(Props(new Actor {
      context.actorOf(brief, "worker")
      self ! Note.root("look")
      def receive: Receive = { case note: Note =>
        if (note.is("stop")) context.stop(self)
        else { Thread.sleep(5); self ! Note.root(if (context.children.isEmpty) "stop" else "look") }
      }
    }), family + "-1")))
    val stranger = step { assert(fails(system.actorSelection(sink.path.parent / "nobody-*" / children).resolveOne(patience))); mark() }
    val found = step { assert(fails(system.actorSelection(sink.path.parent / parents / children).resolveOne(patience))); mark() }
    val last = take(lastWords)
    Claims.directlyBefore(last, found)
    Claims.notBefore(last, stranger)
  }

  private def askWithReplyToRefused(): Unit = {
    val (actor, last) = ended()
    def question(replyTo: ActorRef): Any = Note.root("question")
    Claims.precedes(last, step { fails(org.apache.pekko.pattern.extended.ask(actor, question _)(patience)); mark() })
    Claims.precedes(last, step {
      val answer = Patterns.askWithReplyTo(actor, question(_), java.time.Duration.ofMinutes(1))
      assert(scala.util.Try(answer.toCompletableFuture.join()).isFailure)
      mark()
    })
  }

  private def addedRoutee(props: Props): Unit = {
    val router = step(system.actorOf(props))
    step(router ! AddRoutee(ActorRefRoutee(system.actorOf(brief))))
    def routees = Await.result(Patterns.ask(router, GetRoutees, patience.toMillis).mapTo[Routees], patience).routees
    Claims.precedes(take(lastWords), once(step(Option.when(routees.size == 1)(mark()))))
  }

  /** The agent keeps only the last end at each path. */
  private def earlierNamesake(): Unit = {
    def life() = { val actor = step(system.actorOf(brief, "twice")); awaitEnd(actor); (actor, take(lastWords)) }
    val ((first, itsLast), (_, later)) = (life(), life())
    val found = step { fails(refusal(readFromText(first))); mark() }
    Claims.precedes(itsLast, found)
    Claims.notBefore(later, found)
  }

  private def systemAsked(): Unit = {
    val guardian = Behaviors.setup[Note] { _ => lastWords.add(mark()); Behaviors.stopped }
    val other = step(org.apache.pekko.actor.typed.ActorSystem(guardian, "brief", system.settings.config))
    while (!Scene.isDone(other.whenTerminated)) Thread.sleep(1)
    Claims.precedes(take(lastWords), step { fails(other.ask[Any](_ => Note.root("late"))(patience, system.toTyped.scheduler)); mark() })
  }

  private def stopsWhatHasEnded(): Unit = {
    val marks = new LinkedBlockingQueue[Note]
    val parent = system.spawnAnonymous(Behaviors.setup[Note] { context =>
      val child = context.actorOf(brief, "child").toTyped[Any]
      context.actorOf(Props(new Actor {
        def receive: Receive = Actor.ignoringBehavior
        override def postStop(): Unit = marks.add(mark())
      }))
      Behaviors.receiveMessage { _ => context.stop(child); marks.add(mark()); Behaviors.stopped }
    })
    val last = take(lastWords)
    Thread.sleep(200)
    parent ! Note.root("stop")
    Claims.notBefore(last, take(marks))
    Claims.notBefore(last, take(marks))
  }
}

object AbsenceScenes {
  def readFromText(system: ActorSystem, actor: ActorRef): ActorRef = {
    val resolver = ActorRefResolver(system.toTyped)
    resolver.resolveActorRef[Any](resolver.toSerializationFormat(actor.toTyped[Any])).toClassic
  }

  /** Waits until its parent has let go of the actor, in a way that orders nothing. */
  def awaitEnd(system: ActorSystem, actor: ActorRef): Unit = while (readFromText(system, actor) eq actor) Thread.sleep(1)
}
