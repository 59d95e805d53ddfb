package testapp

import java.util.concurrent.LinkedBlockingQueue
import org.apache.pekko.actor.typed.{ActorRef, Behavior}
import org.apache.pekko.actor.typed.scaladsl.{Behaviors, StashBuffer}
import org.apache.pekko.actor.typed.scaladsl.adapter._

/** Typed stashes that are read in place, or made only when they are needed. */
final class StashScenes(shared: Shared) {
  import shared._
  private val marks = new LinkedBlockingQueue[Note]

  def playAll(): Unit = {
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
