package testapp

import java.util.concurrent.{CompletableFuture, LinkedBlockingQueue}
import org.apache.pekko.actor.{Actor, Props, Stash}
import org.apache.pekko.actor.typed.{ActorRef, Behavior}
import org.apache.pekko.actor.typed.scaladsl.{Behaviors, Routers, StashBuffer}
import org.apache.pekko.actor.typed.scaladsl.adapter._
import scala.concurrent.Promise

/** Typed stashes that are read in place, or made only when they are needed. */
final class StashScenes(shared: Shared) {
  import shared._
  private val marks = new LinkedBlockingQueue[Note]

  def playAll(): Unit = {
    play("javasForEach") {
      val (first, second, _) = feed(batcher(_.asInstanceOf[org.apache.pekko.actor.typed.javadsl.StashBuffer[Note]].forEach(_ => marks.add(mark()))))
      Claims.causes(first, take(marks))
      Claims.causes(second, take(marks))
    }
    play("stashForeach") {
      val (first, second, flush) = feed(batcher { stash => stash.foreach(_ => marks.add(mark())); marks.add(mark()) })
      val (forFirst, forSecond, afterwards) = (take(marks), take(marks), take(marks))
      Claims.causes(first, forFirst)
      Claims.causes(flush, forFirst)
      Claims.causes(second, forSecond)
      Claims.precedes(first, forSecond)
      Claims.precedes(second, afterwards)
      Claims.causes(flush, afterwards)
    }
    play("stashHead") {
      val (first, second, _) = feed(batcher { stash => stash.head; marks.add(mark()) })
      val after = take(marks)
      Claims.precedes(first, after)
      Claims.notBefore(second, after)
    }
    play("lateStash") {
      val (first, _, flush) = feed(Behaviors.receiveMessage(note => Behaviors.withStash[Note](9)(holding(_, note))))
      handledOnce(first)
      Claims.receivedAfter(first, flush)
    }
    play("lateStashElsewhere") {
      val (first, _, flush) = feed(Forgetful(this))
      handledOnce(first)
      Claims.receivedAfter(first, flush)
    }
    play("stashedStop") {
      val (first, _, flush) = feed(onFlush((stash, _) => stash.unstashAll(Behaviors.receiveMessage(_ => stopped))))
      val last = take(marks)
      Claims.causes(first, last)
      Claims.precedes(flush, last)
    }
    play("stopAfterUnstash") {
      val (_, second, flush) = feed(onFlush { (stash, _) => stash.unstashAll(Behaviors.ignore); stopped })
      val last = take(marks)
      Claims.causes(flush, last)
      Claims.precedes(second, last)
    }
    play("stashAndUnstashOther")(sendAfterUnstashing(1))
    play("stashAndUnstashOwn")(sendAfterUnstashing(3))
    play("lookAndStash")(lookAndStash())
    play("completeAndStash")(stashAfter { val own = new CompletableFuture[String]; own.complete(""); own.join() })
    play("shareAndStash") {
      val made = new LinkedBlockingQueue[CompletableFuture[String]]
      val (early, open) = (Note.root("early"), Note.root("open"))
      val gate = system.actorOf(Props(new Actor with Stash {
        def receive: Receive = { case _ => val own = new CompletableFuture[String]; own.complete(""); made.add(own); stash() }
      }))
      step(List(early, open).foreach(gate ! _))
      val (first, _) = (take(made), take(made))
      Claims.before(early, step { first.join(); mark() })
    }
    play("promiseAndStash")(stashAfter(Promise[String]().success("").future.value))
    for ((name, derive) <- List[(String, CompletableFuture[String] => CompletableFuture[String])]("Handle" -> identity, "Copy" -> (_.copy()))) play(s"completeAnd$name") {
      val made = new LinkedBlockingQueue[CompletableFuture[String]]
      val maker = system.spawnAnonymous(Behaviors.receiveMessage[Note] { _ =>
        val own = new CompletableFuture[String]
        own.complete("")
        made.add(derive(own))
        Behaviors.same
      })
      val go = step { val go = Note.root("go"); maker ! go; maker ! Note.root("next"); go }
      val (first, _) = (take(made), take(made))
      Claims.before(go, step { first.join(); mark() })
    }
    play("unstashIntoRouter") {
      val worker = Behaviors.receiveMessage[Note] { _ => marks.add(mark()); Behaviors.same }
      val afterwards = new LinkedBlockingQueue[Note]
      val (first, second, flush) = feed(onFlush { (stash, _) =>
        val router = stash.unstashAll(Routers.pool(1)(worker))
        afterwards.add(mark())
        router
      })
      for (job <- List(first, second)) {
        Claims.causes(job, take(marks))
        Claims.sent(job, 1)
        Claims.received(job, 1)
      }
      Claims.causes(flush, take(afterwards))
    }
  }

