/** The control of idle-namesake: the application has no class named Done. */
object Main extends Case {
  def play(): Unit = flow("answered", held = "answered")((_, _) => dock() ! org.apache.pekko.Done)
}
