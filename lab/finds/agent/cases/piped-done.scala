import org.apache.pekko.actor._
import org.apache.pekko.pattern.pipe
import scala.concurrent.Future

case object Done

/** The application's own Done is only ever piped. Pekko's is sent too. The control also tells its own. */
object Main extends Case {
  def play(): Unit = {
    flow("forgets", violated = "unfinished")((_, _) => dock() ! org.apache.pekko.Done)
    Thread.sleep(1500)
    flow("pipes", held = "unfinished")((_, _) => Future(1).map(_ => Done).pipeTo(dock()))
  }
}
