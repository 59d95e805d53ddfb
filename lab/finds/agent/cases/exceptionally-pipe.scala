import org.apache.pekko.pattern.Patterns

/** The payment answers once, the handler never runs, and the reply is piped on unchanged. */
object Main extends Case {
  def play(): Unit =
    flow("exceptionally", held = "sent-once received-once") { (k, context) =>
      val reply = javaCapture(k, 20)
      Patterns.pipe(if (control) reply else reply.exceptionally(_ => "timed out"), dispatcher).to(context.self)
    }
}
