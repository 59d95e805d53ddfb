import org.apache.pekko.actor._
import org.apache.pekko.pattern.pipe
import scala.concurrent.Future

case object Done

/** The application's own Done is never sent. Pekko's is piped, just after a future of the other has been used. */
object Main extends Case {
  def save(): Future[Done.type] = Future(1).map(_ => Done)

  def play(): Unit = flow("pipes", held = "unfinished")((_, _) => Steps.finish(Future(org.apache.pekko.Done), dock()))
}

object Steps {
  import Main.dispatcher

  def finish(written: Future[org.apache.pekko.Done], dock: ActorRef): Unit = {
    Main.save().onComplete(_ => ())
    written.pipeTo(dock)
  }
}
