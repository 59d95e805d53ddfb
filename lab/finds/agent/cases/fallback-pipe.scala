import org.apache.pekko.pattern.pipe
import scala.concurrent.Future

case object TimedOut

/** The payment answers once, no code of the application's sees the reply, and it is piped on unchanged. */
object Main extends Case {
  def play(): Unit =
    flow("fallbackTo", held = "sent-once received-once") { (k, context) =>
      val reply = capture(k, 20)
      (if (control) reply else reply.fallbackTo(Future.successful(TimedOut))).pipeTo(context.self)
    }
}
