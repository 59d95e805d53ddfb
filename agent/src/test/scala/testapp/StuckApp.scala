package testapp

import java.util.concurrent.Semaphore
import org.apache.pekko.actor.ActorSystem
import org.apache.pekko.actor.typed.scaladsl.Behaviors
import org.apache.pekko.actor.typed.scaladsl.adapter._
import scala.io.StdIn

/** A handler stashes its message by way of a library at the first line of input, and unstashes it at the second. */
object StuckApp {
  def main(arguments: Array[String]): Unit = Scene.main { () =>
    val system = ActorSystem("stuck", Scene.config(""))
    val (go, done) = (new Semaphore(0), new Semaphore(0))
    val actor = system.spawnAnonymous(Behaviors.withStash[Note](1) { stash =>
      val hidden = Array[AnyRef](stash)
      Behaviors.receiveMessage { note =>
        if (note.is("open")) stash.unstashAll(Behaviors.receiveMessage { _ => done.release(); Behaviors.same })
        else { go.acquire(); new java.beans.Statement(hidden(0), "stash", Array[AnyRef](note)).execute(); done.release(); Behaviors.same }
      }
    })
    actor ! Note.root("early")
    for (next <- List(() => go.release(), () => actor ! Note.root("open"))) {
      StdIn.readLine()
      next()
      done.acquire()
      println("done")
    }
    StdIn.readLine()
  }
}
