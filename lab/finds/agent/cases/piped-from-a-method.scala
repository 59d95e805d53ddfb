import org.apache.pekko.actor._
import org.apache.pekko.pattern.pipe
import scala.concurrent.Future

case object Done

/** The application's own Done is only ever piped, from a method's future. Pekko's is sent too. */
object Main extends Case {
  def save(): Future[Done.type] = Future(1).map(_ => Done)

  def play(): Unit = {
    flow("forgets", violated = "unfinished")((_, _) => dock() ! org.apache.pekko.Done)
    Thread.sleep(1500)
    flow("pipes", held = "unfinished")((_, _) => save().pipeTo(dock()))
  }
}
