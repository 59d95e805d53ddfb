package testapp

import java.nio.file.{Files, Paths}
import java.util.concurrent.LinkedBlockingQueue
import org.apache.pekko.actor.ActorSystem
import org.apache.pekko.actor.typed.scaladsl.adapter._
import org.apache.pekko.persistence.typed.{DeleteSnapshotsCompleted, PersistenceId}
import org.apache.pekko.persistence.typed.scaladsl.{Effect, EventSourcedBehavior, RetentionCriteria}
import scala.concurrent.Promise

/** A typed actor hears that its old snapshots are deleted while it writes a later event. */
final class RetentionScenes(shared: Shared) {
  import shared._

  def playAll(): Unit = play("deletedDuringWrite") {
    val folder = Files.createTempDirectory(Paths.get("target"), "snapshots")
    val keeping = ActorSystem("keeping", Scene.config("pekko.persistence.snapshot-store.local.dir = " + folder))
    val marks = new LinkedBlockingQueue[Note]
    // The journal confirms each event once that future has completed.
    val (allSent, deleted) = (Promise[Unit](), Promise[Unit]())
    val account = keeping.spawnAnonymous(
      EventSourcedBehavior[Note, Any, String](
        PersistenceId.ofUniqueId("keeper"),
        "state",
        (_, note) => Effect.persist[Any, String](if (note.is("later")) deleted.future else allSent.future),
        (state, _) => state)
        .withJournalPluginId("scripted-journal")
        .withSnapshotPluginId("pekko.persistence.snapshot-store.local")
        .withRetention(RetentionCriteria.snapshotEvery(1, 1))
        .receiveSignal { case (_, _: DeleteSnapshotsCompleted) => marks.put(mark()) })
    val (second, later) = (Note.root("second"), Note.root("later"))
    List(Note.root("first"), second, later).foreach(account ! _)
    allSent.success(())
    val reaction = take(marks)
    deleted.success(())
    Claims.causes(second, reaction)
    Claims.precedes(later, reaction)
    Claims.causes(later, take(marks))
  }
}
