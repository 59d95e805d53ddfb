package testapp

import org.apache.pekko.actor.ActorSystem
import org.apache.pekko.actor.typed.Behavior
import org.apache.pekko.actor.typed.scaladsl.adapter._
import org.apache.pekko.pattern.Patterns
import org.apache.pekko.persistence.typed.{PersistenceId, SnapshotAdapter}
import org.apache.pekko.persistence.typed.scaladsl.{Effect, EventSourcedBehavior}
import org.apache.pekko.persistence.typed.state.{scaladsl => state}
import scala.concurrent.Await
import scala.concurrent.duration._

/** Typed persistent actors that stop on a throw. The argument says whether that is `before` or `after` the journal is asked. */
object AbortedWritesApp {
  def main(arguments: Array[String]): Unit = Scene.main { () =>
    val system = ActorSystem("aborted", Scene.config(""))
    def events(id: String, applied: => Unit = ()) =
      EventSourcedBehavior[String, String, Unit](PersistenceId.ofUniqueId(id), (), (_, _) => Effect.persist("one", "two"), (_, _) => applied)
    val unstorable = state.DurableStateBehavior[String, String](PersistenceId.ofUniqueId("state"), "", (_, _) => state.Effect.persist("next"))
      .snapshotAdapter(new SnapshotAdapter[String] {
        def toJournal(value: String): Any = throw new Planned
        def fromJournal(stored: Any): String = ""
      })
    val behaviors: List[Behavior[String]] =
      if (arguments(0) == "before") List(events("handler", throw new Planned), events("tagger").withTagger(_ => throw new Planned), unstorable)
      else List(EventSourcedBehavior[String, String, Unit](PersistenceId.ofUniqueId("late"), (), (_, _) => Effect.persist("one"), (_, _) => ())
        .snapshotWhen((_, _, _) => throw new Planned))
    for (behavior <- behaviors)
      Await.result(Patterns.gracefulStop(system.spawnAnonymous(behavior).toClassic, 60.seconds, "write"), 60.seconds)
  }
}
