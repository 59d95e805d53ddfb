package testapp

import com.google.common.cache.{CacheBuilder, CacheLoader}
import com.google.common.util.concurrent.{Futures, MoreExecutors, SettableFuture}
import java.util.concurrent.Executor
import org.apache.pekko.actor.{Actor, Props, Stash}
import scala.util.Try

/** Guava's futures, which gRPC's future stubs return. */
final class GuavaScenes(shared: Shared) {
  import shared._

  private val direct = MoreExecutors.directExecutor()
  private val heard = new Marks(shared)

  private def pending() = SettableFuture.create[String]()
  private def markAnd(act: => Any): Note = step { val note = mark(); act; note }

  private def stashAfter(look: => Any): Unit = {
    val gate = system.actorOf(Props(new Actor with Stash {
      def receive: Receive = {
        case note: Note if note.is("open") => unstashAll(); context.become { case _ => heard.add() }
        case _ => look; stash()
      }
    }))
    val early = Note.root("early")
    gate ! early
    gate ! Note.root("open")
    Claims.causes(early, heard.next())
    Claims.received(early, 1)
  }

  def playAll(): Unit = {
    val cache = CacheBuilder.newBuilder().build[String, String](new CacheLoader[String, String] {
      def load(key: String): String = if (key == "bad") throw new Planned else key
    })
    play("guava-cacheMiss")(stashAfter(cache.get("key")))
    play("guava-cacheRefresh")(stashAfter(cache.refresh("key")))
    play("guava-cacheFailure")(stashAfter(Try(cache.get("bad"))))
    for ((name, executor) <- List[(String, Executor)]("direct" -> direct, "pooled" -> system.dispatcher)) {
      play(s"guava-listener-$name") {
        val future = pending()
        def listen() = markAnd(future.addListener(() => heard.add(), executor))
        val (setUp, completed, early) = (listen(), markAnd(future.set("")), heard.next())
        Claims.before(setUp, early)
        Claims.before(completed, early)
        listen()
        Claims.before(completed, heard.next())
      }
    }
    play("guava-transform") {
      val future = pending()
      val trimmed = step(Futures.transform[String, String](future, _.trim, direct))
      Claims.before(markAnd(future.set("")), step { trimmed.get(); mark() })
    }
    play("guava-transformAsync") {
      val (outer, inner) = (pending(), pending())
      val both = step(Futures.transformAsync[String, String](outer, _ => inner, direct))
      val completions = List(outer, inner).map(future => markAnd(future.set("")))
      val after = step { both.get(); mark() }
      completions.foreach(Claims.before(_, after))
    }
    play("guava-allAsList") {
      val parts = List.fill(3)(pending())
      val all = step(Futures.allAsList(parts: _*))
      val completions = parts.map(future => markAnd(future.set("")))
      val after = step { all.get(); mark() }
      completions.foreach(Claims.before(_, after))
    }
    play("guava-cancel") {
      val future = pending()
      val cancelled = markAnd(future.cancel(false))
      step(future.addListener(() => heard.add(), direct))
      Claims.before(cancelled, heard.next())
    }
    play("guava-inline") {
      val future = pending()
      step(future.addListener(() => heard.add(), direct))
      val after = step { future.set(""); mark() }
      Claims.before(heard.next(), after)
    }
  }
}
