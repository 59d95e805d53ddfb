package testapp

import com.typesafe.config.Config
import java.util.concurrent.{ConcurrentLinkedQueue, ForkJoinTask, LinkedBlockingQueue}
import org.apache.pekko.actor.{ActorRef, ActorSystem, Props}
import org.apache.pekko.dispatch.{Envelope, MailboxType, MessageQueue}

/** A mailbox's own code runs on its dispatcher's thread, outside any step. */
final class MailboxScenes(shared: Shared) {
  import shared._
  private val marks = new LinkedBlockingQueue[Note]

  def playAll(): Unit = {
    TellingMailbox.onTaking = () => marks.add(mark())
    val other = ActorSystem("mailboxes", Scene.config(s"""
      telling.mailbox-type = "${classOf[TellingMailbox].getName}"
      alone { throughput = 1, fork-join-executor { parallelism-min = 1, parallelism-max = 1 } }"""))
    def telling() = other.actorOf(Props.empty.withMailbox("telling").withDispatcher("alone"))
    play("runsOfAMailbox") {
      val actor = telling()
      val taken = List.fill(2) { actor ! "letter"; take(marks) }
      Claims.notBefore(taken(0), taken(1))
    }
    play("mailboxInsideAStep") {
      val helped = telling()
      helped ! "letter"
      take(marks)
      other.actorOf(Doer.props { (_, _) => marks.add(mark()); helped ! "letter"; ForkJoinTask.helpQuiesce() }.withDispatcher("alone")) ! Note.root("go")
      Claims.notBefore(take(marks), take(marks))
    }
  }
}

final class TellingMailbox(settings: ActorSystem.Settings, config: Config) extends MailboxType {
  def create(owner: Option[ActorRef], system: Option[ActorSystem]): MessageQueue = new MessageQueue {
    private val queue = new ConcurrentLinkedQueue[Envelope]
    def enqueue(receiver: ActorRef, letter: Envelope): Unit = queue.add(letter)
    def dequeue(): Envelope = { val next = queue.poll(); if (next != null) TellingMailbox.onTaking(); next }
    def numberOfMessages: Int = queue.size
    def hasMessages: Boolean = !queue.isEmpty
    def cleanUp(owner: ActorRef, deadLetters: MessageQueue): Unit = ()
  }
}

object TellingMailbox {
  @volatile var onTaking: () => Unit = () => ()
}
