/** A state of the application's, which is never sent. */
object Phase {
  case object Done
}

/** Each step answers with the framework's Done. */
object Main extends Case {
  def play(): Unit = flow("answered", held = "answered")((_, _) => dock() ! org.apache.pekko.Done)
}