  def stashAfter(look: => Any): Unit = {
    val gate = system.actorOf(Props(new Actor with Stash {
      def receive: Receive = {
        case note: Note if note.is("open") => unstashAll(); context.become { case _ => marks.add(mark()) }
        case _ => look; stash()
      }
    }))
    val early = Note.root("early")
    gate ! early
    gate ! Note.root("open")
    Claims.causes(early, take(marks))
    Claims.received(early, 1)
  }

  private def stopped = Behaviors.stopped[Note](() => marks.put(mark()))

  private def onFlush(flush: (StashBuffer[Note], Note) => Behavior[Note]): Behavior[Note] = Behaviors.withStash(9) { stash =>
    Behaviors.receiveMessage(note => if (note.is("flush")) flush(stash, note) else { stash.stash(note); Behaviors.same })
  }

  private def sendAfterUnstashing(count: Int): Unit = {
    val target = system.spawnAnonymous(onFlush { (stash, note) =>
      stash.stash(note).unstash(Behaviors.ignore, count, identity)
      marks.add(mark())
      Behaviors.same
    })
    val (item, go, flush) = (Note.root("item"), Note.root("go"), Note.root("flush"))
    step(target ! item)
    Doer.spawn(system, "flusher", (_, _) => target ! flush) ! go
    val after = take(marks)
    Claims.causes(go, after)
    Claims.precedes(item, after)
    Claims.received(flush, 1)
  }

  private def lookAndStash(): Unit = {
    val found = new LinkedBlockingQueue[Boolean]
    val parent = system.spawnAnonymous(Behaviors.setup[Note] { context =>
      context.spawn(Behaviors.receiveMessage[Note](_ => stopped), "child") ! Note.root("stop")
      Behaviors.withStash(Int.MaxValue) { stash =>
        Behaviors.receiveMessage { note =>
          if (note.is("job")) { found.add(context.child("child").isEmpty); stash.stash(note) } else marks.add(mark())
          Behaviors.same
        }
      }
    })
    val last = take(marks)
    while ({ parent ! Note.root("job"); !take(found) }) Thread.sleep(5)
    parent ! Note.root("next")
    Claims.precedes(last, take(marks))
  }

  private def handledOnce(first: Note): Unit = {
    Claims.causes(first, take(marks))
    take(marks)
    Claims.sent(first, 1)
    Claims.received(first, 1)
  }

  /** Each comes from an actor of its own. */
  private def feed(behavior: Behavior[Note]): (Note, Note, Note) = {
    val target: ActorRef[Note] = system.spawnAnonymous(behavior)
    def send(what: String) = step { val note = Note.root(what); target ! note; note }
    (send("item"), send("item"), send("flush"))
  }

  private def batcher(flush: StashBuffer[Note] => Unit): Behavior[Note] = Behaviors.withStash(9) { stash =>
    Behaviors.receiveMessage { note =>
      if (note.is("flush")) flush(stash) else if (!stash.contains(note)) stash.stash(note)
      Behaviors.same
    }
  }

  def holdingFrom(note: Note): Behavior[Note] = Behaviors.withStash[Note](9)(holding(_, note))

  private def holding(stash: StashBuffer[Note], first: Note): Behavior[Note] = {
    stash.stash(first)
    Behaviors.receiveMessage { note =>
      if (note.is("flush")) stash.unstashAll(Behaviors.receiveMessage { _ => marks.add(mark()); Behaviors.same })
      else holding(stash, note)
    }
  }
}

/** Nothing in its own class shows that it will have a stash. */
object Forgetful {
  def apply(scenes: StashScenes): Behavior[Note] = Behaviors.receiveMessage(note => scenes.holdingFrom(note))
}
