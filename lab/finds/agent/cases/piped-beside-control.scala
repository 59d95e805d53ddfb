import org.apache.pekko.actor._
import org.apache.pekko.pattern.pipe
import scala.concurrent.Future

case object Done

/** As piped-beside, but the other future is used in a method of its own. */
object Main extends Case {
  def save(): Future[Done.type] = Future(1).map(_ => Done)

  def play(): Unit = flow("pipes", held = "unfinished")((_, _) => Steps.finish(Future(org.apache.pekko.Done), dock()))
}

object Steps {
  import Main.dispatcher

  def use(): Unit = Main.save().onComplete(_ => ())

  def finish(written: Future[org.apache.pekko.Done], dock: ActorRef): Unit = {
    use()
    written.pipeTo(dock)
  }
}
