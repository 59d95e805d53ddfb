package testapp

import java.util.concurrent.LinkedBlockingQueue
import org.apache.pekko.actor.ActorSystem

/** Calls its own servers with every client. */
object CallsApp {
  def main(arguments: Array[String]): Unit = Scene.main { () =>
    val shared = new Shared(ActorSystem("calls", Scene.config("")))
    if (!Scene.skips("http")) {
      new HttpCallScenes(shared).playAll()
      new PlayClientScenes(shared).playAll()
      new GrpcScenes(shared).playAll()
      new HeaderScenes(shared).playAll()
      // These come last, since a request that gets no answer may be any later entrance.
      new BadRequestScenes(shared).playAll()
      new FailedHttpScenes(shared).playAll()
      new GrpcScenes(shared).playFailures()
      new CancelledBodyScenes(shared).playAll()
    }
    if (!CallClaims.linked) new SourceScenes(shared).playAll()
  }
}

/** What the application knows of two sends and the calls between them. */
object CallClaims {

  /** Whether the agent has `link-hosts=127.0.0.1`. */
  val linked: Boolean = java.lang.Boolean.getBoolean("linked")

  /** The headers of a call put the first before the second. */
  def byHeaders(first: Note, second: Note): Unit = if (linked) Claims.before(first, second) else crosses(first, second)

  /** The same, and the records show whether the call was direct. */
  def byHeaders(first: Note, second: Note, isDirect: Boolean): Unit = { byHeaders(first, second); direct(second, linked && isDirect) }

  /** Whether the records show that each call in the note's past went straight to a server with the agent. */
  private def direct(note: Note, shown: Boolean): Unit = claim(note, "follows only direct calls:", shown.toString)

  /** Only a call puts the first before the second. */
  def crosses(first: Note, second: Note): Unit = claim(first, "crosses to", second.id)

  /** Nothing puts the first before the second, and no call can seem to. */
  def apart(first: Note, second: Note): Unit = claim(first, "is apart from", second.id)

  /** The step that sent the first causes the second. */
  def stepCauses(first: Note, second: Note): Unit = claim(first, "is a cause of", second.id)

  def fromOutside(note: Note, outside: Boolean): Unit = claim(note, "has an outside source:", outside.toString)

  private def claim(note: Note, relation: String, other: String): Unit = println(s"CLAIM\t${note.id}\t$relation\t$other")
}

/** Sends notes, and hands them to the scenario by a way that orders nothing. */
final class Marks(shared: Shared) {
  private val sent = new LinkedBlockingQueue[Note]

  def add(): Unit = sent.add(shared.mark())
  def next(): Note = shared.take(sent)
}

/** The base of scenarios that play both ends of a call. */
abstract class TwoEnds(shared: Shared) {
  protected val atServer, atClient = new Marks(shared)

  /** Sends a note and then a part of a call, in a step that has no other past. */
  protected def markAnd(send: => Unit): Note = shared.step { val note = shared.mark(); send; note }
}
