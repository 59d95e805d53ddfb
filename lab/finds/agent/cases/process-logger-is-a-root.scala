import scala.sys.process._

/** An actor starts a process, whose lines release. The control waits for the line itself. */
object Main extends Case {
  def play(): Unit = flow("logger", held = "paid") { (k, _) =>
    dock() ! Ack(k)
    if (control) { Process("echo line").!!; release(k) } else Process("echo line").run(ProcessLogger(_ => release(k)))
  }
}
